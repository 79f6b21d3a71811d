#pragma once

#include <functional>

#include "staging/precopy/precopy_records.h"
#include "staging/transfer/memory_charge.h"
#include "staging/transfer/messages.h"

namespace mayfly::staging {

/// Returns a `Precopy::id` for `file`: `random`, with a hash of `file` in its upper bits.
uint64_t make_precopy_id(FileId file, uint64_t random);

/// Adds the keys of `file`, which pass `pass_number` has found open under `name`, to `open_files`.
void add_open_file_keys(FailedPaths& open_files, FileId file, std::string_view name,
                        uint64_t pass_number);

/// Unlinks the precopies of evicted writers while open files prevent a `TakeoverRecord`. Otherwise
/// a recovery would publish those of deleted files.
///
/// A *round* is `kMaxMissedPassCount` passes with the same writers that have saved all closed
/// files. A precopy that precedes a round is then outdated, unless it may be the last closed
/// version of a file that the round has found open: it has that file's hash or that file's name.
class EvictedPrecopies {
 public:
  using ArchiveCaller = std::function<Task<Status>(std::function<Status(Archive&)>)>;

  EvictedPrecopies(const StagingEnvironment& environment, std::string precopy_directory)
      : precopy_directory_(std::move(precopy_directory)), charge_(environment) {}

  /// Notes that `writer_ids` have saved all files but `open_files` in pass `pass_number`.
  void add_pass(uint64_t pass_number, const std::set<uint64_t>& writer_ids, FailedPaths open_files);

  /// Unlinks a bounded number of outdated precopies, if a round is complete and its passes are
  /// below `first_needed_pass`. What fails is tried again after the next round.
  Task<> unlink_outdated_precopies(uint64_t first_needed_pass, ArchiveCaller call_archive);

 private:
  /// One for each record, so a precopy that has been renamed has several.
  struct Entry {
    uint64_t id = 0;
    uint64_t name_hash = 0;
    uint32_t location_index = 0;
  };
  struct EntryList {
    std::vector<Entry> entries;
    std::vector<std::string> locations;
  };

  Result<EntryList> read_entries(Archive& archive) const;
  bool may_be_open(const Entry& entry) const;
  std::map<uint64_t, std::string> select_outdated_precopies();

  const std::string precopy_directory_;
  MemoryCharge charge_;
  TakeoverRecord takeover_;  ///< The writers and the first pass of their first round.
  std::map<uint64_t, FailedPaths> open_files_;  ///< Of the current round, by pass number.
  std::optional<EntryList> list_;               ///< Sorted by id.
  uint64_t next_id_ = 0;                        ///< The round has handled the lower ids.
};

}  // namespace mayfly::staging
