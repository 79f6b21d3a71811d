#include "runtime/executor/threaded_executor.h"

#include <sys/timerfd.h>

#include <ctime>
#include <thread>
#include <tuple>

#include <spdlog/spdlog.h>

namespace mayfly {
namespace {

// Unlike CLOCK_MONOTONIC it advances while the machine is suspended, so a lease expires then too.
constexpr clockid_t kClock = CLOCK_BOOTTIME;

/// How long an I/O thread runs unlocked callbacks before its descriptors get a turn.
constexpr Duration kTimeSlice = 500us;

/// How long a thread runs other threads' entries before it returns to its own work.
constexpr Duration kOwnershipSlice = 50us;

/// With more queued entries, an I/O thread waits, and so stops reading its descriptors.
constexpr size_t kMaxQueuedEntryCount = 1024;

/// How long the home thread waits for the next entry before it sleeps.
constexpr Duration kHomeIdleDuration = 200us;
/// After a longer step the home thread has probably lost its core to a thread that computes.
constexpr Duration kMaxHomeStepDuration = 2ms;
constexpr Duration kHomeBackoff = 50ms;

/// The executor that the calling thread owns.
thread_local ThreadedExecutor* current_executor = nullptr;
/// The executor to which the calling I/O thread belongs.
thread_local ThreadedExecutor* io_thread_executor = nullptr;

/// The callbacks that one thread runs after leaving an executor.
class UnlockedQueue {
 public:
  /// `count` includes each callback until it has run and is destroyed.
  void push_callbacks(std::vector<Callback>& callbacks, std::atomic<size_t>& count) {
    for (Callback& callback : callbacks) entries_.push_back({std::move(callback), &count});
    callbacks.clear();
  }

  /// A nested call returns at once and leaves the new entries to the outer one.
  void run_callbacks() {
    if (entries_.empty() || std::exchange(is_running_, true)) return;
    IoThread* const thread = IoThread::get_current();
    const auto slice_end = std::chrono::steady_clock::now() + kTimeSlice;
    do {
      Entry entry = std::move(entries_.front());
      entries_.pop_front();
      std::exchange(entry.callback, nullptr)();
      --*entry.count;
    } while (!entries_.empty() && (!thread || std::chrono::steady_clock::now() < slice_end));
    is_running_ = false;
    if (entries_.empty() || std::exchange(is_continuation_posted_, true)) return;
    thread->post([this] {
      is_continuation_posted_ = false;
      run_callbacks();
    });
  }

 private:
  struct Entry {
    Callback callback;
    std::atomic<size_t>* count;
  };

  std::deque<Entry> entries_;
  bool is_running_ = false;
  bool is_continuation_posted_ = false;
};

thread_local UnlockedQueue unlocked_queue;

}  // namespace

Result<std::unique_ptr<ThreadedExecutor>> ThreadedExecutor::create(const ExecutorOptions& options) {
  MAYFLY_CHECK(options.thread_count > 0);
  // ThreadSanitizer cannot see how spdlog guards its lazy initialization, so do that first.
  spdlog::default_logger_raw();
  std::unique_ptr<ThreadedExecutor> executor(new ThreadedExecutor());
  const auto create_thread = [&](Duration poll_duration) {
    return IoThread::create(poll_duration, options.allocation_cache_bytes);
  };
  while (executor->threads_.size() < options.thread_count) {
    ASSIGN_OR_RETURN(executor->threads_.emplace_back(), create_thread(options.poll_duration));
  }
  executor->thread_count_ = options.thread_count;
  for (size_t count = 0; count < options.bulk_thread_count; ++count) {
    ASSIGN_OR_RETURN(executor->threads_.emplace_back(), create_thread(0us));
  }
  for (const auto& thread : executor->threads_)
    thread->post([owner = executor.get()] { io_thread_executor = owner; });
  if (options.has_home_thread) {
    ASSIGN_OR_RETURN(executor->home_thread_, create_thread(0us));
  }
  RETURN_IF_ERROR(executor->create_system_timer());
  return executor;
}

ThreadedExecutor::ThreadedExecutor() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  random_.seed(seed);
}

