// A full node rejoins, and becomes the backup of a shard whose fallback copy it still holds.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

constexpr uint64_t kFileBytes = 512 * kKiB;
constexpr Holders kHolders{kPrimary, kSpare};

/// Three nodes. `kObserver` is retired, so `kSpare` is the only eligible backup once it rejoins.
class RejoinScenario {
 public:
  RejoinScenario() {
    Membership& membership = cluster.get_node(kObserver).get_membership();
    cluster.get_node(kObserver).get_executor().post(
        [&] { membership.report_disk_health({DiskState::kFailed}); });
    cluster.run_for(1s);
    cluster.restore_protection();
    cluster.filter_requests<Backfill>(kPrimary, FrameAction::kDrop);
    cluster.pause_and_evict(kSpare);
  }

  void truncate_file() { cluster.observer.set_attributes(file.id, {.size = 4}).get(); }

  uint64_t get_free_bytes() {
    const StoreUsage usage = cluster.get_node(kSpare).get_store().get_usage();
    return usage.capacity.total_bytes - usage.used.total_bytes;
  }

  /// Leaves `kSpare` without free space, and runs until it is a member.
  void rejoin_full_node() {
    Store& store = cluster.get_node(kSpare).get_store();
    store.charge_metadata(static_cast<int64_t>(get_free_bytes()));
    cluster.resume_node(kSpare);
    cluster.run_for(3s);
    EXPECT_TRUE(cluster.get_latest_view().is_member(kSpare));
  }

  bool wait_for_protection() {
    cluster.clear_filters();
    return cluster.wait_until_protected(30s);
  }

  static ClusterOptions make_options() {
    ClusterOptions options{.node_count = 3,
                           .shard_count = 6,
                           .chunk_size = kMiB,
                           .locality = {.places_locally = false, .reads_backups = false}};
    options.budget.store_bytes = 2 * kMiB;
    return options;
  }

  TestCluster cluster{make_options()};
  const std::string contents = make_contents(kFileBytes);
  const TestFile file = cluster.add_file(contents, kHolders);
};

TEST(FallbackPrunerTest, DataDeletedDuringTheEvictionDoesNotBlockBackfill) {
  const auto is_protected = [] {
    RejoinScenario scenario;
    scenario.truncate_file();
    scenario.rejoin_full_node();
    return scenario.wait_for_protection();
  };
  EXPECT_TRUE(is_protected());
  EXPECT_FALSE(run_with_bug("fallback_keeps_superseded_data", is_protected));
}

TEST(FallbackPrunerTest, DeletionAfterTheRejoinUnblocksBackfill) {
  const auto is_protected = [] {
    RejoinScenario scenario;
    scenario.rejoin_full_node();
    EXPECT_FALSE(scenario.wait_for_protection());
    scenario.truncate_file();
    return scenario.wait_for_protection();
  };
  EXPECT_TRUE(is_protected());
  EXPECT_FALSE(run_with_bug("fallback_keeps_superseded_data", is_protected));
}

TEST(FallbackPrunerTest, PrunedCopySurvivesTheCrashOfThePrimary) {
  RejoinScenario scenario;
  TestCluster& cluster = scenario.cluster;
  scenario.truncate_file();
  scenario.rejoin_full_node();
  EXPECT_GT(scenario.get_free_bytes(), kFileBytes / 2);
  const ShardId shard = get_inode_shard(scenario.file.id);
  ASSERT_EQ(cluster.get_latest_view().get_assignment(shard).state, ShardState::kSyncing);
  cluster.crash_and_evict(kPrimary);
  EXPECT_EQ(cluster.observer.load_file(scenario.file.name).get(), scenario.contents.substr(0, 4));
}

}  // namespace
}  // namespace mayfly
