#include "cluster/membership/messages.h"
#include "file_system_fixture.h"
#include "metadata/protocol/import_messages.h"
#include "metadata/protocol/lock_messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

TEST(SoleSurvivorTest, MeasuredSizeDoesNotShrinkWhenThePeerReturns) {
  TestCluster cluster({.node_count = 2});
  const EntryName name{kRootDirectory, "file"};
  const TestClient writer = cluster.get_client(kSpare);
  const uint64_t offset = cluster.get_layout().chunk_size;
  writer.write_file(writer.create_file(name).get(), offset, "data").get();
  cluster.observer.create_file(name).get();

  cluster.pause_node(kSpare);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.observer.look_up(name).get().size, offset + 4);
  cluster.rejoin_node(kSpare);
  EXPECT_EQ(cluster.observer.look_up(name).get().size, offset + 4);
}

TEST(SoleSurvivorTest, RebuiltSizeCoversAWriteThatCommitsAfterTheSurvival) {
  const auto scenario = [] {
    constexpr NodeId kWriter{2};
    ClusterOptions options = make_test_options();
    options.node_count = 3;
    options.shard_count = 6;
    TestCluster cluster(options);
    const TestFile file = cluster.add_file("data", {kObserver, kWriter});
    const uint64_t offset = cluster.find_chunk_offset(file.id, {kObserver, kSpare});
    const TestClient writer = cluster.get_client(kWriter);
    const FileHandle handle = writer.open_file(file.id, kWritable).get();
    writer.write_file(handle, offset, "1").get();
    cluster.filter_requests<Replicate>(kObserver, FrameAction::kDrop);
    const auto write = writer.write_file(handle, offset + 1, "2");
    cluster.run_briefly();
    cluster.pause_and_evict(kWriter);
    // The rebuild waits for the commit of the second write, until its node loses the lease.
    const auto lookup = cluster.get_client(kSpare).look_up(file.name);
    cluster.run_briefly();
    cluster.pause_node(kSpare);
    cluster.run_for(5s);
    cluster.clear_filters();
    cluster.resume_node(kSpare);
    cluster.run_for(3s);
    return cluster.observer.load_file(file.name, offset).get();
  };
  EXPECT_EQ(scenario(), "12");
  EXPECT_EQ(run_with_bug("primary_reads_as_survivor", scenario), "1");
}

TEST(SoleSurvivorTest, ReadThatWaitsForMemoryUntilThePeerReturnsSeesItsUnpublishedWrite) {
  ClusterOptions options{.node_count = 2};
  options.budget.client_bytes = kBlockSize;
  TestCluster cluster(options);
  const EntryName name{kRootDirectory, "file"};
  const TestClient writer = cluster.get_client(kSpare);
  writer.write_file(writer.create_file(name).get(), options.chunk_size, "data").get();
  const FileHandle handle = cluster.observer.create_file(name).get();

  cluster.pause_node(kSpare);
  cluster.run_for(3s);
  // This write occupies the memory, and its reply has a newer inode without the measured size.
  const auto stalled_write = cluster.observer.write_file(handle, 0, make_contents(kBlockSize));
  const auto read = cluster.observer.read_file(handle, options.chunk_size);
  cluster.run_briefly();
  ASSERT_FALSE(read.is_ready());
  cluster.rejoin_node(kSpare);
  stalled_write.get();
  EXPECT_EQ(read.get(), "data");
}

