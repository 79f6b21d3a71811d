#include "staging/archive/admission_queue.h"

#include <algorithm>

namespace mayfly {
namespace {

constexpr int kDrainShareDivisor = 4;

}  // namespace

void AdmissionQueue::set_limits(ArchiveLimits limits) {
  if (std::exchange(limits_, limits).concurrency != limits.concurrency) wake_next_waiter();
}

auto AdmissionQueue::acquire_slot(ArchiveOperation operation, std::stop_token stop)
    -> Task<std::optional<Slot>> {
  const uint64_t serial = ++arrival_count_;
  const auto waiter = waiters_.try_emplace({operation.priority, serial}).first;
  if (operation.is_drain) drain_waiters_.emplace(serial, waiter);
  const std::stop_callback wake_on_stop(stop, [waiter] { waiter->second.notify_one(); });
  while (!stop.stop_requested()) {
    const bool is_next = waiter == select_next_waiter();
    if (is_next && (operation.byte_count == 0 || executor_.get_time() >= next_start_time_)) break;
    // The drain may have become the next while this caller waited for bandwidth.
    if (!is_next && !drain_waiters_.empty()) wake_next_waiter();
    co_await waiter->second.wait(is_next ? next_start_time_ : kNoDeadline);
  }
  const bool has_overtaken = waiter != waiters_.begin();
  waiters_.erase(waiter);
  drain_waiters_.erase(serial);
  std::optional<Slot> slot;
  if (!stop.stop_requested()) {
    const TimePoint now = executor_.get_time();
    const Duration transfer_time = get_transfer_time(operation.byte_count);
    slot = Slot{operation.is_drain};
    ++running_count_;
    if (operation.is_drain) ++running_drain_count_;
    next_start_time_ = std::max(next_start_time_, now - kBurstDuration) + transfer_time;
    if (has_overtaken && drain_policy_ == DrainPolicy::kMinimumShare) {
      slot->share_start_time = now;
      charge_drain(transfer_time, now);
    }
  }
  wake_next_waiter();
  co_return slot;
}

void AdmissionQueue::release_slot(const Slot& slot, uint64_t unused_byte_count) {
  --running_count_;
  if (slot.is_drain) --running_drain_count_;
  next_start_time_ -= get_transfer_time(unused_byte_count);
  if (const auto start_time = slot.share_start_time; start_time && limits_.concurrency != 0)
    charge_drain((executor_.get_time() - *start_time) / limits_.concurrency, *start_time);
  wake_next_waiter();
}

/// `usage` is the time for which an operation would have occupied the whole limit.
void AdmissionQueue::charge_drain(Duration usage, TimePoint start_time) {
  next_share_time_ = std::max(next_share_time_, start_time) + kDrainShareDivisor * usage;
}

Duration AdmissionQueue::get_transfer_time(uint64_t byte_count) const {
  if (limits_.bytes_per_second == 0) return {};
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(
      static_cast<double>(byte_count) / static_cast<double>(limits_.bytes_per_second)));
}

auto AdmissionQueue::select_next_waiter() -> Waiters::iterator {
  const bool has_free_slot = limits_.concurrency == 0 || running_count_ < limits_.concurrency;
  if (!drain_waiters_.empty() &&
      (drain_policy_ == DrainPolicy::kExtraSlot
           ? !has_free_slot && running_drain_count_ == 0
           : has_free_slot && executor_.get_time() >= next_share_time_)) {
    return drain_waiters_.begin()->second;
  }
  return has_free_slot ? waiters_.begin() : waiters_.end();
}

void AdmissionQueue::wake_next_waiter() {
  if (const auto next = select_next_waiter(); next != waiters_.end()) next->second.notify_one();
}

}  // namespace mayfly
