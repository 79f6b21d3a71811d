#pragma once

#include <gmock/gmock.h>

#include "support/simulation.h"

namespace mayfly {

/// A test with one simulated executor.
class ExecutorFixture : public testing::Test {
 protected:
  void TearDown() override { executor.stop(); }

  /// Runs `callback` on the executor, then the simulation for one millisecond.
  void run_callback(Callback callback) {
    executor.post(std::move(callback));
    simulation.run_for(1ms);
  }

  void spawn_task(Task<> task) {
    run_callback([&] { executor.spawn(std::move(task)); });
  }

  Simulation simulation;
  SimulatedExecutor executor{simulation};
};

}  // namespace mayfly
