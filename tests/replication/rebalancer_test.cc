#include <gtest/gtest.h>

#include "fixture/test_cluster.h"

namespace mayfly {
namespace {

constexpr uint32_t kNodeCount = 8;
constexpr uint32_t kCopiesPerNode = 32;
constexpr uint64_t kFileSize = 4 * kBlockSize;

ClusterOptions make_options(bool rebalances = true) {
  ClusterOptions options{.node_count = kNodeCount,
                         .shard_count = kNodeCount * kCopiesPerNode / 2,
                         .rebalances = rebalances};
  options.budget.store_bytes = 8 * kMiB;
  return options;
}

EntryName make_file_name(uint64_t index) { return {kRootDirectory, std::to_string(index)}; }

/// Returns the number of files that were stored before the first error.
uint64_t store_files(TestCluster& cluster, uint64_t max_count) {
  for (uint64_t index = 0; index < max_count; ++index) {
    const std::string contents = make_contents(kFileSize, index);
    if (cluster.observer.store_file(make_file_name(index), contents).get_code() != 0) return index;
    cluster.run_for(50ms);
  }
  return max_count;
}

void expect_files(TestCluster& cluster, uint64_t file_count) {
  for (uint64_t index = 0; index < file_count; ++index) {
    ASSERT_TRUE(cluster.observer.load_file(make_file_name(index)).get() ==
                make_contents(kFileSize, index));
  }
}

TEST(RebalancerTest, RejoinedNodesGetTheirShareBackWhileEveryShardStaysProtected) {
  TestCluster cluster(make_options());
  ASSERT_EQ(store_files(cluster, 100), 100);
  const View& view = cluster.get_node(kObserver).get_view();
  for (NodeId node{1}; node.value < kNodeCount; ++node.value) {
    if (node.value % 2 == 0) {
      cluster.pause_and_evict(node);
      cluster.rejoin_node(node);
    } else {
      cluster.crash_and_evict(node);
      cluster.restart_node(node);
      cluster.restore_protection();
    }
    EXPECT_FALSE(cluster.get_simulation().run_until(
        [&] { return view.count_shards(ShardState::kProtected) < view.get_shard_count(); }, 30s));
    for (const NodeId member : view.get_members()) {
      EXPECT_EQ(view.count_copies(member), kCopiesPerNode);
    }
  }
  EXPECT_TRUE(cluster.compare_copies());
  expect_files(cluster, 100);
}

TEST(RebalancerTest, NodesFillMoreEvenly) {
  const auto fill_store = [](bool rebalances) {
    TestCluster cluster(make_options(rebalances));
    return store_files(cluster, UINT64_MAX);
  };
  EXPECT_GT(fill_store(true), fill_store(false) * 105 / 100);
}

TEST(RebalancerTest, FullStoreComesToRestAndStillReprotectsANode) {
  TestCluster cluster(make_options());
  const uint64_t file_count = store_files(cluster, UINT64_MAX);
  cluster.run_for(5min);
  const Epoch epoch = cluster.get_latest_view().get_epoch();
  cluster.run_for(1min);
  EXPECT_EQ(cluster.get_latest_view().get_epoch(), epoch);
  cluster.crash_and_evict(kPrimary);
  cluster.restore_protection();
  expect_files(cluster, file_count);
}

}  // namespace
}  // namespace mayfly
