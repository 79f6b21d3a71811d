#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

constexpr uint64_t kStoreBytes = 2 * kMiB;

ClusterOptions make_small_store_options(uint32_t node_count) {
  ClusterOptions options = make_test_options();
  options.node_count = node_count;
  options.shard_count = 20 * node_count;
  options.chunk_size = kBlockSize;
  options.budget.store_bytes = kStoreBytes;
  options.rebalances = true;
  return options;
}

/// Stops at the first error.
void store_files(const TestCluster& cluster, size_t max_file_count) {
  for (size_t index = 0; index < max_file_count; ++index) {
    const EntryName name{kRootDirectory, std::to_string(index)};
    if (cluster.observer.store_file(name, make_contents(5 * kBlockSize)).get_code() != 0) return;
  }
}

TEST(ReprotectionSpaceTest, CrashKeepsTheLimitOfNodesThatAreLargerThanOnePeer) {
  ClusterOptions options = make_small_store_options(4);
  for (const uint32_t rank : {0, 2, 3}) options.extra_store_bytes[{rank}] = 3 * kStoreBytes;
  TestCluster cluster(options);
  store_files(cluster, 8);
  const auto get_capacity = [&] {
    return cluster.observer.call(&FileSystem::get_usage).get().capacity_bytes;
  };
  const uint64_t old_capacity = get_capacity();
  cluster.crash_and_evict(kBackup);
  EXPECT_GT(get_capacity(), old_capacity / 2);
}

TEST(ReprotectionSpaceTest, CapacityOfADeadNodeAdmitsNoData) {
  const auto scenario = [] {
    ClusterOptions options = make_small_store_options(4);
    for (const uint32_t rank : {0, 2, 3}) options.extra_store_bytes[{rank}] = 2 * kStoreBytes;
    TestCluster cluster(options);
    store_files(cluster, 8);
    cluster.crash_and_evict(kBackup);
    cluster.restore_protection();
    // Migrations make space on the small node between the rounds.
    for (int round = 0; round < 5; ++round) {
      for (int index = 0; index < 40; ++index) {
        const EntryName name{kRootDirectory, fmt::format("{}-{}", round, index)};
        std::ignore = cluster.observer.store_file(name, make_contents(5 * kBlockSize)).get_code();
      }
      cluster.run_for(15s);
    }
    cluster.crash_and_evict(kPrimary);
    return cluster.wait_until_protected();
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("dead_peer_raises_limit", scenario));
}

TEST(ReprotectionSpaceTest, StoreThatFillsDuringAPauseSurvivesACrash) {
  const auto scenario = [] {
    TestCluster cluster(make_small_store_options(3));
    cluster.pause_and_evict(kPrimary);
    cluster.run_for(5s);
    for (size_t index = 0; index < 1000; ++index) {
      const EntryName name{kRootDirectory, std::to_string(index)};
      std::ignore =
          cluster.observer.store_file(name, make_contents(index * 7919 % 30000)).get_code();
    }
    cluster.rejoin_node(kPrimary);
    cluster.run_for(5s);
    cluster.crash_and_evict(kSpare);
    return cluster.wait_until_protected();
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("last_members_keep_no_reserve", scenario));
}

TEST(ExpectedFailureTest, StoreThatFillsAgainAfterARejoinSurvivesACrash) {
  const auto is_protected_after_crash = [](bool writes_after_rejoin, Duration start_delay = {}) {
    TestCluster cluster(make_small_store_options(3));
    cluster.run_for(start_delay);
    const auto fill_store = [&](int round) {
      for (size_t index = 0; index < 300; ++index) {
        const EntryName name{kRootDirectory, fmt::format("{}-{}", round, index)};
        std::ignore = cluster.observer.store_file(name, make_contents(kBlockSize)).get_code();
      }
    };
    cluster.pause_and_evict(kPrimary);
    cluster.run_for(5s);
    fill_store(0);
    cluster.resume_node(kPrimary);
    // The migrations from one of the full nodes end early, so that it stays above its limit.
    const Store& store = cluster.get_node(kObserver).get_store();
    EXPECT_TRUE(cluster.get_simulation().run_until(
        [&] { return store.get_usage().used.total_bytes < kStoreBytes * 7 / 8; }, 60s));
    cluster.filter_requests<OfferBackup>(kObserver, FrameAction::kDrop);
    cluster.run_for(20s);
    if (writes_after_rejoin) fill_store(1);
    cluster.clear_filters();
    cluster.crash_and_evict(kSpare);
    return cluster.wait_until_protected(60s);
  };
  ASSERT_TRUE(is_protected_after_crash(false));
  // Whether the sum exceeds the limit depends on the order of the migrations.
  bool is_protected = true;
  for (Duration delay{}; is_protected && delay < 10s; delay += 330ms)
    is_protected = is_protected_after_crash(true, delay);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_protected), "is_protected");
}

TEST(ReprotectionSpaceTest, MigrationsMakeSpaceForStalledBackfill) {
  const auto scenario = [] {
    TestCluster cluster(make_small_store_options(5));
    store_files(cluster, SIZE_MAX);
    for (const NodeId node : cluster.get_live_nodes()) {
      cluster.filter_requests<Backfill>(node, FrameAction::kDrop);
    }
    cluster.pause_and_evict(kPrimary);
    cluster.crash_and_evict(kBackup);
    cluster.clear_filters();
    cluster.run_for(5s);
    cluster.resume_node(kPrimary);
    // Re-protection counts as stalled only 10 s after the rejoin.
    EXPECT_FALSE(cluster.get_simulation().run_until(
        [&] { return cluster.get_latest_view().has_migrations(); }, 9s));
    return cluster.wait_until_protected(60s);
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("stalled_reprotection_blocks_migrations", scenario));
}

}  // namespace
}  // namespace mayfly
