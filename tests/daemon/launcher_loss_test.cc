#include "daemon/launcher_loss.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

using enum PlanProgress;

const Result<NodeReport> kSilent = Error{ETIMEDOUT};
const Result<NodeReport> kExited = Error{ECONNREFUSED};
const Result<NodeReport> kWithoutPlan = NodeReport{.has_lease = true};

TEST(PlanProgressTest, IsPendingWhileOneHolderCanServe) {
  const NodeReport with_lease{.has_lease = true, .has_stage_out_plan = true};
  const NodeReport sole_survivor{.is_sole_survivor = true, .has_stage_out_plan = true};
  EXPECT_EQ(get_plan_progress({kSilent, kExited, kWithoutPlan, with_lease}), kPending);
  EXPECT_EQ(get_plan_progress({kExited, sole_survivor}), kPending);
}

TEST(PlanProgressTest, IsStalledWithoutALeaseOrAnAnswer) {
  EXPECT_EQ(get_plan_progress({kExited, NodeReport{.has_stage_out_plan = true}}), kStalled);
  EXPECT_EQ(get_plan_progress({kExited, kSilent}), kStalled);
}

TEST(PlanProgressTest, IsAbsentIfTheHoldersHaveNoPlanOrHaveExited) {
  EXPECT_EQ(get_plan_progress({kSilent, kWithoutPlan}), kAbsent);
  EXPECT_EQ(get_plan_progress({kExited, kExited}), kAbsent);
}

}  // namespace
}  // namespace mayfly
