#include "base/executor.h"

#include "base/check.h"

namespace mayfly {

struct Executor::RootTask {
  struct promise_type : ValuePromise<void> {
    RootHook hook;

    RootTask get_return_object() {
      return {std::coroutine_handle<promise_type>::from_promise(*this)};
    }
    std::suspend_never final_suspend() noexcept { return {}; }
  };

  std::coroutine_handle<promise_type> handle;
};

Executor::RootTask Executor::run_root(Task<> task) { co_await task; }

void Executor::spawn(Task<> task) {
  MAYFLY_CHECK(is_accessible());
  const auto handle = run_root(std::move(task)).handle;
  handle.promise().executor = this;
  handle.promise().hook.handle = handle;
  tasks_->push_back(handle.promise().hook);
  handle.resume();
}

Duration Executor::get_random_duration(Duration minimum, Duration maximum) {
  const auto range = static_cast<uint64_t>((maximum - minimum).count()) + 1;
  return minimum + Duration(get_random() % range);
}

void Executor::destroy_tasks() {
  while (!tasks_->empty()) tasks_->back().handle.destroy();
}

}  // namespace mayfly
