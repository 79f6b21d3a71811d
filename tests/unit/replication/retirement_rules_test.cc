// The rules that let a node give up its copies while it keeps its lease.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/internal_messages.h"
#include "metadata/protocol/messages.h"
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

TEST(RetirementRuleTest, MergePrecedesTheBackfillOfOtherShardsInAFullStore) {
  const auto is_readable = [] {
    ClusterOptions options{.node_count = 3,
                           .shard_count = 6,
                           .chunk_size = kMiB,
                           .locality = {.places_locally = false}};
    options.budget.store_bytes = 2 * kMiB;
    // The other two nodes keep a reserve while they are syncing.
    options.extra_store_bytes = {{kObserver, 2 * kMiB}, {kPrimary, 2 * kMiB}};
    TestCluster cluster(options);
    const TestFile file = cluster.add_file("", {kPrimary, kSpare});
    const TestFile other_file = cluster.add_file("", {kObserver, kPrimary});
    const TestFile third_file = cluster.add_file("", {kPrimary, kObserver});
    cluster.filter_requests<Backfill>(kPrimary, FrameAction::kDrop);
    retire_node(cluster, kSpare);
    const std::string contents = make_contents(640 * kKiB);
    for (const TestFile& written : {file, other_file, third_file})
      cluster.observer.store_file(written.name, contents).get();
    // Other data leaves space for two of the three files on the retired node.
    cluster.get_node(kSpare).get_store().charge_metadata(512 * kKiB);
    cluster.filter_requests<ExportChanges>(kSpare, FrameAction::kDrop);
    cluster.crash_and_evict(kPrimary);
    cluster.run_for(1s);
    cluster.clear_filters();
    const auto read = cluster.observer.load_file(file.name);
    return read.get_code() == 0 && read.get() == contents;
  };
  EXPECT_TRUE(is_readable());
  EXPECT_FALSE(run_with_bug("merge_has_no_reserve", is_readable));
}

/// Leaves kPrimary retired, with the only complete copy of the returned file. Its backfill requests
/// are dropped until the caller clears the filters.
TestFile retire_last_holder(TestCluster& cluster) {
  const TestFile file = cluster.add_file("data");
  cluster.filter_requests<Backfill>(kPrimary, FrameAction::kDrop);
  cluster.crash_and_evict(kBackup);
  retire_node(cluster, kPrimary);
  return file;
}

void fill_store(TestCluster& cluster, NodeId node) {
  auto& store = cluster.get_node(node).get_store();
  const StoreUsage usage = store.get_usage();
  store.charge_metadata(static_cast<int64_t>((usage.capacity - usage.used).total_bytes));
}

TEST(RetirementRuleTest, WriteFailsWithEnospcIfNoNodeHasSpaceForTheHandover) {
  const auto get_write_error = [] {
    TestCluster cluster;
    const TestFile file = retire_last_holder(cluster);
    const FileHandle writer = cluster.client.open_file(file.id, kWritable).get();
    for (const NodeId node : {kPrimary, kObserver, kSpare, kClient}) fill_store(cluster, node);
    cluster.clear_filters();
    const auto write = cluster.client.write_file(writer, 4, "more");
    cluster.run_for(15s);
    return write.is_ready() ? write.get_code() : EINPROGRESS;
  };
  EXPECT_EQ(get_write_error(), ENOSPC);
  EXPECT_EQ(run_with_bug("write_awaits_blocked_handover", get_write_error), EINPROGRESS);
}

TEST(RetirementRuleTest, WriteWaitsForASlowHandoverToABackupWithSpace) {
  TestCluster cluster;
  const TestFile file = retire_last_holder(cluster);
  const FileHandle writer = cluster.client.open_file(file.id, kWritable).get();
  fill_store(cluster, kPrimary);
  const auto write = cluster.client.write_file(writer, 4, "more");
  cluster.run_for(30s);
  EXPECT_FALSE(write.is_ready());
  cluster.clear_filters();
  EXPECT_EQ(write.get_code(), 0);
  EXPECT_EQ(cluster.client.load_file(file.name).get(), "datamore");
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

TEST(RetirementRuleTest, EmptyStoreHasSpaceAfterItsLastStorageMembersAreEvicted) {
  TestCluster cluster;
  for (const NodeId node : {kObserver, kSpare, kClient}) retire_node(cluster, node);
  for (const NodeId node : {kPrimary, kBackup}) {
    cluster.restore_protection();
    cluster.crash_and_evict(node);
  }
  ASSERT_EQ(cluster.get_latest_view().get_storage_member_count(), 0);
  const FileHandle handle = cluster.observer.create_file({kRootDirectory, "file"}).get();
  EXPECT_EQ(
      cluster.observer.call(&FileSystem::allocate_range, handle, Allocation{0, kMiB}).get_code(),
      0);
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