ThreadedExecutor::~ThreadedExecutor() { stop(); }

TimePoint ThreadedExecutor::get_time() const {
  timespec time{};
  ::clock_gettime(kClock, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

int64_t ThreadedExecutor::get_wall_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

void ThreadedExecutor::post(Callback callback) {
  if (current_executor == this) {
    if (!is_stopped_) ready_callbacks_.push_back(std::move(callback));
    return;
  }
  MAYFLY_CHECK(current_executor == nullptr);
  if (io_thread_executor != this || entries_.get_size() >= kMaxQueuedEntryCount) {
    EntryWaiter waiter;
    if (entries_.push_entry({.callback = std::move(callback), .waiter = &waiter}) ||
        waiter.wait_for_outcome() == EntryWaiter::Outcome::kOwner) {
      run_entries();
    }
    unlocked_queue.push_callbacks(waiter.unlocked_callbacks, unlocked_callback_count_);
  } else if (entries_.push_entry({std::move(callback), IoThread::get_current()})) {
    run_entries();
  } else {
    return request_home_thread();
  }
  unlocked_queue.run_callbacks();
}

bool ThreadedExecutor::run_callback(Callback callback) {
  MAYFLY_CHECK(current_executor == nullptr);
  entries_.acquire();
  run_batch();
  const bool is_running = !is_stopped_;
  run_entry({std::move(callback), IoThread::get_current()});
  release_ownership(/*may_refuse=*/false);
  unlocked_queue.run_callbacks();
  return is_running;
}

void ThreadedExecutor::run_entries() {
  run_batch();
  if (release_ownership(/*may_refuse=*/true)) return;
  const TimePoint slice_end = get_time() + kOwnershipSlice;
  do {
    run_batch();
  } while (!release_ownership(get_time() < slice_end));
}

void ThreadedExecutor::run_batch() {
  entries_.take_batch(batch_);
  for (ExecutorEntry& entry : batch_) run_entry(std::move(entry));
  batch_.clear();
}

void ThreadedExecutor::run_entry(ExecutorEntry entry) {
  current_executor = this;
  if (!is_stopped_) std::exchange(entry.callback, nullptr)();
  entry.callback = nullptr;
  run_ready_callbacks();
  current_executor = nullptr;
  unlocked_callback_count_ += unlocked_callbacks_.size();
  if (entry.waiter != nullptr) {
    entry.waiter->unlocked_callbacks = std::exchange(unlocked_callbacks_, {});
    entry.waiter->set_outcome(EntryWaiter::Outcome::kExecuted);
  } else if (entry.origin == IoThread::get_current()) {
    unlocked_queue.push_callbacks(unlocked_callbacks_, unlocked_callback_count_);
  } else if (!unlocked_callbacks_.empty()) {
    entry.origin->post([this, callbacks = std::exchange(unlocked_callbacks_, {})]() mutable {
      unlocked_queue.push_callbacks(callbacks, unlocked_callback_count_);
      unlocked_queue.run_callbacks();
    });
  }
}

bool ThreadedExecutor::release_ownership(bool may_refuse) {
  const EntryQueue::Release release = entries_.release(may_refuse);
  if (release == EntryQueue::Release::kAbandoned) {
    get_thread(0).post([this] {
      if (entries_.try_acquire()) run_entries();
      unlocked_queue.run_callbacks();
    });
  }
  return release != EntryQueue::Release::kRefused;
}

void ThreadedExecutor::request_home_thread() {
  if (!home_thread_) return;
  TimePoint start_time = home_start_time_.load(std::memory_order_relaxed);
  if (start_time == kNoDeadline || get_time() < start_time ||
      !home_start_time_.compare_exchange_strong(start_time, kNoDeadline)) {
    return;
  }
  home_thread_->post([this, request_time = get_time()] {
    const bool has_core = get_time() - request_time < kMaxHomeStepDuration && run_home_loop();
    home_start_time_ = has_core ? TimePoint() : get_time() + kHomeBackoff;
  });
}

bool ThreadedExecutor::run_home_loop() {
  entries_.acquire();
  bool has_core = true;
  TimePoint step_start = get_time();
  do {
    run_batch();
    spin_until([this] { return entries_.get_size() > 0; }, kHomeIdleDuration);
    const TimePoint now = get_time();
    has_core = now - std::exchange(step_start, now) < kMaxHomeStepDuration;
  } while (!release_ownership(has_core));
  return has_core;
}

void ThreadedExecutor::run_ready_callbacks() {
  while (!ready_callbacks_.empty()) {
    Callback callback = std::move(ready_callbacks_.front());
    ready_callbacks_.pop_front();
    callback();
  }
}

void ThreadedExecutor::post_unlocked(Callback callback) {
  MAYFLY_CHECK(current_executor == this || is_stopped_);
  if (!is_stopped_) unlocked_callbacks_.push_back(std::move(callback));
}

void ThreadedExecutor::post_bulk(Callback callback) {
  if (threads_.size() == thread_count_) return post_unlocked(std::move(callback));
  post_unlocked([&thread = get_bulk_thread(next_bulk_thread_++),
                 callback = std::move(callback)]() mutable { thread.post(std::move(callback)); });
}

IoThread& ThreadedExecutor::get_bulk_thread(size_t index) const {
  if (threads_.size() == thread_count_) return get_thread(index);
  return *threads_[thread_count_ + index % (threads_.size() - thread_count_)];
}

TimerId ThreadedExecutor::start_timer(TimePoint deadline, Callback callback) {
  const TimerId timer{deadline, next_timer_sequence_++};
  if (is_stopped_) return timer;
  timers_.emplace(timer, std::move(callback));
  if (deadline < wakeup_time_.load()) request_wakeup(deadline);
  return timer;
}

void ThreadedExecutor::cancel_timer(TimerId timer) {
  // The callback is destroyed after it has left the map, since its destructor may cancel timers.
  const auto node = timers_.extract(timer);
}

Status ThreadedExecutor::create_system_timer() {
  system_timer_.reset(::timerfd_create(kClock, TFD_NONBLOCK | TFD_CLOEXEC));
  if (!system_timer_) return make_system_error(errno, "cannot create a timer");
  const auto handle_expiry = [this] {
    uint64_t expiry_count = 0;
    std::ignore = ::read(system_timer_.get(), &expiry_count, sizeof(expiry_count));
    post([this] { run_due_timers(); });
    return true;
  };
  ASSIGN_OR_RETURN(system_timer_watch_,
                   DescriptorWatch::create(get_thread(0), system_timer_.get(), handle_expiry));
  return {};
}

void ThreadedExecutor::run_due_timers() {
  const TimePoint now = get_time();
  while (!timers_.empty() && timers_.begin()->first.deadline <= now) {
    timers_.extract(timers_.begin()).mapped()();
    run_ready_callbacks();
  }
  request_wakeup(timers_.empty() ? kNoDeadline : timers_.begin()->first.deadline);
}

void ThreadedExecutor::request_wakeup(TimePoint deadline) {
  wakeup_time_ = deadline;
  if (deadline != kNoDeadline) post_unlocked([this] { arm_system_timer(); });
}

void ThreadedExecutor::arm_system_timer() {
  // Threads arrive here in any order, so each sets the current value, not the one it requested.
  const std::lock_guard lock(system_timer_mutex_);
  const Duration time = std::max(wakeup_time_.load().time_since_epoch(), 1ns);  // 0 disarms.
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  const int result = ::timerfd_settime(system_timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  MAYFLY_CHECK(result == 0);
}

void ThreadedExecutor::stop() {
  MAYFLY_CHECK(current_executor == nullptr);
  if (!run_callback([this] { is_stopped_ = true; })) return;
  // Unlocked callbacks refer to the frames of suspended tasks.
  while (unlocked_callback_count_ > 0) std::this_thread::sleep_for(100us);
  for (const auto& thread : threads_) thread->stop();
  if (home_thread_) home_thread_->stop();
  entries_.acquire();
  run_batch();
  current_executor = this;
  std::exchange(timers_, {}).clear();
  destroy_tasks();
  current_executor = nullptr;
  release_ownership(/*may_refuse=*/false);
}

}  // namespace mayfly
