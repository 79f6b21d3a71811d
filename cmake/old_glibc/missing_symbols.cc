// The symbols that glibc 2.28 lacks, and that code compiled with newer headers refers to. The
// `stat` family comes from that version's libc_nonshared.a.

#include <dlfcn.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <ctime>

extern "C" {

/// glibc 2.32. With 0, libstdc++ always uses atomic reference counts.
char __libc_single_threaded = 0;  // NOLINT(bugprone-reserved-identifier)

/// glibc 2.30.
pid_t gettid() noexcept { return static_cast<pid_t>(::syscall(SYS_gettid)); }

/// glibc 2.30. Before that version, a timed wait uses CLOCK_REALTIME, as libstdc++ does there.
int pthread_cond_clockwait(pthread_cond_t* cond, pthread_mutex_t* mutex, clockid_t clock_id,
                           const timespec* abstime) {
  static const auto system_function = reinterpret_cast<decltype(&pthread_cond_clockwait)>(
      ::dlsym(RTLD_NEXT, "pthread_cond_clockwait"));
  if (system_function) return system_function(cond, mutex, clock_id, abstime);

  timespec clock_time = {};
  timespec deadline = {};
  if (::clock_gettime(clock_id, &clock_time) != 0) return EINVAL;
  ::clock_gettime(CLOCK_REALTIME, &deadline);
  const auto fraction =
      std::chrono::nanoseconds(deadline.tv_nsec + abstime->tv_nsec - clock_time.tv_nsec);
  const auto carry = std::chrono::floor<std::chrono::seconds>(fraction);
  deadline.tv_sec += abstime->tv_sec - clock_time.tv_sec + carry.count();
  deadline.tv_nsec = (fraction - carry).count();
  return ::pthread_cond_timedwait(cond, mutex, &deadline);
}

}  // extern "C"
