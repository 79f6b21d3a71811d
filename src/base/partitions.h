#pragma once

#include <optional>
#include <type_traits>

#include "base/executor.h"

namespace mayfly {

/// The executors of one node. Either all three are the same object, or `client` and `server` run at
/// the same time. They share no mutable state, so every execution equals one in which a single
/// thread interleaves their callbacks, as the simulator does. See journal/partitions.md.
///
/// A partition reaches another with `Executor::post`, `run_on` or a message to its own node.
/// Besides, `client` may lock `server` for a short call, with `call_locked`.
struct Partitions {
  Executor& client;  ///< The file system, its caches, the front ends and staging.
  Executor& server;  ///< The store, replication and the shards' primaries.
  /// Membership. Its callbacks lock the two others, which may therefore read its state at any time,
  /// and adopt each view at the same moment.
  Executor& control;

  bool are_separate() const { return &client != &server; }
};

/// Returns `function()`, which runs at once, with the state of `partition`.
template <typename Function, typename Value = std::invoke_result_t<Function>>
Value call_locked(Executor& partition, Function function) {
  std::optional<Value> value;
  partition.run_locked([&] { value.emplace(function()); });
  return *std::move(value);
}

/// `co_await SwitchExecutor(target)` continues the calling task on `target`. The task must switch
/// back before it returns to its awaiter.
class [[nodiscard]] SwitchExecutor : public std::suspend_always {
 public:
  explicit SwitchExecutor(Executor& target) : target_(target) {}

  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> handle) {
    if (std::exchange(handle.promise().executor, &target_) == &target_) return false;
    target_.post([handle] { handle.resume(); });
    return true;
  }

 private:
  Executor& target_;
};

/// Calls `start() -> Task<T>` on `partition`, awaits the task there, and returns its result on the
/// caller's executor.
template <typename Start>
std::invoke_result_t<Start> run_on(Executor& partition, Start start) {
  Executor& origin = co_await CurrentExecutor();
  co_await SwitchExecutor(partition);
  if constexpr (std::is_void_v<typename std::invoke_result_t<Start>::Value>) {
    co_await start();
    co_await SwitchExecutor(origin);
  } else {
    auto result = co_await start();
    co_await SwitchExecutor(origin);
    co_return result;
  }
}

}  // namespace mayfly
