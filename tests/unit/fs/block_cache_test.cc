#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

constexpr uint64_t kFileSize = 4 * kMiB;

ClusterOptions make_cache_options() {
  ClusterOptions options = make_test_options();
  options.chunk_size = kFileSize;
  options.budget.readahead_bytes = 2 * kMiB;
  options.budget.block_cache_bytes = kMiB;
  return options;
}

struct BlockCacheTest : testing::Test {
  size_t count_fetches() { return count_requests<ReadData>(cluster.take_requests()); }

  void expect_contents(uint64_t offset, uint64_t length) {
    EXPECT_TRUE(client.read_file(handle, offset, length).get() == contents.substr(offset, length));
  }

  TestCluster cluster{make_cache_options()};
  TestClient client = cluster.get_client(kClient);
  std::string contents = make_contents(kFileSize);
  TestFile file = cluster.add_file(contents);
  FileHandle handle = client.open_file(file.id).get();
};

TEST_F(BlockCacheTest, SecondReadOfASmallRangeSendsNoRequest) {
  for (const size_t expected_count : {1, 0}) {
    expect_contents(100'000, 48'000);
    EXPECT_EQ(count_fetches(), expected_count);
  }
}

TEST_F(BlockCacheTest, ThirdReadOfALargeRangeSendsNoRequest) {
  for (const size_t expected_count : {1, 1, 0}) {
    expect_contents(100'000, 148'000);
    EXPECT_EQ(count_fetches(), expected_count);
  }
}

TEST_F(BlockCacheTest, LookupBringsTheCurrentDataOfASmallFile) {
  const EntryName name = cluster.make_name();
  for (const std::string expected : {"old", "new"}) {
    cluster.observer.store_file(name, expected).get();
    cluster.run_briefly();
    cluster.take_requests();
    client.call(&FileSystem::look_up_for_reading, name.directory, name.name).get();
    EXPECT_EQ(client.load_file(name).get(), expected);
    EXPECT_EQ(cluster.take_requests().size(), 1);
  }
}

TEST_F(BlockCacheTest, ConcurrentReadsShareOneFetch) {
  const auto first = client.read_file(handle, 100'000, 48'000);
  expect_contents(100'000, 48'000);
  EXPECT_TRUE(first.get() == contents.substr(100'000, 48'000));
  expect_contents(100'000, 48'000);
  EXPECT_EQ(count_fetches(), 1);
}

