#include "storage/disk_monitor.h"

#include <algorithm>
#include <cerrno>

#include "base/check.h"
#include "storage/disk.h"

namespace mayfly {
namespace {

constexpr Duration kWindowDuration = 1s;
constexpr int kSaturatedWindowCount = 4;
constexpr Duration kStallTimeout = 5s;
constexpr uint64_t kBytesPerWorkUnit = 128 * kKiB;

/// A bad sector causes a few errors, and is then repaired from the other copy.
constexpr int kMaxErrorCount = 16;
constexpr Duration kErrorResetInterval = 10s;

size_t get_queue_index(DiskMonitor::QueueId queue) {
  return 2 * queue.device_index + (queue.is_write ? 1 : 0);
}

}  // namespace

void DiskMonitor::record_start(TimePoint now, QueueId queue) {
  add_busy_time(now);
  if (get_queue_index(queue) >= queues_.size()) queues_.resize(get_queue_index(queue) + 1);
  ++queues_[get_queue_index(queue)].running_count;
  ++running_count_;
}

void DiskMonitor::record_completion(TimePoint now, QueueId queue_id, uint64_t byte_count,
                                    const Status& status) {
  Queue& queue = queues_[get_queue_index(queue_id)];
  MAYFLY_CHECK(queue.running_count > 0);
  add_busy_time(now);
  --queue.running_count;
  --running_count_;
  queue.silent_tick_count = 0;
  window_.work_count += 1 + byte_count / kBytesPerWorkUnit;
  if (status || is_space_error(status.get_code())) return;
  if (now > std::exchange(last_error_time_, now) + kErrorResetInterval) error_count_ = 0;
  error_count_ = std::min(error_count_ + 1, kMaxErrorCount);
  if (error_count_ == kMaxErrorCount) record_failure();
}

void DiskMonitor::advance_tick(TimePoint now) {
  add_busy_time(now);
  for (Queue& queue : queues_) {
    if (queue.running_count > 0 && ++queue.silent_tick_count * kTickInterval >= kFailureTimeout) {
      record_failure();
    }
  }
  if (++window_.tick_count * kTickInterval < kWindowDuration) return;
  const Window window = std::exchange(window_, {});
  const bool is_saturated = window.busy_time >= kWindowDuration * 3 / 4;
  saturated_window_count_ = is_saturated ? saturated_window_count_ + 1 : 0;
  if (window.work_count > 0) service_time_ = window.busy_time / window.work_count;
  // One more window shows whether the disk has become idle.
  if (is_saturated && !is_busy()) window_.tick_count = 1;
}

void DiskMonitor::clear_failure() {
  has_failed_ = false;
  error_count_ = 0;
}

DiskHealth DiskMonitor::get_health() const {
  DiskHealth health{.service_time_us = static_cast<uint32_t>(service_time_ / 1us)};
  if (saturated_window_count_ >= kSaturatedWindowCount) health.state = DiskState::kSaturated;
  if (std::ranges::any_of(queues_, &Queue::is_stalled)) health.state = DiskState::kStalled;
  if (has_failed_) health.state = DiskState::kFailed;
  return health;
}

bool DiskMonitor::is_stalled(QueueId queue) const {
  return get_queue_index(queue) < queues_.size() && queues_[get_queue_index(queue)].is_stalled();
}

bool DiskMonitor::are_writes_stalled() const {
  for (size_t device_index = 0; 2 * device_index < queues_.size(); ++device_index) {
    if (is_stalled({device_index, /*is_write=*/true})) return true;
  }
  return false;
}

bool DiskMonitor::Queue::is_stalled() const {
  return silent_tick_count * kTickInterval >= kStallTimeout;
}

void DiskMonitor::add_busy_time(TimePoint now) {
  const Duration elapsed = now - std::exchange(last_event_time_, now);
  // A tick follows within `kTickInterval`, unless the process was paused.
  if (is_busy()) window_.busy_time += std::min(elapsed, kTickInterval);
}

}  // namespace mayfly
