#pragma once

#include <cstddef>
#include <functional>

#include "base/condition.h"
#include "base/result.h"

namespace mayfly {

/// Runs tasks concurrently. Its owner must await `join` before destroying it.
class TaskGroup {
 public:
  explicit TaskGroup(Executor& executor) : executor_(executor) {}

  /// Runs `task` up to its first suspension.
  void spawn(Task<Status> task);

  /// Waits until fewer than `limit` tasks are running.
  Task<> wait_for_capacity(size_t limit);

  /// Waits for all tasks and returns the first error.
  Task<Status> join();

  bool has_failed() const { return !status_; }

 private:
  Task<> run_member(Task<Status> task);

  Executor& executor_;
  size_t running_count_ = 0;
  Status status_;
  Condition task_finished_;
};

/// Awaits `function(index)` for each index below `count`, at most `concurrency` at a time.
/// Starts no further call after an error, and returns the first error. The calls run for the
/// `CallingProcess` of the awaiter.
Task<Status> run_concurrently(size_t count, size_t concurrency,
                              std::function<Task<Status>(size_t)> function);

}  // namespace mayfly
