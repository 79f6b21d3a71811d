#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/condition.h"
#include "staging/archive/blocking_runner.h"

namespace mayfly {

/// Starts one thread at once, and the others on demand, as far as the user's process limit then
/// allows. All callers must use one executor.
///
/// Waking a thread and entering the executor each cost more than a short system call. So one thread
/// wakes at a time, and wakes the next only if calls remain; and one thread enters the executor for
/// all calls that complete while it waits.
class ThreadPool final : public BlockingRunner {
 public:
  explicit ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {
    start_thread();
  }
  ~ThreadPool() override { stop(); }

  Task<> run_callback(Callback function) override;

  /// Drops the queued functions and waits for the running ones. They refer to suspended tasks, so
  /// call it before stopping the executor, and from outside the executor.
  void stop();

 private:
  /// Lives in the frame of its suspended caller.
  struct Call {
    Callback function;
    Executor& executor;
    Condition returned;
  };

  struct Thread {
    std::thread handle;
    std::condition_variable woken;
    bool is_idle = false;
  };

  void start_thread();
  void enqueue_call(Call& call);
  void wake_next_thread(std::unique_lock<std::mutex> lock);
  Call* take_call(Thread& thread);
  void complete_call(Call& call);
  void resume_callers();

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::deque<Call*> queued_calls_;
  std::vector<Call*> completed_calls_;
  std::deque<Thread> threads_;
  std::vector<Thread*> idle_threads_;
  bool is_thread_waking_ = false;
  bool is_stopped_ = false;
};

}  // namespace mayfly
