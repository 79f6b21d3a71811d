#pragma once

#include <optional>

#include "base/executor.h"

namespace mayfly {

/// A condition variable for tasks of one executor. Notified tasks resume later, in waiting order,
/// and must check their predicate again. It may be destroyed once its waiters are notified.
class Condition {
 public:
  class [[nodiscard]] Awaiter : public ListHook {
   public:
    Awaiter(Condition& condition, TimePoint deadline)
        : condition_(condition), deadline_(deadline) {}

    bool await_ready() const noexcept { return false; }
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> handle) {
      enqueue_task(*handle.promise().executor, handle);
    }
    bool await_resume() const noexcept { return is_notified_; }

   private:
    friend class Condition;

    void enqueue_task(Executor& executor, std::coroutine_handle<> handle);
    void wake_task();

    Condition& condition_;
    TimePoint deadline_;
    Executor* executor_ = nullptr;
    std::coroutine_handle<> handle_;
    std::optional<TimerId> timer_;
    bool is_notified_ = false;
  };

  /// Suspends until a notification (yields true) or until `deadline` (yields false).
  Awaiter wait(TimePoint deadline = kNoDeadline) { return {*this, deadline}; }

  void notify_one();
  void notify_all();
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  IntrusiveList<Awaiter> waiters_;
};

Task<> sleep_for(Duration duration);

}  // namespace mayfly
