// The expiry of retry slots. Each test runs one scenario with and without a rule.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

TEST(RetrySlotsTest, MemoryDoesNotGrowWithPeersTimesShards) {
  constexpr uint32_t kNodeCount = 24;
  const auto scenario = [] {
    ClusterOptions options{.node_count = kNodeCount, .shard_count = kNodeCount * kShardsPerNode};
    options.budget.metadata_cache_bytes = 64 * kKiB;
    TestCluster cluster(options);
    std::map<ShardId, EntryName> names;
    for (size_t index = 0; names.size() < kShardsPerNode; ++index) {
      const EntryName name{kRootDirectory, std::to_string(index)};
      const ShardId shard = get_entry_shard(cluster.get_layout(), name);
      if (cluster.get_latest_view().get_assignment(shard).primary.node == kPrimary) {
        names[shard] = name;
      }
    }
    for (const NodeId node : cluster.get_live_nodes()) {
      for (const auto& [shard, name] : names) {
        cluster.get_client(node).make_directory(name).get();
        cluster.get_client(node).remove_directory(name).get();
      }
    }
    return cluster.get_node(kPrimary).get_store().get_usage().used.metadata_bytes;
  };
  EXPECT_LT(scenario(), 256 * (kNodeCount + 2 * kShardsPerNode));
  EXPECT_GT(run_with_bug("retry_slots_kept", scenario), 80 * kNodeCount * kShardsPerNode);
}

/// With this little memory, a shard expires its slots whenever their number has doubled.
ClusterOptions make_small_options() {
  ClusterOptions options = make_test_options();
  options.budget.metadata_cache_bytes = 64 * kKiB;
  return options;
}

/// Passes the client's watermark to the primary through another shard, and fills the main shard's
/// table with other nodes' slots.
void trigger_expiry(TestCluster& cluster) {
  cluster.client.unlink_file(cluster.add_file("data", {kPrimary, kSpare}).name).get();
  std::vector<Future<Attributes>> creates;
  for (const NodeId node : {kObserver, kSpare, kBackup}) {
    std::generate_n(std::back_inserter(creates), 8,
                    [&] { return cluster.get_client(node).make_directory(cluster.make_name()); });
  }
  for (const auto& create : creates) create.get();
}

TEST(RetrySlotsTest, DelayedDuplicateIsRejectedAfterItsSlotHasExpired) {
  const auto scenario = [] {
    TestCluster cluster(make_small_options());
    const EntryName name = cluster.add_file().name;
    cluster.filter_requests<RemoveEntry>(kClient, FrameAction::kHold);
    const auto unlink = cluster.client.unlink_file(name);
    cluster.run_briefly();
    cluster.clear_filters();
    unlink.get();
    cluster.observer.store_file(name, "new").get();
    trigger_expiry(cluster);
    cluster.release_frames();
    cluster.run_briefly();
    return cluster.observer.look_up(name).get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("finished_request_accepted", scenario), ENOENT);
}

TEST(RetrySlotsTest, ResultOfUnfinishedRequestSurvivesExpiryAndFailover) {
  const auto scenario = [] {
    TestCluster cluster(make_small_options());
    const EntryName name = cluster.add_file().name;
    cluster.filter_replies<RemoveEntry>(kPrimary, FrameAction::kDrop);
    const auto unlink = cluster.client.unlink_file(name);
    cluster.run_briefly();
    cluster.clear_filters();
    trigger_expiry(cluster);
    EXPECT_FALSE(unlink.is_ready());
    cluster.crash_and_evict(kPrimary);
    return unlink.get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("retry_executes_again", scenario), ENOENT);
}

}  // namespace
}  // namespace mayfly
