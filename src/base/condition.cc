#include "base/condition.h"

namespace mayfly {

void Condition::Awaiter::enqueue_task(Executor& executor, std::coroutine_handle<> handle) {
  executor_ = &executor;
  handle_ = handle;
  condition_.waiters_.push_back(*this);
  if (deadline_ == kNoDeadline) return;
  timer_ = executor.start_timer(deadline_, [this] {
    unlink();
    handle_.resume();
  });
}

void Condition::Awaiter::wake_task() {
  unlink();
  is_notified_ = true;
  if (timer_) executor_->cancel_timer(*timer_);
  executor_->post([handle = handle_] { handle.resume(); });
}

void Condition::notify_one() {
  if (has_waiters()) waiters_.front().wake_task();
}

void Condition::notify_all() {
  while (has_waiters()) notify_one();
}

Task<> sleep_for(Duration duration) {
  const Executor& executor = co_await CurrentExecutor();
  Condition never_notified;
  co_await never_notified.wait(executor.get_time() + duration);
}

}  // namespace mayfly
