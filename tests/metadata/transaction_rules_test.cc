// Rename and rmdir under chosen interleavings. A rule test also runs without its rule.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/internal_messages.h"
#include "metadata/messages.h"
#include "metadata/rename_queue.h"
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

TEST(TransactionRuleTest, DirectoryMovesFormNoCycle) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile first = cluster.add_directory();
    const TestFile second = cluster.add_directory();
    cluster.filter_requests<LinkEntry>(kPrimary, kHold);
    const auto first_move =
        cluster.client.rename_entry(first.name, cluster.make_name(kOtherShard, second.id));
    cluster.run_briefly();
    const auto second_move =
        cluster.observer.rename_entry(second.name, cluster.make_name(kOtherShard, first.id));
    cluster.run_briefly();
    cluster.release_frames();
    first_move.get();
    return second_move.get_code();
  };
  EXPECT_EQ(scenario(), EINVAL);
  EXPECT_EQ(run_with_bug("directory_renames_not_serialized", scenario), 0);
}

TEST(TransactionRuleTest, LaterDirectoryMovesDoNotOvertakeEarlierOnes) {
  constexpr size_t kMoveCount = 2 * RenameQueue::kEligibleCount;
  const auto count_overtaken_moves = [] {
    TestCluster cluster;
    const FileId parent = cluster.add_directory().id;
    const auto start_moves = [&](size_t count, Holders source_shard) {
      std::vector<Future<Empty>> moves;
      for (size_t index = 0; index < count; ++index) {
        const EntryName source = cluster.add_directory(source_shard).name;
        moves.push_back(
            cluster.client.rename_entry(source, cluster.make_name(kOtherShard, parent)));
      }
      cluster.run_for(200ms);
      return moves;
    };
    cluster.filter_requests<LinkEntry>(kPrimary, kDrop);  // The first move keeps the lock.
    start_moves(1, kMainShard);
    const auto earlier_moves = start_moves(kMoveCount, kOtherShard);
    const auto later_moves = start_moves(kMoveCount / 4, kOtherShard);
    cluster.clear_filters();
    EXPECT_TRUE(cluster.get_simulation().run_until(
        [&] { return std::ranges::any_of(later_moves, &Future<Empty>::is_ready); }, 1min));
    const size_t finished_count = std::ranges::count_if(earlier_moves, &Future<Empty>::is_ready);
    for (const auto& move : earlier_moves) move.get();
    for (const auto& move : later_moves) move.get();
    return kMoveCount - finished_count;
  };
  EXPECT_LE(count_overtaken_moves(), RenameQueue::kEligibleCount);
  EXPECT_GT(run_with_bug("directory_moves_not_queued", count_overtaken_moves), kMoveCount / 2);
}

TEST(TransactionTest, AbandonedDirectoryMovesLeaveTheQueue) {
  RenameQueue queue;
  const TimePoint start_time;
  for (uint64_t index = 0; index < RenameQueue::kEligibleCount; ++index) {
    EXPECT_TRUE(queue.record_attempt({index}, start_time));
  }
  const FileId last_directory{RenameQueue::kEligibleCount};
  EXPECT_FALSE(queue.record_attempt(last_directory, start_time + 1s));
  EXPECT_TRUE(queue.record_attempt(last_directory, start_time + 4s));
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
