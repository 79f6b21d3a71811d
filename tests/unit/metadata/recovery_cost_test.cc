#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

TEST(RecoveryCostTest, EachNodeSendsAndReceivesALinearNumberOfReports) {
  constexpr uint32_t kNodeCount = 96;
  TestCluster cluster({.node_count = kNodeCount, .shard_count = kNodeCount * kShardsPerNode});
  cluster.take_requests();
  cluster.crash_and_evict({kNodeCount - 1});
  cluster.restore_protection();
  std::map<NodeId, size_t> sent_counts;
  std::map<NodeId, size_t> received_counts;
  for (const FrameSummary& request : cluster.take_requests()) {
    if (request.message_type != get_message_type<ReportHolds>()) continue;
    ++sent_counts[request.source];
    ++received_counts[request.destination];
  }
  EXPECT_EQ(sent_counts.size(), kShardsPerNode);
  for (const auto& [node, count] : sent_counts) EXPECT_LT(count, kNodeCount);
  for (const auto& [node, count] : received_counts) EXPECT_LE(count, kShardsPerNode);
}

}  // namespace
}  // namespace mayfly
