#include <gmock/gmock.h>

#include "staging/plan_guard.h"
#include "staging/staging_cluster.h"

namespace mayfly {
namespace {

using staging::kPlanTimeout;

/// The plan's owner runs on the host of rank 0.
class PlanTest : public testing::Test, public StagingCluster {
 protected:
  explicit PlanTest(uint32_t node_count = 7) : StagingCluster(node_count) {}

  void SetUp() override {
    ASSERT_TRUE(check_success(stage_in()));
    send_heartbeat({0});
  }

  void send_heartbeat(NodeId node, bool withdraws_plan = false) {
    staging::RenewPlan request{.sequence = ++sequence_, .host_name = "host0"};
    if (!withdraws_plan) {
      request.plan = {{{Direction::kStageOut, "/output", "/data"}},
                      {get_files().get_report_path()}};
    }
    channel_ = *open_channel(node);
    ASSERT_TRUE(check_success(call_session(channel_, request, 2s)));
  }

  void close_channel() { channel_ = nullptr; }

  void expect_plan_runs() {
    ASSERT_TRUE(get_simulation().run_until([&] { return !get_finished_nodes().empty(); }, 5min));
    EXPECT_TRUE(compare_trees(get_output(), get_input()));
    EXPECT_TRUE(compare_report(get_input()));
    get_simulation().run_for(5s);
    EXPECT_THAT(get_finished_nodes(), testing::ElementsAreArray(get_nodes().get_live_nodes()));
  }

  void expect_plan_has_not_run() {
    EXPECT_THAT(get_output(), testing::IsEmpty());
    EXPECT_THAT(get_finished_nodes(), testing::IsEmpty());
  }

  void send_heartbeats(NodeId node) {
    for (int index = 0; index < 4 * kPlanTimeout / 1s; ++index) {
      send_heartbeat(node);
      get_simulation().run_for(1s);
    }
  }

 private:
  uint64_t sequence_ = 0;
  DaemonChannel channel_;
};

class TwoNodePlanTest : public PlanTest {
 protected:
  TwoNodePlanTest() : PlanTest(2) {}
};

TEST_F(PlanTest, RunsWhenOwnersNodeDies) {
  get_nodes().crash_node({0});
  expect_plan_runs();
}

TEST_F(TwoNodePlanTest, RunsOnSoleSurvivor) {
  get_nodes().crash_node({0});
  expect_plan_runs();
}

TEST_F(PlanTest, SurvivesDeathOfNodeThatRunsIt) {
  get_nodes().crash_node({0});
  ASSERT_TRUE(get_simulation().run_until([&] { return !get_output().empty(); }, 5min));
  get_simulation().run_for(200ms);
  ASSERT_THAT(get_finished_nodes(), testing::IsEmpty());
  get_nodes().crash_node({1});
  expect_plan_runs();
}

TEST_F(PlanTest, WaitsForStoppedOwnerUntilItsConnectionCloses) {
  get_simulation().run_for(4 * kPlanTimeout);
  expect_plan_has_not_run();
  close_channel();
  expect_plan_runs();
}

TEST_F(PlanTest, DoesNotRunWhenOnlyOwnersDaemonDies) {
  get_nodes().crash_node({0});
  send_heartbeats({6});
  expect_plan_has_not_run();
}

TEST_F(PlanTest, DoesNotRunOnDaemonThatMissedHeartbeats) {
  get_nodes().partition_nodes({{0}});
  send_heartbeats({1});
  get_nodes().heal_partitions();
  send_heartbeats({1});
  expect_plan_has_not_run();
}

TEST_F(PlanTest, DoesNotRunAfterWholeJobWasSuspended) {
  close_channel();
  for (const NodeId node : get_nodes().get_live_nodes()) get_nodes().pause_node(node);
  get_simulation().run_for(4 * kPlanTimeout);
  for (const NodeId node : get_nodes().get_live_nodes()) get_nodes().resume_node(node);
  get_simulation().run_for(kPlanTimeout / 2);
  expect_plan_has_not_run();
}

TEST_F(PlanTest, DoesNotRunAfterWithdrawal) {
  send_heartbeat({0}, /*withdraws_plan=*/true);
  get_nodes().crash_node({0});
  get_simulation().run_for(4 * kPlanTimeout);
  expect_plan_has_not_run();
}

}  // namespace
}  // namespace mayfly
