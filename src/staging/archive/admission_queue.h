#pragma once

#include <map>
#include <optional>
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

  /// How operations of the drain get ahead of those with a higher priority.
  enum class DrainPolicy : uint8_t {
    kExtraSlot,     ///< One may always run, also beyond the concurrency.
    kMinimumShare,  ///< They go first until they have used a quarter of the limits.
  };

  struct Slot {
    bool is_drain = false;
    std::optional<TimePoint> share_start_time;  ///< Set if it counts towards the minimum share.
  };

  AdmissionQueue(Executor& executor, ArchiveLimits limits,
                 DrainPolicy drain_policy = DrainPolicy::kExtraSlot)
      : executor_(executor), limits_(limits), drain_policy_(drain_policy) {}

  void set_limits(ArchiveLimits limits);

  /// Waits until `operation` may start. The caller must then call `release_slot` once. Returns
  /// nothing if `stop` is requested first.
  Task<std::optional<Slot>> acquire_slot(ArchiveOperation operation, std::stop_token stop = {});

  /// `unused_byte_count` of the operation's bytes become available to others.
  void release_slot(const Slot& slot, uint64_t unused_byte_count = 0);

 private:
  /// One element for each suspended caller.
  using Waiters = std::map<std::pair<ArchivePriority, uint64_t>, Condition>;

  Duration get_transfer_time(uint64_t byte_count) const;
  /// Returns the waiter that starts as soon as the bandwidth allows, or the end of `waiters_`.
  Waiters::iterator select_next_waiter();
  void wake_next_waiter();
  void charge_drain(Duration usage, TimePoint start_time);

  Executor& executor_;
  ArchiveLimits limits_;
  const DrainPolicy drain_policy_;
  uint32_t running_count_ = 0;
  uint32_t running_drain_count_ = 0;
  uint64_t arrival_count_ = 0;
  TimePoint next_start_time_ = TimePoint::min();
  TimePoint next_share_time_ = TimePoint::min();  ///< Until then the drain has used its share.
  Waiters waiters_;
  std::map<uint64_t, Waiters::iterator> drain_waiters_;  ///< In order of arrival.
};

}  // namespace mayfly
