#include "daemon/killed_child.h"

#include <sys/wait.h>

#include <ctime>

#include "daemon/system.h"

namespace mayfly {
namespace {

constexpr Duration kIdleTimeout = 3s;
constexpr Duration kPollInterval = 1ms;

/// Returns the CPU time of all threads of `pid`, or zero if it cannot be read.
Duration get_cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

bool reap_killed_child(pid_t pid) {
  const auto is_reaped = [pid] { return ::waitpid(pid, nullptr, WNOHANG) != 0; };
  for (Duration cpu_time = get_cpu_time(pid);
       !poll_until(is_reaped, kIdleTimeout, kPollInterval);) {
    // The first interval includes the exit of the threads that are not blocked.
    const Duration earlier_cpu_time = std::exchange(cpu_time, get_cpu_time(pid));
    if (cpu_time == earlier_cpu_time) return false;
  }
  return true;
}

}  // namespace mayfly
