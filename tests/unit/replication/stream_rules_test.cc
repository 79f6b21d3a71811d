// Each test runs one scenario with and without a rule of the replication stream.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/growth_messages.h"
#include "metadata/protocol/messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

using enum FrameAction;

TEST(StreamRuleTest, PrimaryRepliesAfterBackupHasApplied) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName name = cluster.make_name();
    const FileHandle handle = cluster.client.create_file(name).get();
    cluster.filter_requests<Replicate>(kPrimary, kDrop);
    const auto write = cluster.client.write_file(handle, 0, "data");
    cluster.run_briefly();
    cluster.crash_and_evict(kPrimary);
    write.get();
    return cluster.observer.load_file(name).get();
  };
  EXPECT_EQ(scenario(), "data");
  EXPECT_EQ(run_with_bug("reply_before_backup", scenario), "");
}

TEST(StreamRuleTest, PrimaryExposesNoUncommittedRecord) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName name = cluster.make_name();
    cluster.filter_requests<Replicate>(kPrimary, kDrop);
    std::ignore = cluster.get_client(kPrimary).make_directory(name);
    cluster.run_briefly();
    const auto lookup = cluster.observer.look_up(name);
    cluster.run_briefly();
    cluster.crash_and_evict(kPrimary);
    return lookup.get_code();
  };
  EXPECT_EQ(scenario(), ENOENT);
  EXPECT_EQ(run_with_bug("reply_before_backup", scenario), 0);
}

TEST(StreamRuleTest, BackupAppliesGaplessPrefix) {
  const auto scenario = [] {
    TestCluster cluster;
    const FileHandle handle = cluster.client.create_file(cluster.make_name()).get();
    cluster.client.write_file(handle, 0, "..").get();
    cluster.filter_requests<Replicate>(kPrimary, kDrop);
    const auto first_write = cluster.client.write_file(handle, 0, "a");
    cluster.run_briefly();
    cluster.clear_filters();
    cluster.client.write_file(handle, 1, "b").get();
    first_write.get();
    cluster.crash_and_evict(kPrimary);
    return cluster.client.read_file(handle).get();
  };
  EXPECT_EQ(scenario(), "ab");
  EXPECT_EQ(run_with_bug("backup_accepts_gaps", scenario), ".b");
}

/// `writer` is evicted, and writes after another node has. Returns the file's contents.
std::string write_after_eviction(NodeId writer) {
  TestCluster cluster;
  const TestClient evicted = cluster.get_client(writer);
  const EntryName name = cluster.make_name();
  const FileHandle handle = evicted.create_file(name).get();
  const uint64_t offset = cluster.find_chunk_offset(evicted.look_up(name).get().id, kMainShard);
  evicted.write_file(handle, offset, "first").get();
  cluster.evict_without_notice(writer);
  cluster.observer.store_file(name, "valid", offset).get();
  std::ignore = evicted.write_file(handle, offset, "stale");
  cluster.run_briefly();
  return cluster.observer.load_file(name, offset).get();
}

TEST(StreamRuleTest, BackupRejectsDeposedPrimary) {
  const auto scenario = [] { return write_after_eviction(kPrimary); };
  EXPECT_EQ(scenario(), "valid");
  EXPECT_EQ(run_with_bug("backup_accepts_deposed_primary", scenario), "stale");
}

TEST(StreamRuleTest, PrimaryRejectsEndedLeaseId) {
  const auto scenario = [] { return write_after_eviction(kClient); };
  EXPECT_EQ(scenario(), "valid");
  EXPECT_EQ(run_with_bug("ended_lease_accepted", scenario), "stale");
}

TEST(StreamRuleTest, PrimaryAnswersNothingWithoutLease) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName name = cluster.make_name();
    cluster.evict_without_notice(kPrimary);
    cluster.observer.make_directory(name).get();
    return cluster.get_client(kPrimary).look_up(name).get_code();
  };
  EXPECT_EQ(scenario(), EIO);
  EXPECT_EQ(run_with_bug("primary_skips_lease_check", scenario), ENOENT);
}

