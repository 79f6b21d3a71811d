#include "runtime/executor/threaded_executor.h"

#include <sys/timerfd.h>

#include <ctime>
#include <thread>
#include <tuple>

#include <spdlog/spdlog.h>

#include "runtime/executor/unlocked_queue.h"

namespace mayfly {
namespace {

// Unlike CLOCK_MONOTONIC it advances while the machine is suspended, so a lease expires then too.
constexpr clockid_t kClock = CLOCK_BOOTTIME;

/// How long a thread runs other threads' entries before it returns to its own work.
constexpr Duration kOwnershipSlice = 50us;

/// With more queued entries, an I/O thread waits, and so stops reading its descriptors.
constexpr size_t kMaxQueuedEntryCount = 1024;

/// How long the home thread waits for the next entry before it sleeps.
constexpr Duration kHomeIdleDuration = 200us;
/// After a longer step the home thread has probably lost its core to a thread that computes.
constexpr Duration kMaxHomeStepDuration = 2ms;
constexpr Duration kHomeBackoff = 50ms;

/// The executor whose entry the calling thread runs.
thread_local ThreadedExecutor* owned_executor = nullptr;
/// The partition whose code it runs: that executor, or one that it has locked.
thread_local ThreadedExecutor* current_executor = nullptr;
/// The client partition to which the calling I/O thread belongs.
thread_local ThreadedExecutor* io_thread_executor = nullptr;

}  // namespace

Result<std::unique_ptr<ThreadedExecutor>> ThreadedExecutor::create(const ExecutorOptions& options) {
  MAYFLY_CHECK(options.thread_count > 0);
  // ThreadSanitizer cannot see how spdlog guards its lazy initialization, so do that first.
  spdlog::default_logger_raw();
  std::unique_ptr<ThreadedExecutor> executor(new ThreadedExecutor(nullptr));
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
  if (options.is_partitioned) {
    executor->server_.reset(new ThreadedExecutor(executor.get()));
    executor->control_.reset(new ThreadedExecutor(executor.get()));
  }
  for (ThreadedExecutor* partition : executor->list_partitions()) {
    if (options.has_home_thread && !partition->is_control()) {
      ASSIGN_OR_RETURN(partition->home_thread_, create_thread(0us));
    }
    RETURN_IF_ERROR(partition->create_system_timer());
  }
  return executor;
}

ThreadedExecutor::ThreadedExecutor(ThreadedExecutor* client) : client_(client ? *client : *this) {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  random_.seed(seed);
}

ThreadedExecutor::~ThreadedExecutor() {
  if (&client_ == this) stop();
}

Partitions ThreadedExecutor::get_partitions() {
  if (!is_partitioned()) return {*this, *this, *this};
  return {*this, *server_, *control_};
}

absl::InlinedVector<ThreadedExecutor*, 3> ThreadedExecutor::list_partitions() const {
  if (!is_partitioned()) return {&client_};
  return {&client_, client_.server_.get(), client_.control_.get()};
}

TimePoint ThreadedExecutor::get_time() const {
  timespec time{};
  ::clock_gettime(kClock, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

int64_t ThreadedExecutor::get_wall_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

void ThreadedExecutor::post(Callback callback) {
  if (current_executor != nullptr) {
    MAYFLY_CHECK(&current_executor->client_ == &client_);
    if (current_executor->is_stopped_) return;
    if (current_executor != this && !current_executor->is_control())
      return post_from_partition(std::move(callback));
    return ready_callbacks_.push_back(std::move(callback));
  }
  if (io_thread_executor != &client_ || entries_.get_size() >= kMaxQueuedEntryCount) {
    EntryWaiter waiter;
    if (entries_.push_entry({.callback = std::move(callback), .waiter = &waiter}) ||
        waiter.wait_for_outcome() == EntryWaiter::Outcome::kOwner) {
      run_entries();
    }
    UnlockedQueue::get_current().push_callbacks(waiter.unlocked_callbacks,
                                                unlocked_callback_count_);
  } else if (entries_.push_entry({std::move(callback), IoThread::get_current()})) {
    run_entries();
  } else {
    return request_home_thread();
  }
  UnlockedQueue::get_current().run_callbacks();
}

// An idle partition is run by the posting thread, once that has left its own. So a request to this
// node wakes no thread, as with one partition.
void ThreadedExecutor::post_from_partition(Callback callback) {
  IoThread* const origin = owned_executor->entry_origin_;
  if (entries_.push_for_owner({.callback = std::move(callback),
                               .origin = origin ? origin : &client_.get_thread(0),
                               .is_from_partition = true})) {
    request_home_thread();
  } else {
    current_executor->post_unlocked([this] { run_ownerless_entries(); });
  }
}

void ThreadedExecutor::run_ownerless_entries() {
  if (entries_.try_acquire()) run_entries();
  UnlockedQueue::get_current().run_callbacks();
}

bool ThreadedExecutor::run_callback(Callback callback) {
  MAYFLY_CHECK(current_executor == nullptr);
  ThreadedExecutor& control = control_ ? *control_ : *this;
  control.entries_.acquire();
  control.run_batch();
  const bool is_running = !control.is_stopped_;
  control.run_entry({std::move(callback), IoThread::get_current()});
  control.release_ownership(/*may_refuse=*/false);
  UnlockedQueue::get_current().run_callbacks();
  return is_running;
}

void ThreadedExecutor::run_locked(absl::FunctionRef<void()> function) {
  if (is_accessible()) return function();
  MAYFLY_CHECK(current_executor == &client_ && this == client_.server_.get());
  const std::lock_guard lock(state_mutex_);
  current_executor = this;
  function();
  run_ready_callbacks();
  current_executor = &client_;
}

bool ThreadedExecutor::is_accessible() const {
  return current_executor == this || !is_partitioned() ||
         owned_executor == client_.control_.get() || (current_executor == nullptr && is_stopped_);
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
  enter_partition(entry.origin);
  if (!is_stopped_) std::exchange(entry.callback, nullptr)();
  entry.callback = nullptr;
  run_all_ready_callbacks();
  if (!unlocked_callbacks_.empty()) unlocked_callback_count_ += unlocked_callbacks_.size();
  leave_partition();
  IoThread* const thread = IoThread::get_current();
  const bool is_home_thread = home_thread_ && thread == home_thread_.get();
  if (entry.waiter != nullptr) {
    entry.waiter->unlocked_callbacks = std::exchange(unlocked_callbacks_, {});
    entry.waiter->set_outcome(EntryWaiter::Outcome::kExecuted);
  } else if (entry.origin == thread || (entry.is_from_partition && !is_home_thread)) {
    UnlockedQueue::get_current().push_callbacks(unlocked_callbacks_, unlocked_callback_count_);
  } else if (!unlocked_callbacks_.empty()) {
    entry.origin->post([this, callbacks = std::exchange(unlocked_callbacks_, {})]() mutable {
      UnlockedQueue::get_current().push_callbacks(callbacks, unlocked_callback_count_);
      UnlockedQueue::get_current().run_callbacks();
    });
  }
}

void ThreadedExecutor::enter_partition(IoThread* origin) {
  if (is_control()) {
    client_.state_mutex_.lock();
    client_.server_->state_mutex_.lock();
  } else if (is_partitioned()) {
    state_mutex_.lock();
  }
  owned_executor = current_executor = this;
  entry_origin_ = origin;
}

void ThreadedExecutor::leave_partition() {
  owned_executor = current_executor = nullptr;
  if (is_control()) {
    client_.server_->state_mutex_.unlock();
    client_.state_mutex_.unlock();
  } else if (is_partitioned()) {
    state_mutex_.unlock();
  }
}

bool ThreadedExecutor::release_ownership(bool may_refuse) {
  const EntryQueue::Release release = entries_.release(may_refuse);
  if (release == EntryQueue::Release::kAbandoned) {
    client_.get_thread(0).post([this] { run_ownerless_entries(); });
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

void ThreadedExecutor::run_all_ready_callbacks() {
  if (!is_control()) return run_ready_callbacks();
  // The control partition comes first: it notifies the others of a change before they run.
  for (bool has_run = true; std::exchange(has_run, false);) {
    for (ThreadedExecutor* partition : {this, client_.server_.get(), &client_}) {
      has_run |= !partition->ready_callbacks_.empty();
      current_executor = partition;
      partition->run_ready_callbacks();
    }
  }
  current_executor = this;
}

// Any partition may call it on any other, as the transport does.
void ThreadedExecutor::post_unlocked(Callback callback) {
  if (owned_executor == nullptr) {
    MAYFLY_CHECK(is_stopped_);
    return;
  }
  MAYFLY_CHECK(&owned_executor->client_ == &client_);
  if (!owned_executor->is_stopped_)
    owned_executor->unlocked_callbacks_.push_back(std::move(callback));
}

void ThreadedExecutor::post_bulk(Callback callback) {
  if (client_.threads_.size() == client_.thread_count_) return post_unlocked(std::move(callback));
  post_unlocked([&thread = client_.get_bulk_thread(next_bulk_thread_++),
                 callback = std::move(callback)]() mutable { thread.post(std::move(callback)); });
}

IoThread& ThreadedExecutor::get_bulk_thread(size_t index) const {
  if (threads_.size() == thread_count_) return get_thread(index);
  return *threads_[thread_count_ + index % (threads_.size() - thread_count_)];
}

TimerId ThreadedExecutor::start_timer(TimePoint deadline, Callback callback) {
  MAYFLY_CHECK(is_accessible());
  const TimerId timer{deadline, next_timer_sequence_++};
  if (is_stopped_) return timer;
  timers_.emplace(timer, std::move(callback));
  if (deadline < wakeup_time_.load()) request_wakeup(deadline);
  return timer;
}

void ThreadedExecutor::cancel_timer(TimerId timer) {
  MAYFLY_CHECK(is_accessible());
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
  ASSIGN_OR_RETURN(
      system_timer_watch_,
      DescriptorWatch::create(client_.get_thread(0), system_timer_.get(), handle_expiry));
  return {};
}

void ThreadedExecutor::run_due_timers() {
  const TimePoint now = get_time();
  while (!timers_.empty() && timers_.begin()->first.deadline <= now) {
    timers_.extract(timers_.begin()).mapped()();
    run_all_ready_callbacks();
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
  const auto partitions = list_partitions();
  if (!run_callback([&] {
        for (ThreadedExecutor* partition : partitions) partition->is_stopped_ = true;
      })) {
    return;
  }
  // Unlocked callbacks refer to the frames of suspended tasks.
  for (const ThreadedExecutor* partition : partitions) {
    while (partition->unlocked_callback_count_ > 0) std::this_thread::sleep_for(100us);
  }
  for (const auto& thread : threads_) thread->stop();
  for (ThreadedExecutor* partition : partitions) {
    if (partition->home_thread_) partition->home_thread_->stop();
    partition->entries_.acquire();
    partition->run_batch();
  }
  partitions.back()->enter_partition(nullptr);
  for (ThreadedExecutor* partition : partitions) std::exchange(partition->timers_, {}).clear();
  for (ThreadedExecutor* partition : partitions) partition->destroy_tasks();
  partitions.back()->leave_partition();
  for (ThreadedExecutor* partition : partitions) partition->release_ownership(/*may_refuse=*/false);
}

}  // namespace mayfly
