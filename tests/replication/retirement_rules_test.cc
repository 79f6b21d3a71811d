// The rules that let a node give up its copies while it keeps its lease.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/internal_messages.h"
#include "metadata/messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

/// Runs until the observer's view has retired `node`.
void retire_node(TestCluster& cluster, NodeId node) {
  Membership& membership = cluster.get_node(node).get_membership();
  cluster.get_node(node).get_executor().post(
      [&] { membership.report_disk_health({DiskState::kFailed}); });
  ASSERT_TRUE(cluster.get_simulation().run_until(
      [&] { return cluster.get_node(kObserver).get_view().is_retired(node); }, 5s));
}

TEST(RetirementRuleTest, RetiredNodeKeepsItsLeaseAndLosesItsCopies) {
  TestCluster cluster;
  const TestFile file = cluster.add_file("data");
  retire_node(cluster, kPrimary);
  cluster.restore_protection();
  EXPECT_EQ(cluster.get_latest_view().count_copies(kPrimary), 0);
  EXPECT_EQ(cluster.get_latest_view().get_eviction_count(), 0);
  cluster.crash_and_evict(kBackup);
  EXPECT_EQ(cluster.get_client(kPrimary).load_file(file.name).get(), "data");
}

TEST(RetirementRuleTest, LastInSyncCopyIsKeptUntilItsShardIsProtected) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data");
    cluster.filter_requests<Backfill>(kPrimary, FrameAction::kDrop);
    cluster.crash_and_evict(kBackup);
    retire_node(cluster, kPrimary);
    cluster.restore_protection();
    EXPECT_EQ(cluster.get_latest_view().count_copies(kPrimary), 0);
    return cluster.client.load_file(file.name).get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_NE(run_with_bug("last_copy_withdrawn", scenario), 0);
}

TEST(RetirementRuleTest, WithdrawnCopySurvivesTheCrashOfItsSuccessor) {
  TestCluster cluster;
  const TestFile file = cluster.add_file("old old");
  cluster.filter_requests<Backfill>(kBackup, FrameAction::kDrop);
  retire_node(cluster, kPrimary);
  cluster.client.store_file(file.name, "new").get();
  cluster.crash_and_evict(kBackup);
  EXPECT_EQ(cluster.observer.load_file(file.name).get(), "new old");
}

TEST(RetirementRuleTest, TwoStorageMembersRemain) {
  TestCluster cluster;
  for (const NodeId node : {kPrimary, kBackup, kClient}) retire_node(cluster, node);
  Membership& membership = cluster.get_node(kSpare).get_membership();
  cluster.get_node(kSpare).get_executor().post(
      [&] { membership.report_disk_health({DiskState::kFailed}); });
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_latest_view().get_storage_member_count(), 2);
}

TEST(RetirementRuleTest, NewPrimaryWaitsUntilItsPredecessorHasTheView) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("", kOtherShard);
    const uint64_t offset = cluster.find_chunk_offset(file.id, kMainShard);
    const FileHandle writer = cluster.observer.open_file(file.id, kWritable).get();
    cluster.observer.write_file(writer, offset, "old").get();
    cluster.drop_membership_frames(kPrimary);
    const ShardId shard = cluster.find_shard(kMainShard);
    const Epoch created = cluster.get_latest_view().get_assignment(shard).backup.created;
    Membership& membership = cluster.get_node(kObserver).get_membership();
    cluster.get_node(kObserver).get_executor().post([&] {
      membership.propose_migration_step({MigrationAction::kHandOver, shard, {kSpare, created}});
    });
    cluster.run_for(200ms);
    EXPECT_EQ(cluster.get_latest_view().get_assignment(shard).primary.node, kBackup);
    cluster.observer.write_file(writer, offset, "new").get();
    return cluster.get_node(kPrimary).get_membership().has_lease();
  };
  EXPECT_FALSE(scenario());
  EXPECT_TRUE(run_with_bug("predecessor_not_fenced", scenario));
}

TEST(RetirementRuleTest, DelayedMutationOfThePredecessorHasNoEffect) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("");
    const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
    cluster.client.store_file(file.name, "old", offset).get();
    cluster.filter_requests<TrimData>(kPrimary, FrameAction::kHold);
    const auto truncate = cluster.client.set_attributes(file.id, {.size = 0});
    cluster.run_briefly();
    retire_node(cluster, kPrimary);
    cluster.run_for(100ms);
    cluster.observer.store_file(file.name, "new", offset).get();
    cluster.release_frames();
    cluster.run_briefly();
    const std::string contents = cluster.observer.load_file(file.name, offset).get();
    truncate.get();
    return contents;
  };
  EXPECT_EQ(scenario(), "new");
  EXPECT_EQ(run_with_bug("ended_term_accepted", scenario), std::string(3, '\0'));
}

}  // namespace
}  // namespace mayfly
