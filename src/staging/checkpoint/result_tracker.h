#pragma once

#include <absl/container/flat_hash_map.h>

#include "staging/transfer/memory_charge.h"

namespace mayfly::staging {

/// What one node knows about the entries whose removal cannot concern a result of a checkpoint's
/// cut: those outside the result paths, and the *new* ones, which were free after the cut's round.
class ResultTracker {
 public:
  /// `environment` must outlive the object.
  explicit ResultTracker(const StagingEnvironment& environment) : environment_(environment) {}

  /// Identifies an entry, or with `file` only that file under the entry's name.
  static uint64_t make_entry_key(FileId directory, std::string_view name, FileId file = {});

  /// `result_paths` are the store paths of the job's stage-outs.
  void set_result_paths(std::vector<std::string> result_paths) {
    result_paths_ = std::move(result_paths);
  }

  void record_directory(FileId parent, std::string_view name, FileId directory);

  /// Notes that the entry `key` of `directory` had no closed file at some time after the markers of
  /// round `serial`.
  void record_new_entry(FileId directory, uint64_t key, uint64_t serial);

  /// Returns the highest serial that has been recorded for one of `keys`, or 0.
  uint64_t find_creation_serial(std::span<const uint64_t> keys) const;

  /// Returns the keys of the entry and its known ancestors, or none if it is neither within a
  /// result path nor an ancestor of one.
  Task<std::vector<uint64_t>> list_entry_keys(FileId directory, std::string name) const;

 private:
  struct NewEntry {
    FileId directory;
    uint64_t serial = 0;
  };

  bool is_cached_outside_results(FileId directory) const;
  void make_room_for_entries(uint64_t serial);
  Task<Result<bool>> query_result_nesting(FileId directory, std::string name) const;

  const StagingEnvironment& environment_;
  /// Only the new entries within the results may exceed it, at the store's expense.
  const size_t table_capacity_ = std::min<size_t>(50'000, environment_.memory_bytes / 128);
  std::vector<std::string> result_paths_;
  /// A cache of the parent and the name of each directory.
  absl::flat_hash_map<FileId, std::pair<FileId, std::string>> directory_entries_;
  absl::flat_hash_map<uint64_t, NewEntry> new_entries_;  ///< By entry key.
  size_t extra_entry_count_ = 0;                         ///< Of those, which `charge_` covers.
  MemoryCharge charge_{environment_};
};

}  // namespace mayfly::staging
