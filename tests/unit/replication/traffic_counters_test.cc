#include <gtest/gtest.h>

#include "fixture/test_cluster.h"

namespace mayfly {
namespace {

TEST(TrafficCountersTest, RequestCountsOnlyAtThePrimary) {
  TestCluster cluster;
  EXPECT_EQ(cluster.client.look_up(cluster.make_name()).get_code(), ENOENT);
  for (const NodeId node : cluster.get_latest_view().get_members()) {
    EXPECT_EQ(cluster.get_node(node).get_stack().get_counters().requests_served, node == kPrimary);
  }
}

TEST(TrafficCountersTest, BackfillCountsAtBothEnds) {
  TestCluster cluster;
  cluster.add_file(make_contents(kBlockSize));
  cluster.crash_and_evict(kPrimary);
  cluster.restore_protection();
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  for (const NodeId node : cluster.get_latest_view().get_members()) {
    const TrafficCounters counters = cluster.get_node(node).get_stack().get_counters();
    EXPECT_EQ(counters.reprotection_sent_bytes >= kBlockSize, node == kBackup);
    sent_bytes += counters.reprotection_sent_bytes;
    received_bytes += counters.reprotection_received_bytes;
  }
  EXPECT_EQ(received_bytes, sent_bytes);
}

}  // namespace
}  // namespace mayfly
