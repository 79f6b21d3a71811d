#pragma once

#include <mutex>

#include "base/units.h"

namespace mayfly {

/// Half the cost of a wake-up.
inline constexpr Duration kSpinDuration = 20us;

/// Returns whether `predicate` has become true within `duration`.
bool spin_until(auto predicate, Duration duration = kSpinDuration) {
  if (predicate()) return true;
  const auto deadline = std::chrono::steady_clock::now() + duration;
  while (std::chrono::steady_clock::now() < deadline) {
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
    if (predicate()) return true;
  }
  return false;
}

/// A mutex for short critical sections: a waiter spins, and then sleeps.
class SpinningMutex {
 public:
  void lock() {
    if (!spin_until([this] { return mutex_.try_lock(); })) mutex_.lock();
  }

  void unlock() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

/// A `SpinningMutex` whose owner cannot lock it again ahead of a thread that is already waiting.
class FairMutex {
 public:
  void lock() {
    const std::lock_guard next_owner(admission_mutex_);
    mutex_.lock();
  }

  void unlock() { mutex_.unlock(); }

 private:
  SpinningMutex admission_mutex_;
  SpinningMutex mutex_;
};

}  // namespace mayfly
