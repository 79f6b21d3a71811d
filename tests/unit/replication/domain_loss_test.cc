#include <gmock/gmock.h>

#include "fixture/test_cluster.h"

namespace mayfly {
namespace {

constexpr uint64_t kFileSize = 4 * kBlockSize;

ClusterOptions make_options(uint32_t domain_count, uint32_t domain_size) {
  ClusterOptions options{.node_count = domain_count * domain_size,
                         .shard_count = 16 * domain_count * domain_size,
                         .rebalances = true};
  for (uint32_t rank = 0; rank < options.node_count; ++rank) {
    options.domain_ids.push_back(rank / domain_size);
  }
  options.budget.store_bytes = 8 * kMiB;
  return options;
}

EntryName make_file_name(uint64_t index) { return {kRootDirectory, std::to_string(index)}; }

uint64_t fill_store(TestCluster& cluster, uint64_t percentage) {
  const FileSystemUsage usage = cluster.observer.call(&FileSystem::get_usage).get();
  const uint64_t file_count = usage.capacity_bytes * percentage / 100 / kFileSize;
  for (uint64_t index = 0; index < file_count; ++index) {
    cluster.observer.store_file(make_file_name(index), make_contents(kFileSize, index)).get();
    cluster.run_for(10ms);
  }
  return file_count;
}

void expect_files(TestCluster& cluster, uint64_t file_count) {
  for (uint64_t index = 0; index < file_count; ++index) {
    ASSERT_TRUE(cluster.observer.load_file(make_file_name(index)).get() ==
                make_contents(kFileSize, index));
  }
}

TEST(DomainLossTest, StoreThatIs85PercentFullRestoresTwoCopiesInOtherDomains) {
  TestCluster cluster(make_options(8, 2));
  const uint64_t file_count = fill_store(cluster, 85);
  for (const uint32_t rank : {4, 5}) cluster.crash_node({rank});
  cluster.restore_protection();
  cluster.run_for(60s);
  EXPECT_THAT(cluster.get_latest_view().get_same_domain_shards(), testing::IsEmpty());
  expect_files(cluster, file_count);
}

TEST(DomainLossTest, BackupsLeaveTheirPrimarysDomainOnceOthersHaveRejoined) {
  TestCluster cluster(make_options(3, 3));
  const View& view = cluster.get_node(kObserver).get_view();
  for (NodeId node{3}; node.value < 9; ++node.value) {
    cluster.crash_and_evict(node);
    cluster.restore_protection();
  }
  const uint64_t file_count = fill_store(cluster, 50);
  EXPECT_EQ(view.get_same_domain_shards().size(), view.get_shard_count());
  for (NodeId node{3}; node.value < 9; ++node.value) cluster.restart_node(node);
  cluster.restore_protection();
  cluster.run_for(60s);
  EXPECT_THAT(view.get_same_domain_shards(), testing::IsEmpty());
  EXPECT_EQ(view.get_domains().count_largest_domain(
                cluster.get_node(kObserver).get_membership().get_voters()),
            2);
  expect_files(cluster, file_count);
}

TEST(DomainLossTest, FailedDiskBesideASilentDomainLeavesEveryShardACopy) {
  const auto count_waiting_shards = [] {
    TestCluster cluster(make_options(3, 2));
    cluster.run_for(1s);
    for (const uint32_t rank : {2, 3}) cluster.crash_node({rank}, /*announces_exit=*/false);
    SimulatedNode& node = cluster.get_node({5});
    node.get_executor().post(
        [&node] { node.get_membership().report_disk_health({DiskState::kFailed}); });
    cluster.run_for(3s);
    EXPECT_TRUE(cluster.get_latest_view().is_retired({5}));
    return cluster.get_latest_view().count_shards(ShardState::kWaiting);
  };
  EXPECT_EQ(count_waiting_shards(), 0);
  EXPECT_GT(run_with_bug("retirement_precedes_eviction", count_waiting_shards), 0);
}

TEST(DomainLossTest, ExitNoticesOfALargeDomainArriveAtTheFirstAttempt) {
  ClusterOptions options = make_options(3, 20);
  options.shard_count = options.node_count;
  TestCluster cluster(options);
  cluster.run_for(1s);
  for (NodeId node{20}; node.value < 40; ++node.value)
    cluster.crash_node(node, /*announces_exit=*/true);
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.get_latest_view().get_member_count(), 40);
}

}  // namespace
}  // namespace mayfly
