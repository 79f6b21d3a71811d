#pragma once

#include <absl/container/node_hash_map.h>

#include "fs/api/client.h"
#include "fs/prefetch/access_log.h"
#include "fs/prefetch/read_predictor.h"

namespace mayfly {

/// Fetches the names, inodes and blocks that `ReadPredictor` expects the node's processes to read.
/// It uses the same requests and caches as a read, so a wrong prediction costs only time. Methods
/// run on the executor.
class Prefetcher {
 public:
  explicit Prefetcher(Client& client);

  /// Starts to read the hits of a process from `log`, which must stay valid until `remove_log`.
  void add_log(int process_id, AccessLog& log);
  void remove_log(int process_id, const AccessLog& log);

  /// Records the new entries of the process's log, and sets the end of its next batch.
  void read_log(int process_id);

  /// Records a read that the daemon serves.
  void record_read(int process_id, const FileState& file, ByteRange range);

  void record_listing(std::span<const DirectoryEntry> entries);

  /// Returns whether a prefetch that began with a lookup is about to bring the byte at `offset`.
  bool is_range_pending(const FileState& file, uint64_t offset) const;

  /// Waits for that prefetch, but not for long: it may be stalled by another of its ranges.
  Task<> wait_for_range(const FileState& file, uint64_t offset);

 private:
  struct LogReader {
    AccessLog* log = nullptr;
    uint64_t index = 0;
    uint64_t last_awaited_index = 0;  ///< No doorbell is requested for a later entry.
  };

  struct PendingLookup {
    RangeList ranges;
    Condition finished;
  };

  /// These return whether they have started a request.
  bool record_logged_reads(int process_id);
  bool predict_reads(int process_id, const FileState& file, ByteRange range);
  bool start_prefetch(Prediction prediction, bool is_for_client);
  bool prefetch_file(const FileState& file, const Prediction& prediction, bool is_for_client,
                     RequestScope scope);

  void set_wake_index(int process_id, bool has_fetched);
  FileRef find_predicted_file(const Prediction& prediction);
  Task<> look_up_prediction(Prediction prediction, bool is_for_client);
  Task<Result<FileRef>> fetch_with_lookup(const Prediction& prediction, RequestScope scope);
  Task<> list_directory(FileId directory, uint32_t small_file_limit);
  RequestScope make_scope() const;

  Client& client_;
  const bool is_enabled_;
  ReadPredictor predictor_;
  absl::flat_hash_map<int, LogReader> logs_;
  absl::node_hash_map<uint64_t, PendingLookup> pending_lookups_;  ///< By `Prediction::key`.
  size_t task_count_ = 0;
  bool has_populated_table_ = false;
};

}  // namespace mayfly
