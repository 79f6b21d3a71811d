#include "base/credit_pool.h"

#include <algorithm>

#include "base/condition.h"

namespace mayfly {

void Credit::Releaser::operator()(CreditPool* pool) const { pool->release(amount); }

std::optional<Credit> CreditPool::try_acquire(uint64_t amount) {
  const std::lock_guard lock(mutex_);
  return try_acquire_locked(amount);
}

std::optional<Credit> CreditPool::try_acquire_locked(uint64_t amount) {
  if (!waiters_.empty() || amount > available_) return std::nullopt;
  available_ -= amount;
  return Credit(this, amount);
}

std::optional<Credit> CreditPool::acquire_or_enqueue(uint64_t amount, GrantCallback on_grant) {
  if (amount == 0) return Credit();
  amount = std::min(amount, capacity_);
  const std::lock_guard lock(mutex_);
  if (std::optional<Credit> credit = try_acquire_locked(amount)) return credit;
  waiters_.push_back({amount, std::move(on_grant)});
  return std::nullopt;
}

Task<Credit> CreditPool::acquire(uint64_t amount) {
  Executor* executor = &co_await CurrentExecutor();
  struct {
    std::optional<Credit> credit;
    Condition granted;
  } state;
  state.credit = acquire_or_enqueue(amount, [executor, &state](Credit credit) {
    executor->post([&state, credit = std::move(credit)]() mutable {
      state.credit = std::move(credit);
      state.granted.notify_one();
    });
  });
  if (!state.credit) co_await state.granted.wait();
  co_return std::move(*state.credit);
}

bool CreditPool::has_waiters() const {
  const std::lock_guard lock(mutex_);
  return !waiters_.empty();
}

void CreditPool::release(uint64_t amount) {
  std::unique_lock lock(mutex_);
  available_ += amount;
  // A waiter may drop its credit at once. Granting from that call would recurse once per waiter.
  if (std::exchange(is_granting_, true)) return;
  while (!waiters_.empty() && waiters_.front().amount <= available_) {
    {
      Waiter waiter = std::move(waiters_.front());
      waiters_.pop_front();
      available_ -= waiter.amount;
      lock.unlock();
      waiter.on_grant(Credit(this, waiter.amount));
    }
    lock.lock();
  }
  is_granting_ = false;
}

}  // namespace mayfly
