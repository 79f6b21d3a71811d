// Each test runs one scenario with and without a rule for sizes and truncation.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/growth_messages.h"
#include "metadata/protocol/internal_messages.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

using enum FrameAction;

constexpr std::string_view kZeros("\0\0\0\0", 4);

/// The client has written "data" at `offset`, outside the inode's shard, and has not flushed.
struct UnpublishedWrite {
  UnpublishedWrite() { cluster.client.write_file(handle, offset, "data").get(); }

  Future<Attributes> truncate_file(uint64_t size) const {
    return cluster.observer.set_attributes(file.id, {.size = size});
  }
  std::string read_on_observer() const {
    return cluster.observer.load_file(file.name, offset).get();
  }

  TestCluster cluster;
  const TestFile file = cluster.add_file("");
  const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
};

TEST(SizeRuleTest, SizeIsRebuiltAfterWriterCrash) {
  const auto scenario = [] {
    UnpublishedWrite write;
    write.cluster.crash_and_evict(kClient);
    return write.read_on_observer();
  };
  EXPECT_EQ(scenario(), "data");
  EXPECT_EQ(run_with_bug("size_not_rebuilt", scenario), "");
}

TEST(SizeRuleTest, UnlockPublishesSize) {
  const auto scenario = [] {
    UnpublishedWrite write;
    write.cluster.client.set_lock(write.handle, {.range = {LockType::kExclusive}}).get();
    write.cluster.client.set_lock(write.handle, {.range = {LockType::kUnlocked}}).get();
    // A reader would have the writers polled, unlike another writer.
    const OpenedFile opened =
        write.cluster.observer.call(&FileSystem::open_file, write.file.id, kWritable).get();
    return opened.attributes.size == write.offset + 4;
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("unlock_skips_flush", scenario));
}

TEST(SizeRuleTest, AppendFollowsAnotherNodesUnpublishedWrite) {
  const auto scenario = [] {
    UnpublishedWrite write;
    const TestClient& appender = write.cluster.observer;
    appender.append_file(appender.open_file(write.file.id, kWritable).get(), "tail").get();
    return write.read_on_observer();
  };
  EXPECT_EQ(scenario(), "datatail");
  EXPECT_EQ(run_with_bug("append_ignores_unpublished_writes", scenario), "data");
}

TEST(SizeRuleTest, AppendsPollOnlyTheLastAppenderOnceOnlyAppendersRemain) {
  UnpublishedWrite write;
  TestCluster& cluster = write.cluster;
  cluster.client.close_file(write.handle).get();
  std::vector<std::pair<TestClient, FileHandle>> appenders;
  for (const NodeId node : cluster.get_live_nodes()) {
    const TestClient client = cluster.get_client(node);
    appenders.emplace_back(client, client.open_file(write.file.id, kWritable).get());
  }
  cluster.take_requests();
  for (const auto& [client, handle] : appenders) client.append_file(handle, "tail").get();
  EXPECT_LT(count_requests<ReportProgress>(cluster.take_requests()), appenders.size());
}

TEST(TruncateRuleTest, SizeOfOlderGenerationIsIgnored) {
  const auto scenario = [] {
    UnpublishedWrite write;
    write.truncate_file(0).get();
    write.cluster.client.close_file(write.handle).get();
    return write.read_on_observer();
  };
  EXPECT_EQ(scenario(), "");
  EXPECT_EQ(run_with_bug("old_generation_published", scenario), kZeros);
}

TEST(TruncateRuleTest, TruncateWaitsForWritesInFlight) {
  const auto scenario = [] {
    UnpublishedWrite write;
    write.cluster.filter_requests<WriteData>(kClient, kHold);
    const auto late_write = write.cluster.client.write_file(write.handle, write.offset, "late");
    write.cluster.run_briefly();
    const auto truncate = write.truncate_file(0);
    write.cluster.run_briefly();
    write.cluster.release_frames();
    late_write.get();
    truncate.get();
    write.cluster.client.close_file(write.handle).get();
    EXPECT_EQ(write.read_on_observer(), "");
    write.truncate_file(write.offset + kZeros.size()).get();
    return write.read_on_observer();
  };
  EXPECT_EQ(scenario(), kZeros);
  EXPECT_EQ(run_with_bug("truncate_skips_drain", scenario), "late");
}

TEST(TruncateRuleTest, NewPrimaryFinishesTruncate) {
  const auto scenario = [] {
    UnpublishedWrite write;
    write.cluster.filter_requests<TrimData>(kPrimary, kDrop);
    const auto truncate = write.truncate_file(0);
    write.cluster.run_briefly();
    write.cluster.crash_and_evict(kPrimary);
    truncate.get();
    write.truncate_file(write.offset + kZeros.size()).get();
    return write.read_on_observer();
  };
  EXPECT_EQ(scenario(), kZeros);
  EXPECT_EQ(run_with_bug("truncate_not_resumed", scenario), "data");
}

TEST(TruncateRuleTest, ConcurrentTruncatingOpensShareRecalls) {
  constexpr uint32_t kOpenCount = 200;
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    const std::vector<NodeId> nodes = cluster.get_live_nodes();
    for (const NodeId node : nodes) cluster.get_client(node).look_up(file.name).get();
    std::vector<Future<FileHandle>> opens;
    while (opens.size() < kOpenCount) {
      const TestClient client = cluster.get_client(nodes[opens.size() % nodes.size()]);
      opens.push_back(client.open_file(file.id, {.is_writable = true, .truncates = true}));
    }
    for (const auto& open : opens) open.get();
    EXPECT_EQ(cluster.client.load_file(file.name).get(), "");
    return count_requests<Recall>(cluster.take_requests());
  };
  EXPECT_LT(scenario(), kOpenCount / 10);
  EXPECT_GT(run_with_bug("truncates_not_coalesced", scenario), kOpenCount / 2);
}

TEST(TruncateRuleTest, SuccessiveTruncatingOpensDrainAgainOnlyAfterAWrite) {
  constexpr OpenOptions kTruncating{.is_writable = true, .truncates = true};
  const auto scenario = [&] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    const uint64_t offset = cluster.get_layout().chunk_size;
    cluster.client.store_file(file.name, "long", offset).get();
    const FileHandle handle = cluster.client.open_file(file.id, kTruncating).get();
    cluster.observer.open_file(file.id, kTruncating).get();
    cluster.take_requests();
    cluster.observer.open_file(file.id, kTruncating).get();
    EXPECT_EQ(count_requests<Recall>(cluster.take_requests()), 0);

    cluster.client.write_file(handle, offset, "data").get();  // The published size stays 0.
    cluster.observer.open_file(file.id, kTruncating).get();
    cluster.observer.set_attributes(file.id, {.size = offset + 4}).get();
    return cluster.observer.load_file(file.name, offset).get();
  };
  EXPECT_EQ(scenario(), kZeros);
  EXPECT_EQ(run_with_bug("empty_file_not_truncated", scenario), "data");
}

TEST(TruncateRuleTest, ConcurrentReadReturnsNoZeros) {
  const auto scenario = [] {
    UnpublishedWrite write;
    write.cluster.filter_requests<ReadData>(kClient, kHold);
    const auto read = write.cluster.client.read_file(write.handle, write.offset);
    write.cluster.run_briefly();
    write.truncate_file(0).get();
    write.cluster.release_frames();
    return read.get();
  };
  EXPECT_EQ(scenario(), "");
  EXPECT_EQ(run_with_bug("trimmed_data_reads_as_hole", scenario), kZeros);
}

}  // namespace
}  // namespace mayfly
