#pragma once

#include <map>
#include <set>

#include <absl/container/flat_hash_map.h>

#include "staging/job/attempt.h"

namespace mayfly::staging {

/// Returns a hash of the name or path `name` that ignores case.
uint64_t hash_folded_name(const std::string& name);

/// Returns whether `directory` ignores case, by creating and removing the file `name`. It blocks.
Result<bool> probe_case_folding(Archive& archive, const std::string& directory,
                                const std::string& name);

/// Keeps a stage-out from merging the names of one directory in an archive that folds names.
class CaseCollisions {
 public:
  /// The arguments must outlive the object.
  CaseCollisions(FileSystem& file_system, const Attempt& attempt, const DirectoryWork& work);

  /// Call it for the entries of the archive's directory, before `claim_name`.
  void add_archived_name(const std::string& name);

  /// Fails if the archive would take `name` for one that was claimed before, or for another name of
  /// the store's `directory` that it has already. For names that are not plain,
  /// `find_colliding_names` decides.
  Task<Status> claim_name(FileId directory, const std::string& name);

  /// Makes the probe of a large directory now. Later it would stall the listing, while each of its
  /// calls waits for the directory's lock behind this node's copies.
  Task<> prepare_for_names(uint64_t estimated_count);

  std::string get_scratch_directory() const;

  /// Supplies an earlier result of `probe_name_folding`, which a full archive would refuse.
  void set_name_folding(std::optional<bool> folds_names) { folds_names_ = folds_names; }

 private:
  Task<Result<bool>> has_other_spelling(FileId directory, const std::string& name);
  Result<bool> probe_archive(Archive& archive) const;
  bool belongs_to_destination(const DirectoryEntry& entry) const;
  Task<Result<std::set<std::string>>> list_names(FileId directory);
  Task<Result<std::set<std::string>>> list_colliding_names(FileId directory);
  Task<Status> compare_names(FileId directory);

  FileSystem& file_system_;
  const Attempt& attempt_;
  const DirectoryWork& work_;
  std::set<std::string> selected_names_;  ///< Empty if all are selected.
  std::optional<bool> ignores_case_;
  std::optional<bool> folds_names_;
  bool has_compared_names_ = false;
  Result<std::set<std::string>> colliding_names_ = std::set<std::string>();
  std::set<std::string> distinct_names_;                 ///< They need no `colliding_names_`.
  absl::flat_hash_map<uint64_t, uint64_t> name_hashes_;  ///< By the hash of the folded name.
  /// The archive's spelling of each selected name, or "". By the hash of the folded name.
  std::map<uint64_t, std::string> archived_names_;
};

}  // namespace mayfly::staging
