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

TEST(RebalancerTest, RollingRestartKeepsTheCapacity) {
  ClusterOptions options = make_options();
  options.node_count = 4;
  TestCluster cluster(options);
  for (NodeId node{1}; node.value < options.node_count; ++node.value) {
    cluster.crash_and_evict(node);
    cluster.restore_protection();
    cluster.restart_node(node);
    cluster.restore_protection();
  }
  cluster.run_for(20s);
  const uint64_t file_count =
      cluster.observer.call(&FileSystem::get_usage).get().capacity_bytes * 85 / 100 / kFileSize;
  ASSERT_EQ(store_files(cluster, file_count), file_count);
  expect_files(cluster, file_count);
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

TEST(RebalancerTest, MigrationThatADamagedBlockAbortsIsSeldomRepeated) {
  const auto count_views = [] {
    TestCluster cluster({.node_count = 3, .shard_count = 6, .rebalances = true});
    std::array<FileId, 40> files;
    for (uint64_t index = 0; index < files.size(); ++index) {
      files[index] = cluster.observer.store_file(make_file_name(index), "data").get();
    }
    cluster.crash_and_evict(kPrimary);
    cluster.restore_protection();
    for (const FileId file : files) {
      const ShardId shard = get_inode_shard(file);
      const CopyId backup = cluster.get_latest_view().get_assignment(shard).backup;
      BlockList blocks = make_blocks(0, std::as_bytes(std::span(std::string_view("data"))));
      ++blocks.front().checksum;
      cluster.get_node(backup.node)
          .get_stack()
          .find_copy(shard, backup)
          ->write_blocks(file, std::move(blocks));
    }
    cluster.restart_node(kPrimary);
    cluster.run_for(1min);
    const Epoch epoch = cluster.get_latest_view().get_epoch();
    cluster.run_for(1min);
    return cluster.get_latest_view().get_epoch().value - epoch.value;
  };
  // One more attempt for each shard, which begins and is aborted.
  EXPECT_LE(count_views(), 2 * 6);
  EXPECT_GT(run_with_bug("aborted_migration_repeated", count_views), 100);
}

// Small blocks fill only a part of their disk pages, which the estimate of a copy leaves out.
TEST(RebalancerTest, CopyThatFillsEveryNodeComesToRest) {
  const auto count_unstable_stores = [] {
    int count = 0;
    for (uint64_t block_count = 10; block_count < 30; ++block_count) {
      ClusterOptions options{.node_count = 5,
                             .shard_count = 1,
                             .chunk_size = kMiB,
                             .disk_bytes = 256 * kKiB,
                             .rebalances = true};
      options.budget.store_bytes = 266 * kKiB;
      TestCluster cluster(options);
      const FileHandle handle = cluster.observer.create_file(make_file_name(0)).get();
      for (uint64_t index = 0; index < block_count; ++index) {
        cluster.observer.write_file(handle, index * kBlockSize, make_contents(9000)).get_code();
      }
      cluster.run_for(10s);
      const Epoch epoch = cluster.get_latest_view().get_epoch();
      cluster.run_for(10s);
      if (cluster.get_latest_view().get_epoch() > epoch) ++count;
    }
    return count;
  };
  EXPECT_EQ(count_unstable_stores(), 0);
  EXPECT_GT(run_with_bug("migrated_copy_offered_again", count_unstable_stores), 0);
}

}  // namespace
}  // namespace mayfly
