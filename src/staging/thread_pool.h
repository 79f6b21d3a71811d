#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "staging/blocking_runner.h"

namespace mayfly {

/// Starts threads on demand, so a daemon that never stages has none. Thread-safe.
class ThreadPool final : public BlockingRunner {
 public:
  explicit ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~ThreadPool() override { stop(); }

  Task<> run_callback(Callback function) override;

  /// Drops the queued functions and waits for the running ones. They refer to suspended tasks, so
  /// call it before stopping the executor, and from outside the executor.
  void stop();

 private:
  void enqueue_function(Callback function);
  void run_thread();

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Callback> queue_;  ///< One element for each suspended caller.
  std::vector<std::thread> threads_;
  size_t idle_thread_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace mayfly
