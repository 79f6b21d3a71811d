#pragma once

#include <functional>

#include "staging/job/attempt.h"
#include "staging/precopy/precopy_records.h"
#include "staging/transfer/memory_charge.h"
#include "staging/transfer/messages.h"

namespace mayfly::staging {

/// Returns a `Precopy::id` for `file`: `random`, with a hash of `file` in its upper bits.
uint64_t make_precopy_id(FileId file, uint64_t random);

/// Adds the keys of `file`, which the pass of `attempt` has not saved as the relative `path`.
void add_unsaved_file_keys(FailedPaths& unsaved_files, const Attempt& attempt, FileId file,
                           std::string_view path);

/// Removes the precopies and hidden directories of evicted writers while open or failing files
/// prevent a `TakeoverRecord`. Otherwise a recovery would publish the deleted ones.
///
/// A *round* is `kMaxMissedPassCount` passes with the same writers that have listed all
/// directories. A precopy that precedes a round is then outdated, unless it may be the last version
/// of a file that the round has not saved: it has that file's hash or that file's path.
class EvictedPrecopies {
 public:
  using ArchiveCaller = std::function<Task<Status>(std::function<Status(Archive&)>)>;

  EvictedPrecopies(const StagingEnvironment& environment, std::string precopy_directory)
      : precopy_directory_(std::move(precopy_directory)), charge_(environment) {}

  /// Notes that `writer_ids` have saved all files but `unsaved_files` in pass `pass_number`.
  void add_pass(uint64_t pass_number, const std::set<uint64_t>& writer_ids,
                FailedPaths unsaved_files);

  /// Unlinks a bounded number of outdated precopies, if a round is complete and its passes are
  /// below `first_needed_pass`. What fails is tried again after the next round.
  Task<> unlink_outdated_precopies(uint64_t first_needed_pass, ArchiveCaller call_archive);

 private:
  /// One for each record, so a precopy that has been renamed has several.
  struct Entry {
    uint64_t id = 0;
    uint64_t path_hash = 0;  ///< Of its final path.
    uint32_t location_index = 0;
  };
  struct EntryList {
    std::vector<Entry> entries;
    std::vector<std::string> locations;
    bool has_directories = true;  ///< Some may remain to be removed.
  };

  Result<EntryList> read_entries(Archive& archive) const;
  bool may_be_unsaved(std::optional<uint64_t> id, uint64_t path_hash) const;
  Result<bool> remove_outdated_directories(Archive& archive) const;
  std::map<uint64_t, std::string> select_outdated_precopies();
  Task<> unlink_next_precopies(const ArchiveCaller& call_archive);

  const std::string precopy_directory_;
  MemoryCharge charge_;
  TakeoverRecord takeover_;  ///< The writers and the first pass of their first round.
  std::map<uint64_t, FailedPaths> unsaved_files_;  ///< Of the current round, by pass number.
  std::optional<EntryList> list_;                  ///< Sorted by id.
  uint64_t next_id_ = 0;                           ///< The round has handled the lower ids.
};

}  // namespace mayfly::staging
