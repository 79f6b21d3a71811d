#include <gtest/gtest.h>

#include "cluster/membership/messages.h"
#include "fixture/test_cluster.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

using enum FrameAction;

/// A migration of the main shard's backup to `kSpare`.
struct MigrationScenario {
  explicit MigrationScenario(ClusterOptions options = make_test_options())
      : cluster(std::move(options)) {
    cluster.filter_replies<SealMigration>(kSpare, kHold);
  }

  const View& get_view() const { return cluster.get_latest_view(); }
  NodeId get_backup_node() const { return get_view().get_assignment(shard).backup.node; }

  /// Runs until the target has its backfill. The backup has not proposed the commit yet.
  void begin_migration() {
    SimulatedNode& node = cluster.get_node(kBackup);
    node.get_executor().post([this, &node] {
      node.get_membership().propose_migration_step({MigrationAction::kBegin, shard, {kSpare}});
    });
    wait_for_migration(true);
    cluster.run_briefly();
  }

  void wait_for_migration(bool is_running) {
    EXPECT_TRUE(cluster.get_simulation().run_until(
        [&] { return get_view().find_migration_target(shard).has_value() == is_running; }, 10s));
  }

  std::string read_after_primary_crash() {
    cluster.crash_and_evict(kPrimary);
    return cluster.observer.load_file(file.name).get();
  }

  TestCluster cluster;
  const TestFile file = cluster.add_file("old old");
  const ShardId shard = get_inode_shard(file.id);
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
};

TEST(MigrationTest, TargetGetsTheWritesDuringTheMigration) {
  const auto run_scenario = [] {
    MigrationScenario scenario;
    scenario.begin_migration();
    scenario.cluster.client.write_file(scenario.handle, 0, "new").get();
    scenario.cluster.release_frames();
    scenario.wait_for_migration(false);
    EXPECT_EQ(scenario.get_backup_node(), kSpare);
    return scenario.read_after_primary_crash();
  };
  EXPECT_EQ(run_scenario(), "new old");
  EXPECT_EQ(run_with_bug("migration_skips_forwarding", run_scenario), "old old");
}

/// Applies `action` to the backup's messages to the leader, and delivers all other frames.
void filter_proposals(TestCluster& cluster, FrameAction action) {
  cluster.get_network().set_frame_filter([action](const FrameSummary& frame) {
    const bool is_renewal = frame.message_type == get_message_type<RenewalRequest>();
    return is_renewal && frame.source == kBackup ? action : kDeliver;
  });
}

TEST(MigrationTest, BackupAcknowledgesNothingWithoutTheTargetOnceItHasProposedTheCommit) {
  const auto run_scenario = [] {
    MigrationScenario scenario;
    TestCluster& cluster = scenario.cluster;
    scenario.begin_migration();
    // The full target refuses the write, and the leader does not hear of the abort.
    const auto filler_bytes = static_cast<int64_t>(cluster.get_options().budget.store_bytes);
    cluster.get_node(kSpare).get_store().charge_metadata(filler_bytes);
    cluster.release_frames();
    filter_proposals(cluster, kHold);
    cluster.run_briefly();
    filter_proposals(cluster, kDrop);
    const auto write = cluster.client.write_file(scenario.handle, 0, "new");
    cluster.run_briefly();
    cluster.get_network().release_held_frames();
    scenario.wait_for_migration(false);
    EXPECT_EQ(scenario.get_backup_node(), kSpare);
    filter_proposals(cluster, kDeliver);
    cluster.get_node(kSpare).get_store().charge_metadata(-filler_bytes);
    write.get();
    return scenario.read_after_primary_crash();
  };
  EXPECT_EQ(run_scenario(), "new old");
  EXPECT_EQ(run_with_bug("abort_is_assumed", run_scenario), "old old");
}

TEST(MigrationTest, ReplacedBackupWithAnOldViewServesNoStaleData) {
  const auto run_scenario = [] {
    ClusterOptions options = make_test_options();
    options.locality.reads_backups = true;
    MigrationScenario scenario(options);
    TestCluster& cluster = scenario.cluster;
    const TestFile file = cluster.add_file("", {kBackup, kObserver});
    const uint64_t offset = cluster.find_chunk_offset(file.id, kMainShard);
    const TestClient old_backup = cluster.get_client(kBackup);
    old_backup.store_file(file.name, "old", offset).get();
    scenario.begin_migration();
    cluster.release_frames();
    const TimePoint heal_time = cluster.get_simulation().get_time() + 500ms;
    cluster.get_network().set_frame_filter([&](const FrameSummary& frame) {
      const bool is_lost = frame.message_type == get_message_type<LeaderUpdate>() &&
                           frame.destination == kBackup &&
                           cluster.get_simulation().get_time() < heal_time;
      return is_lost ? kDrop : kDeliver;
    });
    scenario.wait_for_migration(false);
    cluster.run_briefly();
    EXPECT_LT(cluster.get_node(kBackup).get_view().get_epoch(), scenario.get_view().get_epoch());
    old_backup.store_file(file.name, "new", offset).get();
    return old_backup.load_file(file.name, offset).get();
  };
  EXPECT_EQ(run_scenario(), "new");
  EXPECT_EQ(run_with_bug("sender_misses_migration", run_scenario), "old");
}

