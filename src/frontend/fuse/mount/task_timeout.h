#pragma once

#include <algorithm>
#include <functional>
#include <memory>

#include "base/condition.h"

namespace mayfly {

/// Starts `task`, and returns whether it has finished within `timeout`. If not, it keeps running.
/// A pause of the daemon, which also stops `task`, counts as one step. The first `queue_timeout` in
/// which `is_queued()` does not count.
inline Task<bool> wait_with_timeout(Executor& executor, Task<> task, Duration timeout,
                                    std::function<bool()> is_queued = {},
                                    Duration queue_timeout = 0s) {
  constexpr Duration kStep = 250ms;
  struct State {
    bool is_finished = false;
    Condition finished;
  };
  const auto state = std::make_shared<State>();
  executor.spawn([](Task<> operation, std::shared_ptr<State> shared) -> Task<> {
    co_await operation;
    shared->is_finished = true;
    shared->finished.notify_one();
  }(std::move(task), state));
  while (!state->is_finished && timeout > 0s) {
    co_await state->finished.wait(executor.get_time() + std::min(timeout, kStep));
    (queue_timeout > 0s && is_queued() ? queue_timeout : timeout) -= kStep;
  }
  co_return state->is_finished;
}

}  // namespace mayfly
