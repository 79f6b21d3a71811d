#pragma once

// Futexes that work across processes, which `std::atomic::wait` does not.

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>

#include "fs/api/posix_attributes.h"

namespace mayfly::ipc {

/// Sleeps while `word` equals `value`, or less. Returns false after `timeout`.
template <typename T>
bool wait_on_futex(const std::atomic<T>& word, T value, Duration timeout) {
  static_assert(sizeof(word) == sizeof(uint32_t));
  const timespec limit = make_timespec(timeout);
  return ::syscall(SYS_futex, &word, FUTEX_WAIT, static_cast<uint32_t>(value), &limit) == 0 ||
         errno != ETIMEDOUT;
}

template <typename T>
void wake_futex_waiters(const std::atomic<T>& word) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX);
}

/// As `wait_on_futex`, but only a wake-up whose mask has a bit of `mask` ends the sleep.
inline bool wait_on_futex_bits(const std::atomic<uint32_t>& word, uint32_t value, uint32_t mask,
                               Duration timeout) {
  timespec now = {};
  ::syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);  // libfaketime replaces the function.
  const timespec deadline =
      make_timespec(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec) + timeout);
  return ::syscall(SYS_futex, &word, FUTEX_WAIT_BITSET, value, &deadline, nullptr, mask) == 0 ||
         errno != ETIMEDOUT;
}

inline void wake_futex_bits(const std::atomic<uint32_t>& word, uint32_t mask) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE_BITSET, INT_MAX, nullptr, nullptr, mask);
}

}  // namespace mayfly::ipc
