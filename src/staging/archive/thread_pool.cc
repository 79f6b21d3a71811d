#include "staging/archive/thread_pool.h"

namespace mayfly {

Task<> ThreadPool::run_callback(Callback function) {
  Call call{std::move(function), co_await CurrentExecutor()};
  enqueue_call(call);
  co_await call.returned.wait();
}

void ThreadPool::enqueue_call(Call& call) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) return;
  queued_calls_.push_back(&call);
  wake_next_thread(std::move(lock));
}

void ThreadPool::wake_next_thread(std::unique_lock<std::mutex> lock) {
  if (is_thread_waking_ || queued_calls_.empty()) return;
  if (!idle_threads_.empty()) {
    Thread& thread = *idle_threads_.back();
    idle_threads_.pop_back();
    thread.is_idle = false;
    is_thread_waking_ = true;
    lock.unlock();
    thread.woken.notify_one();
  } else if (threads_.size() < max_thread_count_) {
    try {
      start_thread();
    } catch (const std::system_error&) {
      threads_.pop_back();  // The call waits for a running thread.
    }
  }
}

void ThreadPool::start_thread() {
  Thread& thread = threads_.emplace_back();
  thread.handle = std::thread([this, &thread] {
    while (Call* call = take_call(thread)) {
      call->function();
      complete_call(*call);
    }
  });
}

/// Returns null once the pool is stopped.
ThreadPool::Call* ThreadPool::take_call(Thread& thread) {
  std::unique_lock lock(mutex_);
  while (!is_stopped_ && queued_calls_.empty()) {
    thread.is_idle = true;
    idle_threads_.push_back(&thread);
    thread.woken.wait(lock, [&] { return is_stopped_ || !thread.is_idle; });
    is_thread_waking_ = false;
  }
  if (is_stopped_) return nullptr;
  Call* call = queued_calls_.front();
  queued_calls_.pop_front();
  wake_next_thread(std::move(lock));
  return call;
}

void ThreadPool::complete_call(Call& call) {
  Executor& executor = call.executor;
  {
    const std::lock_guard lock(mutex_);
    completed_calls_.push_back(&call);
    if (completed_calls_.size() > 1) return;
  }
  executor.post([this] { resume_callers(); });
}

void ThreadPool::resume_callers() {
  std::unique_lock lock(mutex_);
  const std::vector<Call*> calls = std::exchange(completed_calls_, {});
  lock.unlock();
  for (Call* call : calls) call->returned.notify_one();
}

void ThreadPool::stop() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_stopped_, true)) return;
  }
  for (Thread& thread : threads_) {
    thread.woken.notify_one();
    thread.handle.join();
  }
}

}  // namespace mayfly
