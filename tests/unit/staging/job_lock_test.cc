#include "staging/job/job_lock.h"

#include <gmock/gmock.h>

#include "staging/drain_cluster.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

TEST(JobLockTest, NodeThatIsCutOffFromAnEndedJobDoesNotKeepItAlive) {
  DrainCluster cluster;
  ASSERT_TRUE(cluster.start_job({{Direction::kStageOut, "/output", "/"}}));
  ASSERT_TRUE(cluster.write_file("/result", "contents"));
  cluster.get_simulation().run_for(10s);
  const auto recover = [&] {
    return recover_archive_directory(cluster.get_archive(), "/output",
                                     cluster.make_recovery_options());
  };
  cluster.get_nodes().partition_nodes({{3}});
  cluster.get_simulation().run_for(30s);
  EXPECT_EQ(recover().get_code(), EBUSY);
  for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{2}}) cluster.get_nodes().crash_node(node);
  EXPECT_TRUE(check_success(recover()));
  EXPECT_EQ(cluster.get_output().at("result").contents, "contents");
}

TEST(JobLockTest, RunningJobIsNotRecoveredByAHostWhoseClockIsAhead) {
  DrainCluster cluster;
  ASSERT_TRUE(cluster.start_job({{Direction::kStageOut, "/output", "/"}}));
  ASSERT_TRUE(cluster.write_file("/result", "contents"));
  cluster.get_simulation().run_for(10s);
  RecoveryOptions options = cluster.make_recovery_options();
  options.ignores_locks = true;  // As if the locks were local to each host.
  options.runtime.get_wall_time_ns = [] { return INT64_MAX / 2; };
  EXPECT_EQ(recover_archive_directory(cluster.get_archive(), "/output", options).get_code(), EBUSY);
}

TEST(JobLockTest, JobIsRefusedIfAnotherHasClaimedTheCheckpointSinceItsRecovery) {
  DrainCluster cluster;
  Archive& archive = cluster.get_archive();
  const std::string control_directory = join_path("/state", staging::kCheckpointControlName);
  ASSERT_TRUE(archive.make_directory("/state", std::nullopt));
  ASSERT_TRUE(archive.make_directory(control_directory, std::nullopt));
  const staging::LockOwner other_owner{2};
  ASSERT_TRUE(staging::claim_lock_file(archive, control_directory, other_owner));
  const Status status = cluster.start_job({{.direction = Direction::kStageOut,
                                            .archive_directory = "/state",
                                            .store_path = "/state",
                                            .is_checkpoint = true}});
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().to_string(), testing::HasSubstr("a job that is running"));
  EXPECT_TRUE(staging::claim_lock_file(archive, control_directory, other_owner));
}

}  // namespace
}  // namespace mayfly
