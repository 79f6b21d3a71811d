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

/// The executor whose mutex the calling thread holds.
thread_local ThreadedExecutor* current_executor = nullptr;

/// The callbacks that one thread runs after leaving an executor.
class UnlockedQueue {
 public:
  /// `count` includes the callback until it has run and is destroyed.
  void push_callback(Callback callback, std::atomic<size_t>& count) {
    ++count;
    entries_.push_back({std::move(callback), &count});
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
  while (executor->threads_.size() < options.thread_count) {
    ASSIGN_OR_RETURN(executor->threads_.emplace_back(), IoThread::create(options.poll_duration));
  }
  executor->thread_count_ = options.thread_count;
  for (size_t count = 0; count < options.bulk_thread_count; ++count) {
    ASSIGN_OR_RETURN(executor->threads_.emplace_back(), IoThread::create(0us));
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
  } else {
    run_callback(std::move(callback));
  }
}

bool ThreadedExecutor::run_callback(Callback callback) {
  MAYFLY_CHECK(current_executor == nullptr);
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return false;
    current_executor = this;
    std::exchange(callback, nullptr)();
    run_ready_callbacks();
    current_executor = nullptr;
  }
  unlocked_queue.run_callbacks();
  return true;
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
  if (!is_stopped_) unlocked_queue.push_callback(std::move(callback), unlocked_callback_count_);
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
    return run_callback([this] { run_due_timers(); });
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
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_stopped_, true)) return;
  }
  // Unlocked callbacks refer to the frames of suspended tasks.
  while (unlocked_callback_count_ > 0) std::this_thread::sleep_for(100us);
  for (const auto& thread : threads_) thread->stop();
  const std::lock_guard lock(mutex_);
  current_executor = this;
  std::exchange(timers_, {}).clear();
  destroy_tasks();
  current_executor = nullptr;
}

}  // namespace mayfly