TEST(SoleSurvivorTest, TruncateThatTheReturningPeerCompletesDoesNotReadAsAHole) {
  const auto read_beside_truncate = [] {
    ClusterOptions options{.node_count = 2, .disk_bytes = 64 * kMiB};
    options.budget.store_bytes = 256 * kKiB;
    options.budget.reply_bytes = kBlockSize;
    TestCluster cluster(options);
    const TestClient& client = cluster.observer;
    const TestFile spilled = cluster.add_file(make_contents(kMiB), {kObserver, kSpare});
    const FileHandle spilled_reader = client.open_file(spilled.id).get();
    const TestFile file = cluster.add_file("data", {kObserver, kSpare});
    const FileHandle reader = client.open_file(file.id).get();
    cluster.filter_requests<Replicate>(kObserver, FrameAction::kDrop);
    const auto truncate = client.set_attributes(file.id, {.size = 0});
    cluster.run_briefly();
    cluster.drop_membership_frames(kSpare);
    cluster.run_for(3s);
    // This read takes the reply memory, so the next one waits between its size and its data.
    SimulatedDisk& disk = cluster.get_node(kObserver).get_disk();
    disk.set_faults({.is_hung = true});
    const auto stalled_read = client.read_file(spilled_reader, 0, kBlockSize);
    cluster.run_briefly();
    const auto read = client.read_file(reader, 0, 4);
    cluster.run_briefly();
    cluster.clear_filters();
    cluster.run_for(1500ms);
    EXPECT_FALSE(read.is_ready());
    EXPECT_TRUE(cluster.get_node(kObserver).get_membership().is_sole_survivor());
    disk.set_faults({});
    return read.get();
  };
  EXPECT_EQ(read_beside_truncate(), "");
  EXPECT_EQ(run_with_bug("survivor_misses_truncate", read_beside_truncate), std::string(4, '\0'));
}

TEST(SoleSurvivorTest, ReaderFlushesUnlocksAndClosesAFileWithUnpublishedWrites) {
  TestCluster cluster({.node_count = 2});
  const TestClient& client = cluster.observer;
  const EntryName name{kRootDirectory, "file"};
  const uint64_t offset = cluster.get_layout().chunk_size;
  const FileHandle writer = client.create_file(name).get();
  const FileHandle reader = client.open_file(client.look_up(name).get().id).get();
  client.set_lock(reader, {.range = {LockType::kShared}}).get();
  client.write_file(writer, offset, "data").get();
  cluster.crash_node(kSpare);
  cluster.run_for(10s);

  const TimePoint start_time = cluster.get_simulation().get_time();
  EXPECT_EQ(client.read_file(reader, offset).get(), "data");
  EXPECT_EQ(client.call(&FileSystem::flush_file, reader).get_code(), 0);
  EXPECT_EQ(client.set_lock(reader, {}).get_code(), 0);
  EXPECT_EQ(client.close_file(reader).get_code(), 0);
  EXPECT_EQ(client.call(&FileSystem::flush_file, writer).get_code(), EROFS);
  EXPECT_LT(cluster.get_simulation().get_time() - start_time, 1s);
}

TEST(SoleSurvivorTest, MutationsInFlightFailOnceTheStoreIsReadOnly) {
  const auto count_pending_mutations = [] {
    TestCluster cluster({.node_count = 2});
    const TestClient& client = cluster.observer;
    const TestFile file = cluster.add_file("data", kOtherShard);
    const FileHandle handle = client.open_file(file.id, kWritable).get();
    cluster.crash_node(kSpare);
    std::vector mutations{client.rename_entry(file.name, {kRootDirectory, "new"})};
    for (uint64_t index = 0; index < 8; ++index) {  // Both nodes are primaries of some.
      mutations.push_back(client.write_file(handle, index * cluster.get_layout().chunk_size, "x"));
      mutations.push_back(client.unlink_file({kRootDirectory, std::to_string(index)}));
    }
    cluster.run_for(10s);
    const auto count = std::ranges::count(mutations, false, &Future<Empty>::is_ready);
    for (const Future<Empty>& mutation : mutations) {
      EXPECT_THAT(mutation.get_code(), testing::AnyOf(EIO, EROFS, ENOENT));
    }
    return count;
  };
  EXPECT_EQ(count_pending_mutations(), 0);
  EXPECT_GT(run_with_bug("mutation_waits_on_last_node", count_pending_mutations), 0);
}

/// Two nodes. The observer has a file open for reading whose primary is the other node.
class SoleSurvivorLockTest : public testing::Test {
 protected:
  static constexpr FileLock kLock{.range = {LockType::kExclusive}};

  struct LockingCluster : TestCluster {
    LockingCluster() : TestCluster({.node_count = 2}) { observer.set_lock(handle, kLock).get(); }

    const FileId file = add_file("data", {kSpare, kObserver}).id;
    const FileHandle handle = observer.open_file(file).get();
  };
};

TEST_F(SoleSurvivorLockTest, LockAfterAnAbandonedMutationGivesErofs) {
  LockingCluster cluster;
  cluster.pause_node(kSpare);
  EXPECT_EQ(cluster.observer.set_attributes(cluster.file, {.mode = 0600}).get_code(), EIO);
  EXPECT_EQ(cluster.observer.set_lock(cluster.handle, kLock).get_code(), EROFS);
}

