#include "cli/job/store_sampler.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "daemon/system.h"

namespace mayfly {
namespace {

constexpr Duration kMinInterval = 100ms;
constexpr Duration kMaxInterval = 2s;
constexpr Duration kIntervalPerNode = 5ms;

}  // namespace

Duration get_sampling_interval(Duration elapsed, size_t node_count) {
  return std::max(std::clamp(elapsed / 100, kMinInterval, kMaxInterval),
                  static_cast<int64_t>(node_count) * kIntervalPerNode);
}

StoreSampler::StoreSampler(const StoreAccess& store, Timeline& timeline, TimePoint start_time)
    : start_time_(start_time),
      stop_event_(::eventfd(0, EFD_CLOEXEC)),
      poller_(store, stop_event_.get()),
      timeline_(timeline),
      thread_([this] { sample_store(); }) {
  MAYFLY_CHECK(stop_event_.get() >= 0);
}

StoreStatus StoreSampler::take_final_sample() {
  stop_thread();
  const Duration elapsed = get_steady_time() - start_time_;
  StoreStatus status = poller_.query_status({.lists_damaged_files = true});
  timeline_.add_status(elapsed, status);
  return status;
}

void StoreSampler::sample_store() {
  const auto wait_for_stop = [this](TimePoint deadline) {
    return wait_for_input({stop_event_.get()}, deadline) >= 0;
  };
  for (TimePoint next_time = start_time_; !wait_for_stop(next_time);) {
    const Duration elapsed = get_steady_time() - start_time_;
    const StoreStatus status = poller_.query_status();
    if (wait_for_stop(start_time_)) return;  // The query may have been interrupted.
    timeline_.add_status(elapsed, status);
    next_time = start_time_ + elapsed + get_sampling_interval(elapsed, status.nodes.size());
  }
}

void StoreSampler::stop_thread() {
  if (!thread_.joinable()) return;
  eventfd_t count = 1;
  ::eventfd_write(stop_event_.get(), count);
  thread_.join();
  ::eventfd_read(stop_event_.get(), &count);  // Later queries must not be interrupted.
}

}  // namespace mayfly
