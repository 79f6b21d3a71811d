#include "staging/archive/admission_queue.h"

#include <algorithm>

namespace mayfly {

void AdmissionQueue::set_limits(ArchiveLimits limits) {
  if (std::exchange(limits_, limits).concurrency != limits.concurrency) wake_first_waiter();
}

Task<bool> AdmissionQueue::acquire_slot(ArchiveOperation operation, std::stop_token stop) {
  const auto waiter = waiters_.try_emplace({operation.priority, ++arrival_count_}).first;
  const std::stop_callback wake_on_stop(stop, [waiter] { waiter->second.notify_one(); });
  while (!stop.stop_requested()) {
    const bool has_free_slot = limits_.concurrency == 0 || running_count_ < limits_.concurrency;
    const bool is_next = has_free_slot && waiter == waiters_.begin();
    if (is_next && (operation.byte_count == 0 || executor_.get_time() >= next_start_time_)) break;
    co_await waiter->second.wait(is_next ? next_start_time_ : kNoDeadline);
  }
  waiters_.erase(waiter);
  wake_first_waiter();
  if (stop.stop_requested()) co_return false;
  ++running_count_;
  next_start_time_ = std::max(next_start_time_, executor_.get_time() - kBurstDuration) +
                     get_transfer_time(operation.byte_count);
  co_return true;
}

void AdmissionQueue::release_slot(uint64_t unused_byte_count) {
  --running_count_;
  next_start_time_ -= get_transfer_time(unused_byte_count);
  wake_first_waiter();
}

Duration AdmissionQueue::get_transfer_time(uint64_t byte_count) const {
  if (limits_.bytes_per_second == 0) return {};
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(
      static_cast<double>(byte_count) / static_cast<double>(limits_.bytes_per_second)));
}

void AdmissionQueue::wake_first_waiter() {
  if (!waiters_.empty()) waiters_.begin()->second.notify_one();
}

}  // namespace mayfly
