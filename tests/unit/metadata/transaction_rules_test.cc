// Rename and rmdir under chosen interleavings. A rule test also runs without its rule.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/internal_messages.h"
#include "metadata/protocol/messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

using enum FrameAction;

TEST(TransactionRuleTest, RmdirWaitsForCreatesInFlight) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile directory = cluster.add_directory();
    cluster.filter_requests<CreateEntry>(kClient, kHold);
    const auto create = cluster.client.make_directory(cluster.make_name(kOtherShard, directory.id));
    cluster.run_briefly();
    const auto removal = cluster.observer.remove_directory(directory.name);
    cluster.run_briefly();
    cluster.release_frames();
    create.get();
    return removal.get_code();
  };
  EXPECT_EQ(scenario(), ENOTEMPTY);
  EXPECT_EQ(run_with_bug("rmdir_skips_drain", scenario), 0);
}

TEST(TransactionRuleTest, LookupWaitsForPreparedEntry) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName source = cluster.add_file().name;
    const EntryName target = cluster.make_name(kOtherShard);
    cluster.filter_replies<LinkEntry>(kSpare, kHold);
    std::ignore = cluster.client.rename_entry(source, target);
    cluster.run_briefly();
    cluster.observer.look_up(target).get();
    const auto source_lookup = cluster.observer.look_up(source);
    const auto listing = cluster.observer.list_directory(kRootDirectory);
    cluster.run_briefly();
    cluster.release_frames();
    EXPECT_EQ(listing.get(), std::vector{target.name});
    return source_lookup.get_code();
  };
  EXPECT_EQ(scenario(), ENOENT);
  EXPECT_EQ(run_with_bug("lookup_ignores_prepared_entry", scenario), 0);
}

TEST(TransactionRuleTest, RmdirDoesNotCountAnEntryThatHasMovedOut) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile parent = cluster.add_directory();
    const EntryName source = cluster.add_directory(kMainShard, parent.id).name;
    EXPECT_EQ(cluster.client.rename_entry(source, parent.name).get_code(), ENOTEMPTY);
    const EntryName target = cluster.make_name(kOtherShard);
    cluster.run_briefly();
    cluster.filter_replies<LinkEntry>(kSpare, kHold);
    std::ignore = cluster.client.rename_entry(source, target);
    cluster.run_briefly();
    cluster.observer.look_up(target).get();
    const auto removal = cluster.observer.remove_directory(parent.name);
    cluster.run_briefly();
    cluster.release_frames();
    return removal.get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("rmdir_counts_prepared_entries", scenario), ENOTEMPTY);
}

TEST(TransactionRuleTest, LookupIsRepeatedIfItsInodeWasReplaced) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName name = cluster.make_name(kOtherShard);
    cluster.observer.rename_entry(cluster.add_file().name, name).get();
    cluster.filter_requests<GetInode>(kClient, kHold);
    const auto lookup = cluster.client.look_up(name);
    cluster.observer.rename_entry(cluster.add_file().name, name).get();
    cluster.run_briefly();
    cluster.release_frames();
    return lookup.get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("lookup_not_repeated", scenario), ESTALE);
}

TEST(TransactionRuleTest, NewPrimaryFinishesRename) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName source = cluster.add_file().name;
    cluster.filter_replies<LinkEntry>(kSpare, kDrop);
    const auto rename = cluster.client.rename_entry(source, cluster.make_name(kOtherShard), false);
    cluster.run_briefly();
    cluster.crash_and_evict(kPrimary);
    cluster.clear_filters();
    return std::pair{rename.get_code(), cluster.observer.look_up(source).get_code()};
  };
  EXPECT_EQ(scenario(), std::pair(0, ENOENT));
  EXPECT_EQ(run_with_bug("intents_not_resumed", scenario), std::pair(EIO, EIO));
}

TEST(TransactionRuleTest, RenameOfEvictedNodeLinksNothingIntoRemovedDirectory) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName source = cluster.add_file().name;
    const TestFile directory = cluster.add_directory();
    cluster.filter_requests<LinkEntry>(kPrimary, kDrop);
    std::ignore = cluster.client.rename_entry(source, cluster.make_name(kOtherShard, directory.id));
    cluster.run_briefly();
    cluster.crash_and_evict(kClient);
    cluster.observer.remove_directory(directory.name).get();
    cluster.clear_filters();
    return cluster.observer.look_up(source).get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("evicted_requester_linked", scenario), ENOENT);
}

TEST(TransactionRuleTest, RenameNoticesATargetThatIsCreatedDuringItsDecision) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName source = cluster.add_file().name;
    const EntryName target = cluster.make_name(kOtherShard);
    cluster.filter_replies<IsChangeAwaited>(kClient, kHold);
    const auto rename = cluster.client.rename_entry(source, target, /*may_replace=*/false);
    cluster.run_briefly();
    cluster.observer.store_file(target, "new").get();
    cluster.release_frames();
    return rename.get_code();
  };
  EXPECT_EQ(scenario(), EEXIST);
  EXPECT_NE(run_with_bug("rename_misses_new_entry", scenario), EEXIST);
}

TEST(TransactionTest, SoleSurvivorDoesNotAbortDecidedRename) {
  TestCluster cluster({.node_count = 3});
  const EntryName source = cluster.add_file("data", {kPrimary, kObserver}).name;
  const EntryName target = cluster.make_name(kOtherShard);
  cluster.filter_replies<LinkEntry>(kSpare, kDrop);
  const auto rename = cluster.observer.rename_entry(source, target);
  cluster.run_briefly();
  // The new primary of `source` resumes the rename only after its lease has expired.
  cluster.filter_requests<Replicate>(kObserver, kDrop);
  cluster.crash_and_evict(kPrimary);
  cluster.drop_membership_frames(kObserver);
  cluster.run_for(5s);
  cluster.clear_filters();
  cluster.run_for(10s);
  cluster.rejoin_node(kObserver);
  EXPECT_EQ(rename.get_code(), EIO) << "EROFS would state that the rename had no effect";
  EXPECT_EQ(cluster.observer.list_directory(kRootDirectory).get(), std::vector{target.name});
}

// In the next two tests, an operation holds a directory and needs an entry that is prepared by the
// transaction that drains this directory.

TEST(TransactionTest, MoveIntoDirectoryDoesNotDeadlockWithItsReplacement) {
  TestCluster cluster;
  const TestFile source = cluster.add_directory();
  const TestFile target = cluster.add_directory(kOtherShard);
  cluster.filter_requests<RenameEntry>(kClient, kHold);
  const auto move =
      cluster.client.rename_entry(source.name, cluster.make_name(kOtherShard, target.id));
  cluster.run_briefly();
  const auto replacement = cluster.observer.rename_entry(source.name, target.name);
  cluster.run_briefly();
  cluster.release_frames();
  EXPECT_EQ(replacement.get_code(), 0);
  EXPECT_EQ(move.get_code(), ENOENT);
}

TEST(TransactionTest, CreateDoesNotDeadlockWithRenameOntoItsDirectory) {
  TestCluster cluster;
  const TestFile parent = cluster.add_directory();
  const TestFile child = cluster.add_directory(kOtherShard, parent.id);
  cluster.filter_requests<CreateEntry>(kClient, kHold);
  const auto create = cluster.client.make_directory(child.name);
  cluster.run_briefly();
  const auto rename = cluster.observer.rename_entry(child.name, parent.name);
  cluster.run_briefly();
  cluster.release_frames();
  EXPECT_EQ(create.get_code(), EEXIST);
  EXPECT_EQ(rename.get_code(), ENOTEMPTY);
}

}  // namespace
}  // namespace mayfly
