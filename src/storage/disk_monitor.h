#pragma once

#include <vector>

#include "base/disk_health.h"
#include "base/executor.h"
#include "base/result.h"

namespace mayfly {

/// Derives a `DiskHealth` from the results and the durations of disk operations. It counts time in
/// calls of `advance_tick`, so that a pause of the process does not count against the disk.
class DiskMonitor {
 public:
  static constexpr Duration kTickInterval = 250ms;

  /// No load explains a disk, or a single operation, that makes no progress for this long.
  static constexpr Duration kFailureTimeout = 20s;

  /// Each is judged by itself: a frozen file system stalls only the writes, and the progress of one
  /// device says nothing about another.
  struct QueueId {
    size_t device_index = 0;
    bool is_write = false;
  };

  void record_start(TimePoint now, QueueId queue);
  void record_completion(TimePoint now, QueueId queue, uint64_t byte_count, const Status& status);
  /// Call it every `kTickInterval` while `needs_ticks` holds.
  void advance_tick(TimePoint now);
  bool needs_ticks() const { return is_busy() || window_.tick_count > 0; }

  /// The state stays kFailed until `clear_failure`.
  void record_failure() { has_failed_ = true; }
  void clear_failure();

  DiskHealth get_health() const;
  bool is_stalled(QueueId queue) const;
  bool are_writes_stalled() const;

 private:
  struct Queue {
    size_t running_count = 0;
    int silent_tick_count = 0;

    bool is_stalled() const;
  };

  /// The measurements since the last update of `service_time_`.
  struct Window {
    int tick_count = 0;
    Duration busy_time{};
    uint64_t work_count = 0;  ///< One for each completed operation, and one for each 128 KiB.
  };

  bool is_busy() const { return running_count_ > 0; }
  void add_busy_time(TimePoint now);

  std::vector<Queue> queues_;  ///< The reads and the writes of each device in turn.
  size_t running_count_ = 0;
  TimePoint last_event_time_;
  Window window_;
  Duration service_time_{};
  int saturated_window_count_ = 0;
  int error_count_ = 0;
  TimePoint last_error_time_;
  bool has_failed_ = false;
};

}  // namespace mayfly
