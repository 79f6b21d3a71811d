#pragma once

#include <mutex>

#include "base/units.h"

namespace mayfly {

/// A mutex for short critical sections: a waiter spins for half the cost of a wake-up, then sleeps.
class SpinningMutex {
 public:
  void lock() {
    if (mutex_.try_lock()) return;
    const auto deadline = std::chrono::steady_clock::now() + kSpinDuration;
    while (std::chrono::steady_clock::now() < deadline) {
#ifdef __x86_64__
      __builtin_ia32_pause();
#endif
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }

  void unlock() { mutex_.unlock(); }

 private:
  static constexpr Duration kSpinDuration = 20us;

  std::mutex mutex_;
};

}  // namespace mayfly