TEST_F(SoleSurvivorLockTest, DeferredUnlockDoesNotReleaseALaterLock) {
  const auto contend_for_lock = [] {
    LockingCluster cluster;
    cluster.pause_node(kSpare);
    cluster.run_for(10s);
    cluster.observer.set_lock(cluster.handle, {}).get();
    cluster.filter_requests<SetLock>(kObserver, FrameAction::kHold);
    cluster.resume_node(kSpare);
    Membership& membership = cluster.get_node(kObserver).get_membership();
    EXPECT_TRUE(cluster.get_simulation().run_until([&] { return membership.has_lease(); }, 10s));
    cluster.run_briefly();
    cluster.clear_filters();
    const auto lock = cluster.observer.set_lock(cluster.handle, kLock);
    cluster.run_briefly();
    cluster.release_frames();
    lock.get();
    cluster.run_for(5s);
    const TestClient other = cluster.get_client(kSpare);
    return other.set_lock(other.open_file(cluster.file).get(), kLock).get_code();
  };
  EXPECT_EQ(contend_for_lock(), EAGAIN);
  EXPECT_EQ(run_with_bug("lock_overtakes_unlock", contend_for_lock), 0);
}

TEST(SoleSurvivorTest, UnlockOfAWriterFailsIfItCannotPublishTheWrites) {
  TestCluster cluster({.node_count = 2});
  const TestClient& client = cluster.observer;
  const FileHandle handle = client.create_file({kRootDirectory, "file"}).get();
  client.write_file(handle, cluster.get_layout().chunk_size, "data").get();
  cluster.pause_node(kSpare);
  cluster.run_for(10s);
  client.set_lock(handle, {.range = {LockType::kShared}}).get();
  EXPECT_EQ(client.set_lock(handle, {}).get_code(), EIO);
}

TEST(SoleSurvivorTest, OverwriteBetweenTwoSoleSurvivalsChangesTheSyncCount) {
  const auto has_changed_sync_count = [] {
    TestCluster cluster({.node_count = 2});
    const TestClient& client = cluster.observer;
    const FileId file = client.store_file({kRootDirectory, "file"}, "old").get();
    const FileHandle handle = client.open_file(file, kWritable).get();
    const auto collect_as_survivor = [&] {
      cluster.pause_node(kSpare);
      cluster.run_for(10s);
      const Attributes attributes = client.call(&FileSystem::collect_attributes, file).get();
      EXPECT_FALSE(attributes.has_unsynced_writes);
      cluster.rejoin_node(kSpare);
      cluster.run_for(1s);
      return attributes.sync_count;
    };
    const auto overwrite_file = [&](const std::string& contents) {
      client.write_file(handle, 0, contents).get();
    };
    overwrite_file("old");
    const uint32_t first_count = collect_as_survivor();
    overwrite_file("new");
    return collect_as_survivor() != first_count;
  };
  EXPECT_TRUE(has_changed_sync_count());
  EXPECT_FALSE(run_with_bug("survivor_repeats_sync_count", has_changed_sync_count));
}

TEST(SoleSurvivorTest, OwnPauseDoesNotMakeTheStoreReadOnly) {
  TestCluster cluster({.node_count = 2});
  const FileHandle handle = cluster.observer.create_file({kRootDirectory, "file"}).get();
  cluster.pause_node(kSpare);
  const auto write = cluster.observer.write_file(handle, 0, "data");
  cluster.run_for(3s);
  cluster.pause_node(kObserver);
  cluster.run_for(1min);
  cluster.resume_node(kObserver);
  cluster.run_briefly();
  cluster.rejoin_node(kSpare);
  EXPECT_EQ(write.get_code(), 0);
}

TEST(SoleSurvivorTest, ImportedDirectoryThatItsCopyLacksIsNotEmpty) {
  const auto look_up_name = [] {
    TestCluster cluster({.node_count = 2});
    cluster.pause_node(kSpare);
    cluster.run_for(10s);
    return cluster.observer.look_up({make_file_id({1}, kImportedIdBit | 3), "name"}).get_code();
  };
  EXPECT_EQ(look_up_name(), EIO);
  EXPECT_EQ(run_with_bug("missing_inode_has_arrived", look_up_name), ENOENT);
}

