#include "staging/archive/lease_gate.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <ctime>
#include <utility>
#include <vector>

namespace mayfly::staging {
namespace {

/// The path of this thread's running call.
thread_local std::atomic<char*> gated_path = nullptr;

int get_expiry_signal() { return SIGRTMIN; }

void clear_gated_path(int /*signal*/, siginfo_t* information, void* /*context*/) {
  if (information->si_code != SI_TIMER) return;  // A scheduler may send the same signal.
  if (char* const path = gated_path) *path = '\0';
}

void enable_expiry_signal() {
  thread_local bool is_enabled = false;
  if (std::exchange(is_enabled, true)) return;
  struct sigaction action = {};
  action.sa_sigaction = clear_gated_path;
  action.sa_flags = SA_RESTART | SA_SIGINFO;
  ::sigaction(get_expiry_signal(), &action, nullptr);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, get_expiry_signal());
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

bool has_passed(TimePoint deadline) {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return TimePoint(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec)) >= deadline;
}

}  // namespace

/// Signals a thread at a deadline. Where RLIMIT_SIGPENDING allows no timer, it does nothing.
class LeaseGate::ThreadTimer {
 public:
  ThreadTimer(pid_t thread_id, TimePoint deadline) {
    sigevent event{};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = get_expiry_signal();
    event._sigev_un._tid = thread_id;  // Older glibc versions have no public name for it.
    exists_ = ::timer_create(CLOCK_BOOTTIME, &event, &timer_) == 0;
    const Duration time = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {time / 1s, (time % 1s).count()}};
    if (exists_) ::timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
  }
  ThreadTimer(const ThreadTimer&) = delete;
  ThreadTimer& operator=(const ThreadTimer&) = delete;
  ~ThreadTimer() {
    if (exists_) ::timer_delete(timer_);
  }

 private:
  timer_t timer_{};
  bool exists_ = false;
};

struct LeaseGate::RunningCall {
  pid_t thread_id = 0;
  uint64_t term = 0;
  std::unique_ptr<ThreadTimer> timer;
};

// Setting or deleting a timer may discard its pending signal. So the new timers run before the
// check, and the old ones until after it.
uint64_t LeaseGate::extend_deadline(TimePoint deadline) {
  const std::lock_guard lock(mutex_);
  if (deadline <= deadline_) return term_;
  std::vector<std::pair<RunningCall*, std::unique_ptr<ThreadTimer>>> replacements;
  for (RunningCall* const call : running_calls_) {
    if (call->term == term_)
      replacements.emplace_back(call, std::make_unique<ThreadTimer>(call->thread_id, deadline));
  }
  if (has_passed(std::exchange(deadline_, deadline))) return ++term_;
  for (auto& [call, timer] : replacements) call->timer = std::move(timer);
  return term_;
}

std::optional<int> LeaseGate::run_call(uint64_t term, const std::string& path, PathCall call) {
  enable_expiry_signal();
  std::string path_copy = path;
  RunningCall running{.thread_id = ::gettid(), .term = term};
  std::unique_lock lock(mutex_);
  if (term != term_) return std::nullopt;
  const TimePoint deadline = deadline_;
  gated_path = path_copy.data();
  running.timer = std::make_unique<ThreadTimer>(running.thread_id, deadline);
  const auto position = running_calls_.insert(running_calls_.end(), &running);
  lock.unlock();

  // A timer that is set to a past time fires only at the next interrupt.
  std::optional<int> result;
  if (!has_passed(deadline)) result = call(path_copy.c_str());
  const int code = errno;
  gated_path = nullptr;
  if (result && *result < 0 && (code == ENOENT || code == EINTR) && path_copy != path)
    result.reset();

  lock.lock();
  running_calls_.erase(position);
  lock.unlock();
  running.timer.reset();
  errno = code;
  return result;
}

}  // namespace mayfly::staging
