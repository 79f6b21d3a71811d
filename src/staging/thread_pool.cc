#include "staging/thread_pool.h"

#include "base/condition.h"

namespace mayfly {

Task<> ThreadPool::run_callback(Callback function) {
  Executor* executor = &co_await CurrentExecutor();
  Condition returned;
  enqueue_function([executor, &function, &returned] {
    function();
    executor->post([&returned] { returned.notify_one(); });
  });
  co_await returned.wait();
}

void ThreadPool::enqueue_function(Callback function) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  queue_.push_back(std::move(function));
  if (queue_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
    threads_.emplace_back([this] { run_thread(); });
  } else {
    changed_.notify_one();
  }
}

void ThreadPool::run_thread() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    changed_.wait(lock, [this] { return is_stopped_ || !queue_.empty(); });
    --idle_thread_count_;
    if (is_stopped_) return;
    Callback function = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    function();
    lock.lock();
  }
}

void ThreadPool::stop() {
  std::vector<std::thread> threads;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    threads.swap(threads_);
  }
  changed_.notify_all();
  for (std::thread& thread : threads) thread.join();
}

}  // namespace mayfly