TEST_F(BlockCacheTest, WriteOnAnotherNodeReplacesCachedBlocks) {
  for (int count = 0; count < 3; ++count) expect_contents(100'000, 48'000);
  cluster.get_client(kSpare).store_file(file.name, "changed", 110'000).get();
  contents.replace(110'000, 7, "changed");
  cluster.run_briefly();
  for (int count = 0; count < 3; ++count) expect_contents(100'000, 48'000);
}

TEST(EvictedWriterTest, OverwriteThatCommitsAfterTheEvictionLeavesNoStaleBlock) {
  const auto run_scenario = [] {
    TestCluster cluster(make_cache_options());
    const TestFile file = cluster.add_file();
    const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
    cluster.observer.store_file(file.name, "old", offset).get();
    cluster.observer.set_attributes(file.id, {.size = 4 * offset}).get();
    const FileHandle writer = cluster.client.open_file(file.id, kWritable).get();
    const TestClient reader = cluster.get_client(kPrimary);
    const FileHandle handle = reader.open_file(file.id).get();

    cluster.filter_requests<Replicate>(kOtherShard.primary, FrameAction::kHold);
    const auto write = cluster.client.write_file(writer, offset, "new");
    cluster.run_briefly();
    cluster.pause_and_evict(kClient);
    std::ignore = reader.look_up(file.name);  // Ends the registration, and gets a delegation.
    cluster.run_briefly();
    for (int count = 0; count < 3; ++count) {
      std::ignore = reader.read_file(handle, offset, 3);
      cluster.run_briefly();
    }
    cluster.release_frames();
    cluster.run_for(1s);
    // The rejoin and the close change the inode's version, which would hide a stale block.
    const std::string bytes = reader.read_file(reader.open_file(file.id).get(), offset, 3).get();
    cluster.rejoin_node(kClient);
    write.get();
    EXPECT_EQ(reader.read_file(reader.open_file(file.id).get(), offset, 3).get(), "new");
    cluster.client.close_file(writer).get();
    EXPECT_EQ(reader.read_file(reader.open_file(file.id).get(), offset, 3).get(), "new");
    return bytes;
  };
  EXPECT_EQ(run_scenario(), "new");
  EXPECT_EQ(run_with_bug("overwrites_not_fenced", run_scenario), "old");
}

TEST_F(BlockCacheTest, SequentialReadFindsItsDataFetchedAhead) {
  expect_contents(0, kMiB);
  cluster.run_briefly();
  EXPECT_EQ(count_fetches(), 3);
  cluster.filter_requests<ReadData>(kClient, FrameAction::kHold);
  expect_contents(kMiB, kMiB);
  expect_contents(2 * kMiB, kMiB);
}

TEST_F(BlockCacheTest, ReadaheadOutlastsTheWaitForAnEarlierFetch) {
  const FileHandle other = client.open_file(cluster.add_file(contents, kOtherShard).id).get();
  cluster.filter_replies<ReadData>(kPrimary, FrameAction::kHold);
  const auto first_read = client.read_file(handle, kBlockSize, kMiB - kBlockSize);
  cluster.run_briefly();
  cluster.clear_filters();
  const auto second_read = client.read_file(handle, 0, kMiB);  // Fills the readahead pool.
  cluster.run_for(300ms);
  client.read_file(other, 0, kMiB).get();
  cluster.release_frames();
  EXPECT_TRUE(first_read.get() == contents.substr(kBlockSize, kMiB - kBlockSize));
  EXPECT_TRUE(second_read.get() == contents.substr(0, kMiB));
  cluster.filter_requests<ReadData>(kClient, FrameAction::kHold);
  expect_contents(kMiB, kMiB);
}

TEST(ReadaheadDropTest, QueuedReadersKeepTheirReadaheadAndAbandonedOneExpires) {
  const auto count_fetches = [] {
    constexpr size_t kFileCount = 24;
    ClusterOptions options = make_cache_options();
    options.budget.store_bytes = 256 * kMiB;
    TestCluster cluster(options);
    std::vector<FileHandle> handles(kFileCount + 2);
    for (FileHandle& handle : handles)
      handle = cluster.client.open_file(cluster.add_file(make_contents(3 * kMiB)).id).get();
    const auto count_read_fetches = [&](FileHandle handle, uint64_t offset, Duration delay) {
      cluster.take_requests();
      cluster.client.read_file(handle, offset, kMiB).get();
      cluster.run_for(delay);
      return count_requests<ReadData>(cluster.take_requests());
    };
    size_t count = 0;
    for (uint64_t offset = 0; offset < 3 * kMiB; offset += kMiB) {
      for (size_t index = 0; index < kFileCount; ++index)
        count += count_read_fetches(handles[index], offset, offset == 0 ? 300ms : 1ms);
    }
    EXPECT_EQ(count_read_fetches(handles[kFileCount], 0, 11s), 3);
    EXPECT_EQ(count_read_fetches(handles[kFileCount + 1], 0, 1s), 3);
    return count - 3 * kFileCount;
  };
  EXPECT_LE(count_fetches(), 11);  // 8 MiB, and a 32nd of the reads.
  EXPECT_GT(run_with_bug("drops_are_unlimited", count_fetches), 40);
}

TEST(ReadaheadLoanTest, StoreWithADiskLendsMemoryForAWhile) {
  ClusterOptions options = make_cache_options();
  options.budget.readahead_bytes = 0;
  options.budget.store_bytes = 64 * kMiB;
  options.disk_bytes = 256 * kMiB;
  TestCluster cluster(options);
  const FileId file = cluster.add_file(make_contents(kFileSize)).id;
  const FileHandle handle = cluster.client.open_file(file).get();
  const auto count_fetches = [&](uint64_t offset) {
    cluster.take_requests();
    cluster.client.read_file(handle, offset, kMiB).get();
    cluster.run_briefly();
    return count_requests<ReadData>(cluster.take_requests());
  };
  EXPECT_EQ(count_fetches(0), 3);
  EXPECT_EQ(count_fetches(kMiB), 0);
  cluster.run_for(3s);
  EXPECT_EQ(count_fetches(2 * kMiB), 2);
}

TEST_F(BlockCacheTest, NeighbouringSlabsStartNoReadahead) {
  for (uint64_t slab = 5; slab < 8; ++slab) expect_contents(slab * 48'000, 48'000);
  cluster.run_briefly();
  EXPECT_EQ(count_fetches(), 3);
}

TEST_F(BlockCacheTest, FileLargerThanTheCacheReadsCorrectlyInSmallCalls) {
  for (int pass = 0; pass < 2; ++pass) {
    for (uint64_t offset = 0; offset < kFileSize; offset += 10'001) expect_contents(offset, 10'001);
  }
  EXPECT_LT(count_fetches(), kFileSize / kBlockSize);
}

TEST(BlockCacheSurvivorTest, WriterReadsItsOwnWritesAfterItsPeerReturns) {
  ClusterOptions options{.node_count = 2};
  options.budget.block_cache_bytes = kMiB;
  TestCluster cluster(options);
  const TestClient& writer = cluster.observer;
  const FileId file = cluster.add_file("data", kOtherShard).id;
  const FileHandle handle = writer.open_file(file, kWritable).get();
  writer.write_file(handle, options.chunk_size, "old").get();
  cluster.pause_node(kSpare);
  cluster.run_for(5s);
  writer.call(&FileSystem::get_attributes, file).get();
  cluster.rejoin_node(kSpare);
  for (int count = 0; count < 2; ++count) writer.read_file(handle, options.chunk_size).get();
  writer.write_file(handle, options.chunk_size, "new").get();
  EXPECT_EQ(writer.read_file(handle, options.chunk_size).get(), "new");
}

}  // namespace
}  // namespace mayfly
