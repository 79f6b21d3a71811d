#pragma once

#include <map>
#include <stop_token>

#include "base/condition.h"
#include "staging/archive/archive_limits.h"

namespace mayfly {

/// A semaphore and a token bucket that admit operations by priority, then in order of arrival.
/// Use it on the executor.
class AdmissionQueue {
 public:
  /// Bandwidth that was unused for up to this long is still available, which absorbs late timers.
  /// More would form a queue in a saturated archive, where priorities have no effect.
  static constexpr Duration kBurstDuration = 5ms;

  AdmissionQueue(Executor& executor, ArchiveLimits limits) : executor_(executor), limits_(limits) {}

  void set_limits(ArchiveLimits limits);

  /// Waits until `operation` may start. The caller must then call `release_slot` once. Returns
  /// false, without a slot, if `stop` is requested first.
  Task<bool> acquire_slot(ArchiveOperation operation, std::stop_token stop = {});

  /// `unused_byte_count` of the operation's bytes become available to others.
  void release_slot(uint64_t unused_byte_count = 0);

 private:
  Duration get_transfer_time(uint64_t byte_count) const;
  void wake_first_waiter();

  Executor& executor_;
  ArchiveLimits limits_;
  uint32_t running_count_ = 0;
  uint64_t arrival_count_ = 0;
  TimePoint next_start_time_ = TimePoint::min();
  /// One element for each suspended caller.
  std::map<std::pair<ArchivePriority, uint64_t>, Condition> waiters_;
};

}  // namespace mayfly
