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

TEST(DomainLossTest, RejoinedNodeGetsNoBackupOfItsNeighborInAnotherDomain) {
  const auto count_shared_shards = [] {
    TestCluster cluster(make_options(8, 2));
    const View& view = cluster.get_node(kObserver).get_view();
    for (int round = 0; round < 3; ++round) {
      cluster.crash_and_evict({6});
      cluster.restore_protection();
      cluster.restart_node({6});
      cluster.restore_protection();
      cluster.run_for(60s);
    }
    EXPECT_GT(view.count_copies({6}), 24);
    size_t count = 0;
    for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
      const ShardAssignment& assignment = view.get_assignment(shard);
      if (assignment.primary.node == NodeId{5} && assignment.backup.node == NodeId{6}) ++count;
    }
    return count;
  };
  EXPECT_EQ(count_shared_shards(), 0);
  EXPECT_GT(run_with_bug("neighbors_are_paired", count_shared_shards), 0);
}

/// Pauses the last of three domains, and returns whether the store recovers from the crash of
/// another. `kObserver` is in the first.
bool recovers_after_pause_and_crash(uint32_t domain_size, uint32_t crashed_domain,
                                    bool announces_exit) {
  TestCluster cluster(make_options(3, domain_size));
  const uint64_t file_count = fill_store(cluster, 5);
  const auto for_each_node = [&](uint32_t domain, const auto& function) {
    for (uint32_t index = 0; index < domain_size; ++index) {
      function(NodeId{domain * domain_size + index});
    }
  };
  for_each_node(2, [&](NodeId node) { cluster.get_node(node).get_executor().set_paused(true); });
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_latest_view().get_member_count(), 2 * domain_size);
  for_each_node(crashed_domain, [&](NodeId node) { cluster.crash_node(node, announces_exit); });
  cluster.run_for(10s);
  for_each_node(2, [&](NodeId node) { cluster.resume_node(node); });
  if (!cluster.wait_until_protected()) return false;
  const TestClient reader = cluster.get_client({2 * domain_size});
  for (uint64_t index = 0; index < file_count; ++index) {
    EXPECT_TRUE(reader.load_file(make_file_name(index)).get() == make_contents(kFileSize, index));
  }
  return true;
}

TEST(DomainLossTest, PausedDomainCompletesTheQuorumAfterTheCrashOfAnother) {
  for (const uint32_t domain_size : {2, 3, 4}) {
    for (const uint32_t domain : {0, 1}) {
      for (const bool announces_exit : {false, true}) {
        EXPECT_TRUE(recovers_after_pause_and_crash(domain_size, domain, announces_exit))
            << domain_size << " nodes, domain " << domain << ", notice " << announces_exit;
      }
    }
  }
  EXPECT_FALSE(run_with_bug("paused_domain_loses_its_vote",
                            [] { return recovers_after_pause_and_crash(2, 1, true); }));
}

TEST(DomainLossTest, StoreSurvivesTheCrashOfTwoVotersOnceADomainHasDiedSilently) {
  TestCluster cluster(make_options(3, 3));
  const uint64_t file_count = fill_store(cluster, 5);
  for (const std::vector<uint32_t>& ranks : {std::vector{6U, 7U, 8U}, {3, 4}, {1}}) {
    for (const uint32_t rank : ranks) cluster.crash_node({rank}, /*announces_exit=*/false);
    cluster.restore_protection();
  }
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
