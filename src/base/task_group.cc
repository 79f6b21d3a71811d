#include "base/task_group.h"

namespace mayfly {

void TaskGroup::spawn(Task<Status> task) {
  ++running_count_;
  executor_.spawn(run_member(std::move(task)));
}

Task<> TaskGroup::run_member(Task<Status> task) {
  Status status = co_await Task<Status>(std::move(task));
  if (status_) status_ = std::move(status);
  --running_count_;
  task_finished_.notify_all();
}

Task<> TaskGroup::wait_for_capacity(size_t limit) {
  while (running_count_ >= limit) co_await task_finished_.wait();
}

Task<Status> TaskGroup::join() {
  co_await wait_for_capacity(1);
  co_return status_;
}

Task<Status> run_concurrently(size_t count, size_t concurrency,
                              std::function<Task<Status>(size_t)> function) {
  if (count == 1) co_return co_await function(0);
  TaskGroup group(co_await CurrentExecutor());
  const CallingProcess process = co_await CurrentProcess();
  for (size_t index = 0; index < count; ++index) {
    co_await group.wait_for_capacity(concurrency);
    if (group.has_failed()) break;
    group.spawn(function(index).bind_process(process));
  }
  co_return co_await group.join();
}

}  // namespace mayfly