/// Of three mutations, the backup applies only the first, once it is resent. Its forwarded copy of
/// the second is held, and its proposals are dropped.
FrameFilter make_reordering_filter() {
  return [sent_count = 0, forwarded_count = 0](const FrameSummary& frame) mutable {
    if (frame.message_type == get_message_type<RenewalRequest>() && frame.source == kBackup) {
      return kDrop;
    }
    if (frame.message_type != get_message_type<Replicate>() || frame.is_reply) return kDeliver;
    if (frame.source == kBackup) return ++forwarded_count == 1 ? kHold : kDeliver;
    ++sent_count;
    return sent_count == 1 || sent_count > 4 ? kDrop : kDeliver;
  };
}

TEST(MigrationTest, BackupAcknowledgesNothingThatOnlyTheTargetHasApplied) {
  const auto run_scenario = [] {
    MigrationScenario scenario;
    TestCluster& cluster = scenario.cluster;
    // The first write of a handle is announced, which is a mutation of its own.
    cluster.client.write_file(scenario.handle, 0, "old").get();
    scenario.begin_migration();
    cluster.get_network().set_frame_filter(make_reordering_filter());
    const auto start_write = [&](uint64_t offset, const std::string& data) {
      auto write = cluster.client.write_file(scenario.handle, offset, data);
      cluster.run_for(1ms);
      return write;
    };
    const std::array writes = {start_write(0, "1"), start_write(1, "2"), start_write(2, "3")};
    cluster.run_briefly();
    cluster.get_network().release_held_frames();
    cluster.run_briefly();
    cluster.get_network().set_frame_filter(nullptr);
    cluster.crash_and_evict(kPrimary);
    for (const auto& write : writes) write.get();
    return cluster.observer.load_file(scenario.file.name).get();
  };
  EXPECT_EQ(run_scenario(), "123 old");
  EXPECT_EQ(run_with_bug("target_alone_acknowledges", run_scenario), "1l3 old");
}

TEST(MigrationTest, CrashOfAnyOfTheThreeNodesLosesNothing) {
  for (const NodeId victim : {kPrimary, kBackup, kSpare}) {
    MigrationScenario scenario;
    TestCluster& cluster = scenario.cluster;
    scenario.begin_migration();
    cluster.client.write_file(scenario.handle, 0, "new").get();
    cluster.crash_and_evict(victim);
    EXPECT_EQ(scenario.get_view().count_shards(ShardState::kWaiting), 0);
    EXPECT_EQ(cluster.observer.load_file(scenario.file.name).get(), "new old");
    cluster.restore_protection();
    EXPECT_TRUE(cluster.compare_copies());
  }
}

TEST(MigrationTest, UnreachableTargetAbortsTheMigrationAndIsFreed) {
  MigrationScenario scenario;
  TestCluster& cluster = scenario.cluster;
  scenario.begin_migration();
  const CopyId target = *scenario.get_view().find_migration_target(scenario.shard);
  cluster.filter_requests<Replicate>(kBackup, kDrop);
  cluster.client.write_file(scenario.handle, 0, "new").get();
  cluster.release_frames();
  scenario.wait_for_migration(false);
  cluster.run_briefly();
  EXPECT_EQ(scenario.get_backup_node(), kBackup);
  EXPECT_EQ(cluster.get_node(kSpare).get_stack().find_copy(scenario.shard, target), nullptr);
}

TEST(MigrationTest, CopyComparisonSucceedsIfTheCommitDestroysTheBackupDuringADiskRead) {
  for (const NodeId slow_node : {kBackup, kPrimary}) {
    ClusterOptions options = make_test_options();
    options.budget.store_bytes = 2 * kMiB;
    options.disk_bytes = 40 * kMiB;
    MigrationScenario scenario(options);
    TestCluster& cluster = scenario.cluster;
    const auto find_store = [&](NodeId node) {
      return cluster.get_node(node).get_stack().find_copy(scenario.shard, {node, Epoch{1}});
    };
    // The data exceeds `store_bytes`, so the comparison reads from the disks.
    const std::vector<std::byte> data(4 * kMiB, std::byte{1});
    for (const NodeId node : {kPrimary, kBackup}) {
      find_store(node)->write_blocks(scenario.file.id, make_blocks(kMiB, data));
    }
    cluster.run_briefly();
    scenario.begin_migration();
    ASSERT_TRUE(cluster.get_simulation().run_until(
        [&] { return cluster.get_network().get_held_frame_count() > 0; }, 10s));
    cluster.get_node(slow_node).get_disk().set_faults({.min_latency = 100ms, .max_latency = 100ms});
    cluster.release_frames();
    ASSERT_EQ(scenario.get_backup_node(), kBackup);
    const Status status = cluster.compare_copies();
    EXPECT_TRUE(status) << status.get_error().to_string();
    EXPECT_EQ(scenario.get_backup_node(), kSpare);
    EXPECT_EQ(find_store(kBackup), nullptr);
  }
}

}  // namespace
}  // namespace mayfly