TEST(SoleSurvivorTest, IdOfARevertedCreateIsNotReused) {
  const auto is_id_reused = [] {
    TestCluster cluster({.node_count = 3, .shard_count = 6});
    const NodeId third_node{2};
    const TestClient survivor = cluster.get_client(kSpare);
    const EntryName reverted_name = cluster.make_name(kOtherShard);
    const EntryName other_name = cluster.make_name(kOtherShard);
    cluster.pause_and_evict(third_node);
    cluster.run_for(1s);
    cluster.filter_requests<Replicate>(kSpare, FrameAction::kDrop);
    const auto create = survivor.make_directory(reverted_name);
    cluster.run_briefly();
    cluster.pause_node(kObserver);
    cluster.run_for(10s);
    EXPECT_EQ(survivor.look_up(reverted_name).get_code(), ENOENT);
    const std::string_view bug = std::exchange(planted_bug, "survivor_shows_pending_records");
    const FileId reverted_id = survivor.look_up(reverted_name).get().id;
    planted_bug = bug;

    for (const NodeId node : {kObserver, third_node}) cluster.resume_node(node);
    cluster.run_for(10s);
    cluster.pause_and_evict(kSpare);
    return cluster.observer.store_file(other_name, "data").get() == reverted_id;
  };
  EXPECT_FALSE(is_id_reused());
  EXPECT_TRUE(run_with_bug("uncommitted_ids_reused", is_id_reused));
}

TEST(SoleSurvivorTest, ListingDoesNotWaitForACommitThatNeedsTheDeadPeer) {
  TestCluster cluster({.node_count = 2});
  const TestFile directory = cluster.add_directory({kObserver, kSpare});
  // Another shard than the directory's, with the same primary.
  EntryName name{directory.id, "a"};
  while (get_entry_shard(cluster.get_layout(), name) != ShardId{2}) name.name += 'a';
  const FileHandle handle = cluster.observer.create_file(name).get();
  cluster.run_for(2s);
  cluster.crash_node(kSpare);
  const auto write = cluster.observer.write_file(handle, 0, "data");
  cluster.run_briefly();
  const auto listing = cluster.observer.list_directory(directory.id);
  cluster.run_for(8s);
  ASSERT_TRUE(listing.is_ready());
  EXPECT_EQ(listing.get(), std::vector{name.name});
}

TEST(SoleSurvivorTest, ReaderInAStoreOfTwoNodesNeedsNoReplication) {
  const auto load_file = [] {
    TestCluster cluster({.node_count = 2});
    const TestFile file = cluster.add_file("data", {kObserver, kSpare});
    cluster.filter_requests<Replicate>(kObserver, FrameAction::kDrop);
    return cluster.observer.with_process(10).load_file(file.name).get_code();
  };
  EXPECT_EQ(load_file(), 0);
  EXPECT_EQ(run_with_bug("two_nodes_register_readers", load_file), EIO);
}

TEST(SoleSurvivorTest, LookupDoesNotWaitForTheRegistrationOfAReader) {
  const auto look_up_beside_open = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    cluster.filter_requests<Replicate>(kPrimary, FrameAction::kDrop);
    // The primary's own node gets no reader grant.
    const auto open = cluster.get_client(kPrimary).with_process(10).open_file(file.id);
    cluster.run_briefly();
    return cluster.get_client(kSpare).look_up(file.name).get_code();
  };
  EXPECT_EQ(look_up_beside_open(), 0);
  EXPECT_EQ(run_with_bug("lookup_awaits_user_change", look_up_beside_open), EIO);
}

TEST(SoleSurvivorTest, LastOfThreeNodesReadsEveryFileWhileItsPeerDiesSilently) {
  for (const NodeId dead_node : {kObserver, kSpare}) {
    TestCluster cluster({.node_count = 3, .shard_count = 6});
    const auto get_name = [](size_t index) {
      return EntryName{kRootDirectory, std::to_string(index)};
    };
    constexpr size_t kFileCount = 60;
    for (size_t index = 0; index < kFileCount; ++index) {
      cluster.observer.store_file(get_name(index), make_contents(100, index)).get();
    }
    cluster.crash_and_evict({2});
    cluster.restore_protection();
    cluster.crash_node(dead_node);
    const TestClient reader = cluster.get_client({1 - dead_node.value}).with_process(10);
    std::vector<Future<std::string>> loads;
    while (loads.size() < kFileCount) {
      loads.push_back(reader.load_file(get_name(loads.size())));
      cluster.run_for(50ms);
    }
    for (size_t index = 0; index < kFileCount; ++index) {
      EXPECT_EQ(loads[index].get(), make_contents(100, index));
    }
  }
}

