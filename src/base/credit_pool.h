#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "base/executor.h"

namespace mayfly {

class CreditPool;

/// An amount taken from a `CreditPool`. Destroying it, on any thread, returns the amount and may
/// run the callbacks of waiters, so the thread must hold no mutex other than the executor's.
class Credit {
 public:
  Credit() = default;

 private:
  friend class CreditPool;

  struct Releaser {
    uint64_t amount;
    void operator()(CreditPool* pool) const;
  };

  Credit(CreditPool* pool, uint64_t amount) : pool_(pool, Releaser{amount}) {}

  std::unique_ptr<CreditPool, Releaser> pool_;
};

/// A counting semaphore that bounds bytes or operations in flight. Waiters are served in order.
/// An amount above the capacity takes the whole pool. Thread-safe; must outlive its credits.
class CreditPool {
 public:
  using GrantCallback = absl::AnyInvocable<void(Credit)>;

  explicit CreditPool(uint64_t capacity) : capacity_(capacity), available_(capacity) {}

  /// Returns the credit if all of `amount` is available now.
  std::optional<Credit> try_acquire(uint64_t amount);

  /// Returns the credit if it is available now. Otherwise returns nothing, and a thread that
  /// later returns credit calls `on_grant`.
  std::optional<Credit> acquire_or_enqueue(uint64_t amount, GrantCallback on_grant);

  /// Suspends the calling task until `amount` is available.
  Task<Credit> acquire(uint64_t amount);

  uint64_t get_capacity() const { return capacity_; }
  uint64_t get_acquired_amount() const { return capacity_ - available_; }
  bool has_waiters() const;

 private:
  friend class Credit;

  struct Waiter {
    uint64_t amount;
    GrantCallback on_grant;
  };

  std::optional<Credit> try_acquire_locked(uint64_t amount);
  void release(uint64_t amount);

  const uint64_t capacity_;
  mutable std::mutex mutex_;
  std::atomic<uint64_t> available_;  ///< Changes only under `mutex_`.
  bool is_granting_ = false;
  std::deque<Waiter> waiters_;
};

}  // namespace mayfly
