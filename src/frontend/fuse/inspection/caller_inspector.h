#pragma once

#include <atomic>

#include "frontend/fuse/mount/private_threads.h"
#include "frontend/fuse/mount/task_timeout.h"

namespace mayfly {

/// Runs the functions of system_call.h, which can wait for the mount. Methods run on the executor.
class CallerInspector {
 public:
  explicit CallerInspector(ThreadedExecutor& executor) : executor_(executor), threads_(executor) {}

  Status start_threads() {
    return threads_.start_threads({}, [] { return 0; });
  }

  /// Returns `query()`, which must own its data.
  template <typename Query, typename Value = std::invoke_result_t<Query>>
  Task<Value> run_query(Query query) {
    const auto value = std::make_shared<Value>();
    co_await store_result(std::move(query), value);
    co_return std::move(*value);
  }

  /// As `run_query`, for a request that a page fault of its process may wait for. Returns `Value()`
  /// after a timeout.
  template <typename Query, typename Value = std::invoke_result_t<Query>>
  Task<Value> try_query(Query query) {
    const auto value = std::make_shared<Value>();
    const auto is_started = std::make_shared<std::atomic<bool>>(false);
    auto marked_query = [query = std::move(query), is_started] {
      *is_started = true;
      return query();
    };
    const auto is_queued = [is_started] { return !*is_started; };
    if (!co_await wait_with_timeout(executor_, store_result(std::move(marked_query), value),
                                    kQueryTimeout, is_queued, kQueueTimeout))
      co_return Value();
    co_return std::move(*value);
  }

 private:
  static constexpr Duration kQueryTimeout = 5s;
  /// All threads may be in queries that wait for the caller's request.
  static constexpr Duration kQueueTimeout = 120s;

  template <typename Query, typename Value>
  Task<> store_result(Query query, std::shared_ptr<Value> value) {
    PrivateThreads::Operation operation = [query = std::move(query), value] {
      *value = query();
      return 0;
    };
    co_await threads_.run_operation(std::move(operation));
  }

  ThreadedExecutor& executor_;
  PrivateThreads threads_;
};

}  // namespace mayfly
