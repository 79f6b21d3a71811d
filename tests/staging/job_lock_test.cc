#include "staging/drain_cluster.h"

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

}  // namespace
}  // namespace mayfly
