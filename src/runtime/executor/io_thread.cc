#include "runtime/executor/io_thread.h"

#include <pthread.h>

#include <atomic>
#include <map>
#include <system_error>
#include <thread>
#include <vector>

#include "runtime/executor/allocation_cache.h"
#include "runtime/executor/poller.h"

namespace mayfly {
namespace {

using Clock = std::chrono::steady_clock;

/// A longer yield has given the core to a thread that computes. A message then waits for the end of
/// that thread's time slice, whereas waking a sleeping thread would preempt it.
constexpr Duration kMaxYieldDuration = 1ms;
constexpr Duration kPollBackoff = 50ms;

constinit SharedAllocationCache shared_allocation_cache;

thread_local IoThread* current_thread = nullptr;
thread_local bool has_new_request = false;

}  // namespace

struct IoThread::State {
  std::unique_ptr<Poller> poller;
  std::thread thread;

  // These belong to `thread`.
  bool is_exiting = false;
  std::vector<Callback> running_callbacks;
  std::multimap<Clock::time_point, Callback> timers;
  std::vector<std::shared_ptr<PolledSource>> polled_sources;

  SpinningMutex mutex;  ///< Guards changes to the members below.
  bool is_stopped = false;
  std::atomic<bool> is_sleeping = false;
  std::atomic<bool> has_posted_callbacks = false;
  std::vector<Callback> posted_callbacks;
};

Result<std::unique_ptr<IoThread>> IoThread::create(Duration poll_duration,
                                                   size_t allocation_cache_bytes) {
  Result<std::unique_ptr<Poller>> poller = Poller::create();
  if (!poller)
    return make_error(EAGAIN, "cannot start an I/O thread: {}", poller.get_error().to_string());
  try {
    return std::unique_ptr<IoThread>(
        new IoThread(*std::move(poller), poll_duration, allocation_cache_bytes));
  } catch (const std::system_error& error) {
    return make_error(EAGAIN, "cannot start an I/O thread: {}", error.what());
  }
}

IoThread::IoThread(std::unique_ptr<Poller> poller, Duration poll_duration,
                   size_t allocation_cache_bytes)
    : state_(std::make_unique<State>()) {
  state_->poller = std::move(poller);
  state_->thread = std::thread([=, this] {
    AllocationCache cache(allocation_cache_bytes, &shared_allocation_cache);
    run_loop(poll_duration);
  });
}

IoThread::~IoThread() { stop(); }

IoThread* IoThread::get_current() { return current_thread; }

void IoThread::record_request() { has_new_request = true; }

void IoThread::post(Callback callback) {
  if (post_without_waking(std::move(callback))) wake();
}

bool IoThread::post_without_waking(Callback callback) {
  const std::lock_guard lock(state_->mutex);
  if (state_->is_stopped) return false;
  state_->posted_callbacks.push_back(std::move(callback));
  state_->has_posted_callbacks = true;
  return state_->is_sleeping.exchange(false);
}

void IoThread::wake() const { state_->poller->interrupt_wait(); }

void IoThread::post_after(Duration delay, Callback callback) {
  post([this, delay, callback = std::move(callback)]() mutable {
    state_->timers.emplace(Clock::now() + delay, std::move(callback));
  });
}

void IoThread::stop() {
  {
    const std::lock_guard lock(state_->mutex);
    if (std::exchange(state_->is_stopped, true)) return;
    state_->posted_callbacks.emplace_back([this] { state_->is_exiting = true; });
    state_->has_posted_callbacks = true;
  }
  wake();
  state_->thread.join();
  state_->timers.clear();
  state_->poller->drop_callbacks();
}

void IoThread::run_loop(Duration poll_duration) {
  current_thread = this;
  pthread_setname_np(pthread_self(), "mayfly-io");
  for (Clock::time_point next_poll_time; !state_->is_exiting;) {
    sleep_until_event();
    run_callbacks(Clock::now());
    if (std::exchange(has_new_request, false) && Clock::now() >= next_poll_time &&
        !poll_while_active(poll_duration)) {
      next_poll_time = Clock::now() + kPollBackoff;
    }
    for (const auto& source : state_->polled_sources) source->end_polling();
    state_->polled_sources.clear();
  }
}

void IoThread::sleep_until_event() {
  int timeout_ms = -1;
  if (!state_->timers.empty()) {
    const Duration delay = std::max(state_->timers.begin()->first - Clock::now(), 0ns);
    timeout_ms = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(delay).count());
  }
  // A poster sets its flag before it reads this one, so one of the two threads sees the other's.
  state_->is_sleeping = true;
  state_->poller->wait_for_events(state_->has_posted_callbacks ? 0 : timeout_ms);
  state_->is_sleeping = false;
}

bool IoThread::run_callbacks(TimePoint now) {
  state_->poller->run_callbacks();
  auto& timers = state_->timers;
  while (!timers.empty() && timers.begin()->first <= now) timers.extract(timers.begin()).mapped()();
  if (!state_->has_posted_callbacks) return false;
  {
    const std::lock_guard lock(state_->mutex);
    state_->running_callbacks.swap(state_->posted_callbacks);
    state_->has_posted_callbacks = false;
  }
  for (Callback& callback : state_->running_callbacks) std::exchange(callback, nullptr)();
  state_->running_callbacks.clear();
  return true;
}

bool IoThread::poll_while_active(Duration poll_duration) {
  Clock::time_point now = Clock::now();
  for (Clock::time_point deadline = now + poll_duration; now < deadline && !state_->is_exiting;) {
    const bool has_events = poll_events(now);
    if (!has_events) std::this_thread::yield();
    const Clock::time_point previous = std::exchange(now, Clock::now());
    if (!has_events && now - previous > kMaxYieldDuration) return false;
    if (std::exchange(has_new_request, false)) deadline = now + poll_duration;
  }
  return true;
}

bool IoThread::poll_events(TimePoint now) {
  bool has_events = state_->poller->wait_for_events(/*timeout_ms=*/0);
  has_events |= run_callbacks(now);
  for (const auto& source : state_->polled_sources) has_events |= source->poll_events();
  return has_events;
}

void IoThread::poll_until_idle(std::shared_ptr<PolledSource> source) {
  state_->polled_sources.push_back(std::move(source));
}

Result<std::unique_ptr<PolledDescriptor>> PolledDescriptor::create(IoThread& thread,
                                                                   FileDescriptor descriptor) {
  Poller& poller = *thread.state_->poller;
  ASSIGN_OR_RETURN(const Poller::WatchId id, poller.add_descriptor(descriptor.get()));
  return std::unique_ptr<PolledDescriptor>(new PolledDescriptor(poller, id, std::move(descriptor)));
}

PolledDescriptor::~PolledDescriptor() { poller_.remove_descriptor(watch_id_); }

void PolledDescriptor::wait_readable(Callback callback) {
  poller_.start_wait(watch_id_, Poller::Direction::kRead, std::move(callback));
}

void PolledDescriptor::wait_writable(Callback callback) {
  poller_.start_wait(watch_id_, Poller::Direction::kWrite, std::move(callback));
}

}  // namespace mayfly
