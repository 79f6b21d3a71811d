#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "staging/job/plan_guard.h"
#include "staging/staging_cluster.h"

namespace mayfly {
namespace {

constexpr Duration kOwnerTimeout = 40s;
constexpr Duration kGracePeriod = 20s;

/// The plan's owner runs on the host of rank 0.
class PlanTest : public testing::Test, public StagingCluster {
 protected:
  explicit PlanTest(uint32_t node_count = 7) : StagingCluster(node_count) {}

  void SetUp() override {
    ASSERT_TRUE(check_success(stage_in()));
    send_heartbeat({0});
  }

  Status renew_plan(NodeId node, bool withdraws_plan = false) {
    staging::RenewPlan request{.sequence = ++sequence_,
                               .host_name = "host0",
                               .ending_policy = {.grace_period_ns = kGracePeriod.count(),
                                                 .owner_timeout_ns = kOwnerTimeout.count(),
                                                 .slurm_job = {"17", "host0"},
                                                 .staged_paths = {"/data"}}};
    if (!withdraws_plan) {
      request.plan = {{{Direction::kStageOut, "/output", "/data"}},
                      {get_files().get_report_path()}};
    }
    channel_ = *open_channel(node);
    return call_session(channel_, request, 2s);
  }

  void send_heartbeat(NodeId node, bool withdraws_plan = false) {
    ASSERT_TRUE(check_success(renew_plan(node, withdraws_plan)));
  }

  /// Appends to /scratch on `node` at intervals of half the owner timeout.
  void run_worker(NodeId node, Duration duration) {
    FileSystem& file_system = get_file_system(node);
    const auto file = run_task(
        file_system.create_file(kRootDirectory, "scratch", 0600, {.is_writable = true}), node);
    ASSERT_TRUE(file);
    for (Duration time{}; time < duration; time += kOwnerTimeout / 2) {
      ASSERT_TRUE(
          run_task(file_system.append_file(file->handle, std::as_bytes(std::span("x"))), node));
      get_simulation().run_for(kOwnerTimeout / 2);
    }
  }

  EndingNotice get_ending_notice() const {
    return get_notices().empty() ? EndingNotice() : std::get<EndingNotice>(get_notices().back());
  }

  void expect_plan_starts_within(Duration timeout) {
    EXPECT_TRUE(get_simulation().run_until([&] { return !get_output().empty(); }, timeout));
    expect_plan_runs();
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
    for (int index = 0; index < 4 * kOwnerTimeout / 1s; ++index) {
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
  get_simulation().run_for(4 * kOwnerTimeout);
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
  get_simulation().run_for(4 * kOwnerTimeout);
  for (const NodeId node : get_nodes().get_live_nodes()) get_nodes().resume_node(node);
  get_simulation().run_for(kOwnerTimeout / 2);
  expect_plan_has_not_run();
}

TEST_F(PlanTest, DoesNotRunAfterWithdrawal) {
  send_heartbeat({0}, /*withdraws_plan=*/true);
  get_nodes().crash_node({0});
  get_simulation().run_for(4 * kOwnerTimeout);
  expect_plan_has_not_run();
}

TEST_F(PlanTest, WaitsForWorkersOfSilentOwnerAndThenCancelsJob) {
  get_nodes().crash_node({0});
  run_worker({6}, 4 * kOwnerTimeout);
  expect_plan_has_not_run();
  expect_plan_runs();
  EXPECT_EQ(get_ending_notice().job_to_end, "17");
  EXPECT_THAT(get_ending_notice().message, testing::EndsWith("discarded: \"/scratch\"\n"));
}

TEST_F(PlanTest, WaitsForConfirmationThatIdleWorkersHaveEnded) {
  set_worker_event(std::nullopt);
  get_nodes().crash_node({0});
  get_simulation().run_for(2 * kOwnerTimeout);
  set_worker_event(JobEvent::kWorkersRunning);
  get_simulation().run_for(2 * kOwnerTimeout);
  expect_plan_has_not_run();
  set_worker_event(JobEvent::kWorkersEnded);
  expect_plan_runs();
}

TEST_F(PlanTest, EndsStoreUnderWorkersIfClientIoIsIgnored) {
  planted_bug = "plan_ignores_client_io";
  get_nodes().crash_node({0});
  run_worker({6}, 4 * kOwnerTimeout);
  planted_bug = {};
  EXPECT_THAT(get_finished_nodes(), testing::Not(testing::IsEmpty()));
}

TEST_F(PlanTest, StaysWithOwnerThatReturnsFromPartition) {
  get_nodes().partition_nodes({{0}});
  run_worker({6}, 2 * kOwnerTimeout);
  get_nodes().heal_partitions();
  send_heartbeats({1});
  expect_plan_has_not_run();
}

TEST_F(PlanTest, RefusesOwnerThatReturnsAfterTakeover) {
  get_nodes().crash_node({0});
  ASSERT_TRUE(get_simulation().run_until([&] { return !get_output().empty(); }, 5min));
  EXPECT_EQ(renew_plan({6}).get_code(), staging::kPlanTakenOver);
  EXPECT_EQ(renew_plan({2}, /*withdraws_plan=*/true).get_code(), staging::kPlanTakenOver);
  expect_plan_runs();
}

TEST_F(PlanTest, RunsAtOnceAfterOwnersExitAndLeavesJobToBatchScript) {
  close_channel();
  report_job_event(JobEvent::kOwnerExited);
  expect_plan_starts_within(5s);
  EXPECT_THAT(get_ending_notice().message, testing::HasSubstr("was killed"));
  EXPECT_EQ(get_ending_notice().job_to_end, "");
}

TEST_F(PlanTest, RunsOnceSchedulerHasRemovedOwnersNode) {
  get_nodes().crash_node({0});
  ASSERT_TRUE(get_simulation().run_until([&] { return !get_notices().empty(); }, 15s));
  EXPECT_EQ(std::get<OwnerNodeQuery>(get_notices().front()).job.owner_node, "host0");
  report_job_event(JobEvent::kOwnerNodeRemoved);
  expect_plan_starts_within(5s);
  EXPECT_EQ(get_ending_notice().job_to_end, "17");
}

TEST_F(PlanTest, LeavesGracePeriodToWorkersIfSignalKillsOwner) {
  close_channel();
  report_job_event(JobEvent::kOwnerExited);
  get_simulation().run_for(1s);
  report_job_event(JobEvent::kTerminationSignal);
  get_simulation().run_for(kGracePeriod - 1s);
  expect_plan_has_not_run();
  expect_plan_starts_within(5s);
}

TEST_F(PlanTest, ForgetsSignalThatJobHasOutlived) {
  report_job_event(JobEvent::kTerminationSignal);
  send_heartbeats({1});
  get_simulation().run_for(kOwnerTimeout / 2);
  expect_plan_has_not_run();
}

}  // namespace
}  // namespace mayfly
