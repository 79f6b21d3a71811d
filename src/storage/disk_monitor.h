#pragma once

#include "base/disk_health.h"
#include "base/executor.h"
#include "base/result.h"

namespace mayfly {

/// Derives a `DiskHealth` from the results and the durations of disk operations. It counts time in
/// calls of `advance_tick`, so that a pause of the process does not count against the disk.
class DiskMonitor {
 public:
  static constexpr Duration kTickInterval = 250ms;

  void record_start(TimePoint now);
  void record_completion(TimePoint now, uint64_t byte_count, const Status& status);
  /// Call it every `kTickInterval` while `needs_ticks` holds.
  void advance_tick(TimePoint now);
  bool needs_ticks() const { return running_count_ > 0 || window_.tick_count > 0; }

  /// The state stays kFailed until `clear_failure`.
  void record_failure() { has_failed_ = true; }
  void clear_failure();

  DiskHealth get_health() const;
  bool is_stalled() const;

 private:
  /// The measurements since the last update of `service_time_`.
  struct Window {
    int tick_count = 0;
    Duration busy_time{};
    uint64_t work_count = 0;  ///< One for each completed operation, and one for each 128 KiB.
  };

  void add_busy_time(TimePoint now);

  size_t running_count_ = 0;
  TimePoint last_event_time_;
  Window window_;
  Duration service_time_{};
  int saturated_window_count_ = 0;
  int silent_tick_count_ = 0;
  int error_count_ = 0;
  TimePoint last_error_time_;
  bool has_failed_ = false;
};

}  // namespace mayfly