TEST(SoleSurvivorTest, SeparatedPrimaryShowsNoChangeThatItsBackupLacks) {
  const auto do_members_agree = [] {
    TestCluster cluster({.node_count = 2, .shard_count = 2});
    constexpr Holders kShard{kObserver, kSpare};
    const TestClient& client = cluster.observer;
    std::vector<TestFile> files;
    while (files.size() < 5) files.push_back(cluster.add_file("data", kShard));
    const FileHandle handle = client.open_file(files[1].id, kWritable).get();
    client.write_file(handle, 0, "data").get();
    cluster.add_directory(kShard);  // Registers the node for changes of the root directory.
    const auto expected_names = client.list_directory(kRootDirectory).get();
    cluster.partition_nodes({kSpare});
    const EntryName new_name = cluster.make_name(kShard);
    const auto create = client.make_directory(new_name);
    const std::array changes{client.write_file(handle, 0, "changed data"),
                             client.unlink_file(files[0].name), client.unlink_file(files[2].name),
                             client.unlink_file(files[4].name)};
    EXPECT_EQ(create.get_code(), EIO);
    for (const Future<Empty>& change : changes) EXPECT_EQ(change.get_code(), EIO);
    return std::ranges::all_of(std::array{kObserver, kSpare}, [&](NodeId node) {
      const TestClient member = cluster.get_client(node);
      return member.look_up(new_name).get_code() == ENOENT &&
             member.list_directory(kRootDirectory).get() == expected_names &&
             std::ranges::all_of(files, [&](const TestFile& file) {
               return member.load_file(file.name).get() == "data";
             });
    });
  };
  EXPECT_TRUE(do_members_agree());
  EXPECT_FALSE(run_with_bug("survivor_shows_pending_records", do_members_agree));
}

TEST(SoleSurvivorTest, ReadThatPredatesTheSurvivalShowsNoZerosForTruncatedData) {
  TestCluster cluster({.node_count = 2});
  const TestFile file = cluster.add_file("data", {kObserver, kSpare});
  cluster.observer.open_file(file.id, kWritable).get();
  const TestClient reader = cluster.get_client(kSpare);
  const FileHandle handle = reader.open_file(file.id).get();
  cluster.filter_requests<ReadData>(kSpare, FrameAction::kDrop);
  const auto read = reader.read_file(handle);
  cluster.run_briefly();
  cluster.observer.set_attributes(file.id, {.size = 2}).get();
  cluster.pause_node(kObserver);
  EXPECT_EQ(read.get(), "da");
}

TEST(SoleSurvivorTest, NodeThatVotesForItsPeersLeaseIsNoSurvivor) {
  const auto is_survivor_beside_writer = [] {
    TestCluster cluster({.node_count = 2});
    cluster.run_for(1s);
    cluster.get_network().set_frame_filter([](const FrameSummary& frame) {
      const bool is_renewal = frame.message_type == get_message_type<RenewalRequest>();
      return is_renewal ? FrameAction::kDrop : FrameAction::kDeliver;
    });
    cluster.run_for(4s);
    EXPECT_TRUE(cluster.get_node(kObserver).get_membership().has_lease());
    const Membership& membership = cluster.get_node(kSpare).get_membership();
    EXPECT_FALSE(membership.has_lease());
    const bool was_survivor = membership.is_sole_survivor();
    cluster.crash_node(kObserver);
    cluster.run_for(3s);
    EXPECT_TRUE(membership.is_sole_survivor());
    return was_survivor;
  };
  EXPECT_FALSE(is_survivor_beside_writer());
  EXPECT_TRUE(run_with_bug("survivor_beside_leased_peer", is_survivor_beside_writer));
}

}  // namespace
}  // namespace mayfly