TEST(StreamRuleTest, SpaceIsSecuredOnBothNodes) {
  for (const NodeId full_node : {kPrimary, kBackup}) {
    const auto scenario = [&] {
      TestCluster cluster;
      Store& store = cluster.get_node(full_node).get_store();
      store.charge_metadata(static_cast<int64_t>(store.get_usage().capacity.total_bytes));
      return cluster.client.store_file(cluster.make_name(), "data").get_code();
    };
    EXPECT_EQ(scenario(), ENOSPC);
    EXPECT_EQ(run_with_bug("space_not_secured", scenario), 0);
  }
}

/// Lets the primary execute `operation`, and crashes it before the reply to `Request` arrives.
template <typename Request, typename T>
Future<T> fail_over_before_reply(TestCluster& cluster, Future<T> operation) {
  cluster.filter_replies<Request>(kPrimary, kDrop);
  cluster.run_briefly();
  EXPECT_FALSE(operation.is_ready());
  cluster.crash_and_evict(kPrimary);
  return operation;
}

TEST(RetryRuleTest, ExclusiveCreateHappensOnce) {
  const auto scenario = [] {
    TestCluster cluster;
    const auto create = cluster.client.create_file(cluster.make_name(), kCreateExclusive);
    return fail_over_before_reply<CreateEntry>(cluster, create).get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("retry_executes_again", scenario), EEXIST);
}

TEST(RetryRuleTest, UnlinkHappensOnce) {
  const auto scenario = [] {
    TestCluster cluster;
    const auto unlink = cluster.client.unlink_file(cluster.add_file().name);
    return fail_over_before_reply<RemoveEntry>(cluster, unlink).get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("retry_executes_again", scenario), ENOENT);
}

TEST(RetryRuleTest, RenameHappensOnce) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName source = cluster.add_file().name;
    const auto rename = cluster.client.rename_entry(source, cluster.make_name(kOtherShard));
    return fail_over_before_reply<RenameEntry>(cluster, rename).get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("retry_executes_again", scenario), ENOENT);
}

TEST(RetryRuleTest, AppendHappensOnce) {
  const auto scenario = [] {
    TestCluster cluster;
    const FileHandle handle = cluster.client.create_file(cluster.make_name()).get();
    const auto append = cluster.client.append_file(handle, "data");
    const int code = fail_over_before_reply<ReserveAppend>(cluster, append).get_code();
    EXPECT_EQ(cluster.client.read_file(handle).get(), code == 0 ? "data" : "");
    return code;
  };
  EXPECT_EQ(scenario(), 0);
  // The second execution waits for the append that has received the range of the first.
  EXPECT_EQ(run_with_bug("retry_executes_again", scenario), EIO);
}

/// Delivers the first attempt of a create after its retry has failed with EEXIST and the name has
/// been removed. Returns the result of a lookup.
int deliver_duplicate_create(bool begins_new_term) {
  TestCluster cluster;
  const EntryName name = cluster.add_file().name;
  cluster.filter_requests<CreateEntry>(kClient, kHold);
  const auto create = cluster.client.make_directory(name);
  cluster.run_briefly();
  cluster.clear_filters();
  EXPECT_EQ(create.get_code(), EEXIST);
  cluster.observer.unlink_file(name).get();
  if (begins_new_term) {
    cluster.filter_requests<Backfill>(kBackup, kDrop);
    cluster.pause_and_evict(kPrimary);
    cluster.crash_and_evict(kBackup);
    cluster.rejoin_node(kPrimary);
  }
  cluster.release_frames();
  cluster.run_briefly();
  return cluster.observer.look_up(name).get_code();
}

TEST(RetryRuleTest, PrimaryRejectsDelayedDuplicate) {
  const auto scenario = [] { return deliver_duplicate_create(false); };
  EXPECT_EQ(scenario(), ENOENT);
  EXPECT_EQ(run_with_bug("delayed_duplicates_accepted", scenario), 0);
}

TEST(RetryRuleTest, PrimaryRejectsAttemptFromEarlierTerm) {
  const auto scenario = [] { return deliver_duplicate_create(true); };
  EXPECT_EQ(scenario(), ENOENT);
  EXPECT_EQ(run_with_bug("earlier_term_accepted", scenario), 0);
}

}  // namespace
}  // namespace mayfly
