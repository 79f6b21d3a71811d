#pragma once

#include <algorithm>
#include <memory>

#include "base/condition.h"

namespace mayfly {

/// Starts `task`, and returns whether it has finished within `timeout`. If not, it keeps running.
/// A pause of the daemon, which also stops `task`, counts as one step.
inline Task<bool> wait_with_timeout(Executor& executor, Task<> task, Duration timeout) {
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
  for (; !state->is_finished && timeout > 0s; timeout -= kStep)
    co_await state->finished.wait(executor.get_time() + std::min(timeout, kStep));
  co_return state->is_finished;
}

}  // namespace mayfly
