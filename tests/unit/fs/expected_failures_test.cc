// Open bugs, each with a file in journal/bugs. A test here fails once its bug is fixed.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/internal_messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

TEST(ExpectedFailureTest, TwoSeparatedMembersAgreeOnAnUnacknowledgedName) {
  TestCluster cluster({.node_count = 2});
  cluster.add_directory({kObserver, kSpare});
  const EntryName name = cluster.make_name({kObserver, kSpare});
  cluster.filter_replies<Replicate>(kSpare, FrameAction::kDrop);
  const auto create = cluster.observer.make_directory(name);
  cluster.run_briefly();
  cluster.partition_nodes({kSpare});
  ASSERT_EQ(create.get_code(), EIO);
  const int own_code = cluster.observer.look_up(name).get_code();
  const int peer_code = cluster.get_client(kSpare).look_up(name).get_code();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(own_code, peer_code), "peer_code");
}

TEST(ExpectedFailureTest, UnlinkedFileOfASilentlyDeadNodeReturnsItsSpace) {
  TestCluster cluster;
  const TestFile file = cluster.add_file(make_contents(kBlockSize));
  cluster.client.open_file(file.id, kWritable).get();
  cluster.observer.unlink_file(file.name).get();
  cluster.crash_node(kClient);
  cluster.run_for(2min);
  const StoreUsage usage = cluster.get_node(kPrimary).get_store().get_usage();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(usage.primary_data_bytes, 0), "primary_data_bytes");
}

TEST(ExpectedFailureTest, VisibleRenameIsNotRevertedByTwoCrashes) {
  TestCluster cluster;
  const TestFile file = cluster.add_file("data", kOtherShard);
  const EntryName target = cluster.make_name();
  cluster.filter_replies<LinkEntry>(kPrimary, FrameAction::kDrop);
  const auto rename = cluster.client.rename_entry(file.name, target);
  cluster.run_briefly();
  ASSERT_EQ(cluster.observer.look_up(target).get().id, file.id);
  for (const NodeId node : {kPrimary, kBackup}) cluster.crash_node(node);
  for (const NodeId node : {kPrimary, kBackup}) cluster.restart_node(node);
  ASSERT_EQ(rename.get_code(), EIO);
  const int source_code = cluster.observer.look_up(file.name).get_code();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(source_code, 0), "source_code");
}

}  // namespace
}  // namespace mayfly
