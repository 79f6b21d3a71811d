// The I/O timeout counts only the time during which the node runs.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

/// Returns the error code of a write that is in flight while all nodes are paused.
int write_across_suspension(bool is_write_delivered) {
  TestCluster cluster;
  const FileHandle handle = cluster.client.create_file(cluster.make_name()).get();
  cluster.filter_requests<WriteData>(kClient, FrameAction::kDrop);
  const auto write = cluster.client.write_file(handle, 0, "data");
  cluster.run_briefly();
  const auto nodes = {kObserver, kSpare, kPrimary, kBackup, kClient};
  for (const NodeId node : nodes) cluster.pause_node(node);
  cluster.run_for(2 * cluster.get_options().io_timeout);
  for (const NodeId node : nodes) cluster.resume_node(node);
  if (is_write_delivered) cluster.clear_filters();
  return write.get_code();
}

TEST(SuspensionTest, WriteInFlightSucceedsAfterTheResumption) {
  EXPECT_EQ(write_across_suspension(true), 0);
  EXPECT_EQ(run_with_bug("timeout_counts_pauses", [] { return write_across_suspension(true); }),
            EIO);
}

TEST(SuspensionTest, TimeoutStillEndsAnUnansweredWrite) {
  EXPECT_EQ(write_across_suspension(false), EIO);
}

}  // namespace
}  // namespace mayfly
