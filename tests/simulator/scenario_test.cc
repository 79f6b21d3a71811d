#include "simulator/scenario.h"

#include <set>

#include <gtest/gtest.h>

namespace mayfly {
namespace {

TEST(ScenarioTest, TwoHundredSeedsCombineEveryFaultWithEveryAction) {
  std::set<std::pair<Fault, Action>> combinations;
  bool has_clock_drift = false;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    Simulation simulation(seed);
    const Scenario scenario = draw_scenario(simulation);
    has_clock_drift |= scenario.cluster.max_drift_ppm > 0;
    if (scenario.fault_count == 0) continue;
    for (const Fault fault : scenario.faults) {
      for (const Action action : scenario.actions) combinations.emplace(fault, action);
    }
  }
  const size_t fault_count = static_cast<size_t>(Fault::kCount) + 1;  // With `kDomainCrash`.
  EXPECT_EQ(combinations.size(), fault_count * static_cast<size_t>(Action::kCount));
  EXPECT_TRUE(has_clock_drift);
}

}  // namespace
}  // namespace mayfly
