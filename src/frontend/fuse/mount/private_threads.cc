#include "frontend/fuse/mount/private_threads.h"

#include <sched.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include "base/condition.h"
#include "frontend/fuse/inspection/descriptor_table.h"

namespace mayfly {

struct PrivateThreads::Job {
  Operation operation;
  int code = 0;
  Condition completed;
};

struct PrivateThreads::State {
  int completion_event = -1;
  std::array<std::atomic<pid_t>, kMaxThreadCount> thread_ids = {};

  std::mutex mutex;  ///< Guards the following members.
  std::condition_variable changed;
  std::deque<std::shared_ptr<Job>> waiting_jobs;
  std::vector<std::shared_ptr<Job>> completed_jobs;
  size_t thread_count = 1;
  size_t busy_count = 0;
  bool is_stopped = false;
};

PrivateThreads::PrivateThreads(ThreadedExecutor& executor)
    : executor_(executor), state_(std::make_shared<State>()) {}

PrivateThreads::~PrivateThreads() {
  const std::lock_guard lock(state_->mutex);
  state_->is_stopped = true;
  state_->changed.notify_all();
}

Status PrivateThreads::start_threads(std::vector<int> kept_descriptors, Operation initialize) {
  constexpr std::string_view kContext = "cannot start the threads that update the page cache";
  completion_event_.reset(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!completion_event_) return make_system_error(errno, kContext);
  state_->completion_event = completion_event_.get();
  kept_descriptors.push_back(completion_event_.get());

  std::promise<int> started;
  std::future<int> start_code = started.get_future();
  std::thread([state = state_, kept_descriptors, initialize = std::move(initialize),
               started = std::move(started)]() mutable {
    state->thread_ids[0] = ::gettid();
    int code = ::unshare(CLONE_FILES) == 0 ? 0 : errno;
    if (code == 0) {
      close_other_descriptors(kept_descriptors);
      code = initialize();
    }
    if (code == 0) {
      const std::lock_guard lock(state->mutex);
      while (state->thread_count < kMinThreadCount && try_add_thread(state)) continue;
    }
    started.set_value(code);
    if (code == 0) run_jobs(state);
  }).detach();
  if (const int code = start_code.get()) return make_system_error(code, kContext);

  ASSIGN_OR_RETURN(watch_, DescriptorWatch::create(executor_.get_thread(0), completion_event_.get(),
                                                   [this] { return receive_results(); }));
  return {};
}

Task<int> PrivateThreads::run_operation(Operation operation) {
  const auto job = std::make_shared<Job>();
  job->operation = std::move(operation);
  {
    const std::lock_guard lock(state_->mutex);
    state_->waiting_jobs.push_back(job);
  }
  executor_.post_unlocked([state = state_] { state->changed.notify_one(); });
  co_await job->completed.wait();
  co_return job->code;
}

bool PrivateThreads::has_thread(pid_t thread) const {
  return thread != 0 && std::ranges::count(state_->thread_ids, thread,
                                           [](const auto& id) { return id.load(); }) > 0;
}

/// Only a thread of the pool can start one that shares its descriptor table. It holds the mutex.
bool PrivateThreads::try_add_thread(const std::shared_ptr<State>& state) {
  try {
    std::thread([state, index = state->thread_count] {
      state->thread_ids[index] = ::gettid();
      run_jobs(state);
    }).detach();
  } catch (const std::system_error&) {
    return false;  // The user's processes have reached RLIMIT_NPROC or a cgroup's limit.
  }
  ++state->thread_count;
  return true;
}

void PrivateThreads::run_jobs(const std::shared_ptr<State>& state) {
  std::unique_lock lock(state->mutex);
  while (true) {
    state->changed.wait(lock, [&] { return state->is_stopped || !state->waiting_jobs.empty(); });
    if (state->is_stopped) return;
    // The running jobs may all wait for a later one, so the last idle thread needs a successor.
    const bool is_last = state->busy_count + 1 == state->thread_count;
    if (is_last && state->thread_count < kMaxThreadCount && !try_add_thread(state)) {
      state->changed.wait_for(lock, 1ms);
      continue;
    }
    std::shared_ptr<Job> job = std::move(state->waiting_jobs.front());
    state->waiting_jobs.pop_front();
    ++state->busy_count;
    lock.unlock();
    job->code = job->operation();
    lock.lock();
    --state->busy_count;
    state->completed_jobs.push_back(std::move(job));
    const eventfd_t increment = 1;
    ::syscall(SYS_write, state->completion_event, &increment, sizeof(increment));
  }
}

bool PrivateThreads::receive_results() {
  eventfd_t count = 0;
  ::eventfd_read(completion_event_.get(), &count);
  std::unique_lock lock(state_->mutex);
  auto jobs = std::exchange(state_->completed_jobs, {});
  lock.unlock();
  executor_.post([jobs = std::move(jobs)] {
    for (const auto& job : jobs) job->completed.notify_one();
  });
  return true;
}

}  // namespace mayfly
