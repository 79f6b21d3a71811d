// The messages that operations cost, and the bounds of the tables that save them.

#include "file_system_fixture.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

using MessageCountTest = FileSystemTest;

TEST_F(MessageCountTest, OnlyTheFirstOpenSendsARequest) {
  cluster.run_for(1s);  // The creator of the file publishes the times of its directory.
  for (const size_t expected_count : {1, 0}) {
    cluster.take_requests();
    const FileHandle handle = client.open_file(client.look_up(file.name).get().id).get();
    client.call(&FileSystem::get_attributes, file.id).get();
    client.call(&FileSystem::flush_file, handle).get();
    client.close_file(handle).get();
    cluster.run_for(10s);
    EXPECT_EQ(cluster.take_requests().size(), expected_count);
  }
}

TEST_F(MessageCountTest, CreateSmallWriteAndFlushAreOneReplicatedRequestEach) {
  client.create_file(cluster.make_name()).get();
  cluster.take_requests();
  const FileHandle handle = client.create_file(cluster.make_name()).get();
  EXPECT_EQ(cluster.take_requests().size(), 2);
  client.write_file(handle, 0, "data").get();
  EXPECT_EQ(cluster.take_requests().size(), 2);
  client.call(&FileSystem::flush_file, handle).get();
  EXPECT_EQ(cluster.take_requests().size(), 2);
}

TEST_F(MessageCountTest, UnlinkByTheOnlyHolderNeedsNoRecall) {
  client.load_file(file.name).get();
  cluster.take_requests();
  client.unlink_file(file.name).get();
  EXPECT_EQ(count_requests<Recall>(cluster.take_requests()), 0);
}

TEST(ListingCostTest, OnlyLargeDirectoryReachesEveryNode) {
  constexpr uint32_t kNodeCount = 16;
  TestCluster cluster({.node_count = kNodeCount, .shard_count = kNodeCount * kShardsPerNode});
  size_t entry_count = 0;
  const auto grow_directory = [&](size_t new_count) {
    for (; entry_count < new_count; ++entry_count) {
      cluster.client.make_directory({kRootDirectory, std::to_string(entry_count)}).get();
    }
    return cluster.take_requests();
  };
  const auto count_listing_requests = [&] {
    EXPECT_EQ(cluster.observer.list_directory(kRootDirectory).get().size(), entry_count);
    return cluster.take_requests().size();
  };
  grow_directory(3);
  EXPECT_LE(count_listing_requests(), 3);
  grow_directory(100);
  EXPECT_EQ(count_listing_requests(), kNodeCount - 1);
  EXPECT_EQ(count_requests<AddEntryShard>(grow_directory(200)), 0);
}

/// One shard has far more files than fit in a node's cache or in its primary's holder table.
class SmallCacheTest : public testing::Test {
 protected:
  static constexpr size_t kFileCount = 300;

  SmallCacheTest() {
    std::generate_n(std::back_inserter(files), kFileCount, [&] { return cluster.add_file(); });
  }

  static ClusterOptions make_options() {
    ClusterOptions options = make_test_options();
    options.budget.metadata_cache_bytes = 4 * kKiB;
    return options;
  }

  void look_up_files() const {
    for (const TestFile& file : files) EXPECT_EQ(client.look_up(file.name).get().id, file.id);
  }

  TestCluster cluster{make_options()};
  const TestClient& client = cluster.client;
  std::vector<TestFile> files;
};

TEST_F(SmallCacheTest, NodeEvictsLeastRecentlyUsedFiles) {
  cluster.filter_requests<Recall>(kPrimary, FrameAction::kDrop);
  look_up_files();
  cluster.take_requests();
  for (const TestFile& file : files) {
    client.look_up(file.name).get();
    client.look_up(files.back().name).get();
  }
  EXPECT_EQ(count_requests<LookUp>(cluster.take_requests()), kFileCount - 1);
}

TEST_F(SmallCacheTest, PrimaryShrinksItsHolderTableWithBatchedRecalls) {
  cluster.take_requests();
  look_up_files();
  EXPECT_LT(count_requests<Recall>(cluster.take_requests()), kFileCount / 2);
  // Each remaining row costs one recall.
  for (const TestFile& file : files) cluster.observer.unlink_file(file.name).get();
  EXPECT_LT(count_requests<Recall>(cluster.take_requests()), kFileCount / 10);
  for (const TestFile& file : files) EXPECT_EQ(client.look_up(file.name).get_code(), ENOENT);
}

TEST_F(SmallCacheTest, OpenFilesAreNeverForgotten) {
  std::vector<FileHandle> handles;
  handles.reserve(files.size());
  for (const TestFile& file : files) handles.push_back(client.open_file(file.id).get());
  look_up_files();
  for (const TestFile& file : files) cluster.observer.unlink_file(file.name).get();
  for (const FileHandle handle : handles) EXPECT_EQ(client.read_file(handle).get(), "data");
}

}  // namespace
}  // namespace mayfly
