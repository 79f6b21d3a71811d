// What remains usable with fewer nodes than the store needs.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/internal_messages.h"

namespace mayfly {
namespace {

TEST(SoleSurvivorTest, LastOfEightNodesReadsEverythingAndRefusesMutations) {
  TestCluster cluster({.node_count = 8, .shard_count = 64});
  const TestClient survivor = cluster.get_client({7});
  const auto get_contents = [](uint32_t index) { return make_contents(index * 100'001UL, index); };
  std::vector<std::string> names;
  for (uint32_t rank = 0; rank < 7; ++rank) {
    cluster.restore_protection();
    names.push_back(std::to_string(rank));
    const TestClient writer = cluster.get_client({rank});
    const FileHandle handle = writer.create_file({kRootDirectory, names.back()}).get();
    writer.write_file(handle, 0, get_contents(rank)).get();
    cluster.crash_node({rank});
  }

  EXPECT_EQ(survivor.list_directory(kRootDirectory).get(), names);
  for (uint32_t index = 0; index < names.size(); ++index) {
    EXPECT_TRUE(survivor.load_file({kRootDirectory, names[index]}).get() == get_contents(index));
  }
  const EntryName existing{kRootDirectory, names.back()};
  const EntryName absent{kRootDirectory, "absent"};
  const FileId file = survivor.look_up(existing).get().id;
  EXPECT_FALSE(survivor.call(&FileSystem::collect_attributes, file).get().has_writer);
  EXPECT_EQ(survivor.look_up(absent).get_code(), ENOENT);
  EXPECT_EQ(survivor.create_file(absent).get_code(), EROFS);
  EXPECT_EQ(survivor.make_directory(absent).get_code(), EROFS);
  EXPECT_EQ(survivor.open_file(file, kWritable).get_code(), EROFS);
  EXPECT_EQ(survivor.create_file(existing).get_code(), EROFS);
  EXPECT_EQ(survivor.set_attributes(file, {.size = 0}).get_code(), EROFS);
  EXPECT_EQ(survivor.rename_entry(existing, absent).get_code(), EROFS);
  EXPECT_EQ(survivor.unlink_file(existing).get_code(), EROFS);
}

TEST(SoleSurvivorTest, StoreIsWritableAndProtectedAgainAfterTheOtherNodeRestarts) {
  TestCluster cluster({.node_count = 2});
  const TestFile file = cluster.add_file("data", kOtherShard);
  std::string contents = "data";
  for (const NodeId node : {kSpare, kObserver}) {
    cluster.crash_node(node, true);
    cluster.run_for(10s);
    const TestClient survivor = cluster.get_client({1 - node.value});
    EXPECT_EQ(survivor.unlink_file(file.name).get_code(), EROFS);
    cluster.restart_node(node);
    cluster.restore_protection();
    survivor.store_file(file.name, "more", contents.size()).get();
    contents += "more";
    EXPECT_EQ(cluster.get_client(node).load_file(file.name).get(), contents);
  }
}

/// The observer is a sole survivor only while the other of two nodes is paused.
class TwoNodePauseTest : public testing::Test {
 protected:
  static constexpr FileLock kLock{.range = {LockType::kExclusive}};

  void pause_peer() {
    cluster.pause_node(kSpare);
    cluster.run_for(5s);
  }

  TestCluster cluster{{.node_count = 2}};
  const TestClient& survivor = cluster.observer;
  const TestClient peer = cluster.get_client(kSpare);
  const TestFile file = cluster.add_file("data", kOtherShard);
};

TEST_F(TwoNodePauseTest, CloseDuringPausePublishesSizeAfterwards) {
  const FileHandle handle = survivor.open_file(file.id, kWritable).get();
  survivor.write_file(handle, kMiB, "tail").get();
  pause_peer();
  EXPECT_EQ(survivor.write_file(handle, 0, "refused").get_code(), EROFS);
  EXPECT_EQ(survivor.close_file(handle).get_code(), EIO);
  cluster.rejoin_node(kSpare);
  EXPECT_EQ(peer.load_file(file.name, kMiB).get(), "tail");
}

TEST_F(TwoNodePauseTest, OpenForWritingBehindAStalledCloseGivesErofs) {
  const FileHandle handle = survivor.open_file(file.id, kWritable).get();
  survivor.write_file(handle, kMiB, "tail").get();
  pause_peer();
  ASSERT_EQ(survivor.close_file(handle).get_code(), EIO);
  const auto open = survivor.open_file(file.id, kWritable);
  cluster.run_for(6s);
  ASSERT_TRUE(open.is_ready());
  EXPECT_EQ(open.get_code(), EROFS);
  cluster.rejoin_node(kSpare);
  EXPECT_EQ(peer.load_file(file.name, kMiB).get(), "tail");
}

TEST_F(TwoNodePauseTest, CloseDuringPauseReleasesLockAfterwards) {
  const FileHandle handle = survivor.open_file(file.id).get();
  survivor.set_lock(handle, kLock).get();
  pause_peer();
  EXPECT_EQ(survivor.close_file(handle).get_code(), 0);
  cluster.rejoin_node(kSpare);
  EXPECT_EQ(peer.set_lock(peer.open_file(file.id).get(), kLock).get_code(), 0);
}

TEST_F(TwoNodePauseTest, RefusedLockDoesNotFailClose) {
  pause_peer();
  const FileHandle handle = survivor.open_file(file.id).get();
  EXPECT_EQ(survivor.set_lock(handle, kLock).get_code(), EROFS);
  EXPECT_EQ(survivor.close_file(handle).get_code(), 0);
}

TEST_F(TwoNodePauseTest, FileOpenedDuringPauseOutlivesItsName) {
  pause_peer();
  const FileHandle handle = survivor.open_file(file.id).get();
  cluster.rejoin_node(kSpare);
  peer.unlink_file(file.name).get();
  EXPECT_EQ(survivor.read_file(handle).get(), "data");
}

/// Both holders of the main shard crash. If they restart (the parameter), the shard is lost;
/// otherwise it waits.
class LostShardTest : public testing::TestWithParam<bool> {
 protected:
  void crash_both_holders() {
    cluster.crash_node(kPrimary, true);
    cluster.crash_and_evict(kBackup);
    if (GetParam()) {
      for (const NodeId node : {kPrimary, kBackup}) cluster.restart_node(node);
    }
    cluster.run_for(10s);
  }

  TestCluster cluster;
  const TestClient& client = cluster.client;
};

TEST_P(LostShardTest, LostEntryGivesEio) {
  const TestFile file = cluster.add_file();
  crash_both_holders();
  EXPECT_EQ(client.look_up(file.name).get_code(), EIO);
  EXPECT_EQ(client.open_file(file.id).get_code(), EIO);
  EXPECT_EQ(client.create_file(file.name).get_code(), EIO);
  EXPECT_EQ(client.unlink_file(file.name).get_code(), EIO);
}

TEST_P(LostShardTest, LostChunkGivesEioAndOtherChunksStayReadable) {
  const TestFile file = cluster.add_file("data", kOtherShard);
  const uint64_t offset = cluster.find_chunk_offset(file.id, kMainShard);
  cluster.observer.store_file(file.name, "lost", offset).get();
  crash_both_holders();
  const FileHandle handle = client.open_file(file.id).get();
  // The waiting reads must not occupy the node's memory for I/O.
  for (uint64_t bytes = 0; bytes < cluster.get_options().budget.client_bytes; bytes += kMaxIoSize) {
    std::ignore = client.read_file(handle, offset, kMaxIoSize);
  }
  const auto intact_read = client.read_file(handle, 0, 4);
  cluster.run_briefly();
  ASSERT_TRUE(intact_read.is_ready());
  EXPECT_EQ(intact_read.get(), "data");
  EXPECT_EQ(client.read_file(handle, offset).get_code(), EIO);
}

TEST_P(LostShardTest, LostUnpublishedChunkGivesEioInsteadOfShortFile) {
  const TestFile file = cluster.add_file("data", kOtherShard);
  const TestClient writer = cluster.get_client(kPrimary);
  const uint64_t offset = cluster.find_chunk_offset(file.id, kMainShard);
  writer.write_file(writer.open_file(file.id, kWritable).get(), offset, "lost").get();
  crash_both_holders();
  EXPECT_EQ(client.look_up(file.name).get_code(), EIO);
  EXPECT_EQ(client.unlink_file(file.name).get_code(), 0);
}

TEST_P(LostShardTest, ListingReturnsReachableEntriesAndThenEio) {
  cluster.add_file();
  const TestFile reachable = cluster.add_file("data", kOtherShard);
  crash_both_holders();
  DirectoryCursor cursor{kRootDirectory};
  const auto entries = client.call(&FileSystem::read_directory, cursor).get();
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries.front().id, reachable.id);
  EXPECT_EQ(client.call(&FileSystem::read_directory, cursor).get_code(), EIO);
}

TEST_P(LostShardTest, FailedRmdirLeavesDirectoryReachable) {
  const TestFile directory = cluster.add_directory(kOtherShard);
  cluster.add_directory(kMainShard, directory.id);
  crash_both_holders();
  EXPECT_EQ(client.remove_directory(directory.name).get_code(), EIO);
  EXPECT_EQ(client.look_up(directory.name).get_code(), 0);
}

TEST_P(LostShardTest, FailedRenameLeavesSourceReachable) {
  const TestFile file = cluster.add_file("data", kOtherShard);
  const EntryName target = cluster.make_name();
  crash_both_holders();
  EXPECT_EQ(client.rename_entry(file.name, target).get_code(), EIO);
  EXPECT_EQ(client.load_file(file.name).get(), "data");
}

INSTANTIATE_TEST_SUITE_P(, LostShardTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Lost" : "Waiting"; });

TEST(LostShardRuleTest, CachedAttributesEndWithTheShard) {
  const auto stat_after_loss = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    cluster.observer.look_up(file.name).get();
    for (const NodeId node : {kPrimary, kBackup}) cluster.crash_node(node);
    for (const NodeId node : {kPrimary, kBackup}) cluster.restart_node(node);
    cluster.run_for(10s);
    return cluster.observer.call(&FileSystem::get_attributes, file.id).get_code();
  };
  EXPECT_EQ(stat_after_loss(), EIO);
  EXPECT_EQ(run_with_bug("lost_shard_stays_cached", stat_after_loss), 0);
}

}  // namespace
}  // namespace mayfly
