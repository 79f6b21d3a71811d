#pragma once

#include <set>

#include "staging/checkpoint/checkpoint_manifest.h"

namespace mayfly::staging {

/// Returns the names of both snapshots by their directory, for each directory that has a new name
/// and one that is not plain.
std::map<std::string, std::set<std::string>> find_ambiguous_siblings(const Snapshot& committed,
                                                                     const Snapshot& next);

/// Fails with EEXIST if `find_colliding_names` finds one of the `names` of `directory`. It blocks.
Status check_siblings(Archive& archive, const std::string& scratch_directory,
                      const std::string& directory, const std::set<std::string>& names);

/// The committed entries of a checkpoint directory that lies below the ARCHIVE_DIR of a stage-out
/// of the same job. No result may replace them. The methods block.
class CheckpointNames {
 public:
  /// The result is empty unless `directory` is a checkpoint of the job of `precopy_directory`.
  static Result<CheckpointNames> load_names(Archive& archive, const std::string& directory,
                                            const std::string& precopy_directory);

  bool is_empty() const { return names_.empty(); }

  /// Fails with EEXIST if the archive takes `name` for one of the entries.
  Status check_name(Archive& archive, const std::string& scratch_directory,
                    const std::string& name) const;

 private:
  std::set<std::string> names_;
};

}  // namespace mayfly::staging
