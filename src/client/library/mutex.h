#pragma once

// The standard mutexes can throw, which would load the C++ runtime into every application. These
// need a `CallScope`. Their holder may wait for a paused daemon, so a signal without a handler
// takes effect while they are awaited.

#include <pthread.h>

#include <cerrno>
#include <ctime>
#include <mutex>
#include <shared_mutex>

#include "client/library/call_scope.h"

namespace mayfly::client {

class SharedMutex {
 public:
  void lock() { acquire_lock(::pthread_rwlock_timedwrlock); }
  bool try_lock() {
    const timespec past_deadline = {};
    return ::pthread_rwlock_timedwrlock(&lock_, &past_deadline) == 0;
  }
  void unlock() { ::pthread_rwlock_unlock(&lock_); }
  void lock_shared() { acquire_lock(::pthread_rwlock_timedrdlock); }
  void unlock_shared() { ::pthread_rwlock_unlock(&lock_); }

 private:
  void acquire_lock(int (*lock_until)(pthread_rwlock_t*, const timespec*)) {
    while (true) {
      const timespec deadline = {.tv_sec = std::time(nullptr) + 1};
      if (lock_until(&lock_, &deadline) != ETIMEDOUT) return;
      CallScope::deliver_unhandled_signals();
    }
  }

  pthread_rwlock_t lock_ = PTHREAD_RWLOCK_INITIALIZER;
};

using Mutex = SharedMutex;

}  // namespace mayfly::client
