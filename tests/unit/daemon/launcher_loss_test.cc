#include "daemon/launcher_loss.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

using enum PlanProgress;

const Result<NodeReport> silent = Error{ETIMEDOUT};
const Result<NodeReport> exited = Error{ECONNREFUSED};
const Result<NodeReport> without_plan = NodeReport{.has_lease = true};

TEST(PlanProgressTest, IsPendingWhileOneHolderCanServe) {
  const NodeReport with_lease{.has_lease = true, .has_stage_out_plan = true};
  const NodeReport sole_survivor{.is_sole_survivor = true, .has_stage_out_plan = true};
  EXPECT_EQ(get_plan_progress({silent, exited, without_plan, with_lease}), kPending);
  EXPECT_EQ(get_plan_progress({exited, sole_survivor}), kPending);
}

TEST(PlanProgressTest, IsStalledWithoutALeaseOrAnAnswer) {
  EXPECT_EQ(get_plan_progress({exited, NodeReport{.has_stage_out_plan = true}}), kStalled);
  EXPECT_EQ(get_plan_progress({exited, silent}), kStalled);
}

TEST(PlanProgressTest, IsPendingWhileMostHoldersMayLive) {
  const Result<NodeReport> reset = Error{ECONNRESET};
  EXPECT_EQ(get_plan_progress({reset, reset, Error{EPIPE}}), kPending);
  EXPECT_EQ(get_plan_progress({exited, silent, NodeReport{.has_stage_out_plan = true}}), kPending);
  EXPECT_EQ(get_plan_progress({silent, silent, silent}), kPending);
}

TEST(PlanProgressTest, IsAbsentIfTheHoldersHaveNoPlanOrHaveExited) {
  EXPECT_EQ(get_plan_progress({silent, without_plan}), kAbsent);
  EXPECT_EQ(get_plan_progress({exited, exited}), kAbsent);
}

TEST(PlanProgressTest, CountsAPlanWithoutTransfersOnlyForAnyJob) {
  const NodeReport without_transfers{.has_lease = true, .has_job = true};
  EXPECT_EQ(get_plan_progress({without_transfers}, PlanScope::kResults), kAbsent);
  EXPECT_EQ(get_plan_progress({without_transfers}, PlanScope::kAnyJob), kPending);
}

}  // namespace
}  // namespace mayfly
