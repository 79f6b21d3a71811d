#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

constexpr uint64_t kChunkSize = 4 * kBlockSize;

ClusterOptions make_options() {
  ClusterOptions options = make_test_options();
  options.chunk_size = kChunkSize;
  options.locality.places_locally = true;
  return options;
}

/// A file that `kClient` has created and not written yet.
struct NewFile {
  void write_range(uint64_t begin, uint64_t end) {
    cluster.client.write_file(handle, begin, contents.substr(begin, end - begin)).get();
  }

  uint64_t count_primary_bytes(NodeId node = kClient) {
    return cluster.get_node(node).get_store().get_usage().primary_data_bytes;
  }

  bool has_contents(uint64_t size) const {
    return cluster.observer.load_file(name).get() == contents.substr(0, size);
  }

  ClusterOptions options = make_options();
  TestCluster cluster{options};
  std::string contents = make_contents(4 * kMiB);
  EntryName name = cluster.make_name();
  FileHandle handle = cluster.client.create_file(name).get();
};

TEST(LocalPlacementTest, SequentialDataCrossesTheNetworkOnce) {
  NewFile file;
  for (uint64_t index = 0; index < 8; ++index) {
    file.write_range(index * kChunkSize, (index + 1) * kChunkSize);
  }
  EXPECT_EQ(count_requests<WriteData>(file.cluster.take_requests()), 0);
  EXPECT_EQ(file.count_primary_bytes(), 8 * kChunkSize);
  file.cluster.client.close_file(file.handle).get();
  EXPECT_TRUE(file.has_contents(8 * kChunkSize));
}

TEST(LocalPlacementTest, ConsecutiveFilesHaveDifferentBackups) {
  TestCluster cluster(make_options());
  const std::array peers = {kObserver, kSpare, kPrimary, kBackup};
  for (size_t count = 0; count < peers.size(); ++count) {
    cluster.client.store_file(cluster.make_name(), make_contents(kChunkSize)).get();
  }
  for (const NodeId peer : peers) {
    EXPECT_EQ(cluster.get_node(peer).get_store().get_usage().backup_data_bytes, kChunkSize);
  }
}

TEST(LocalPlacementTest, HeaderStaysBesideTheInode) {
  NewFile file;
  file.write_range(0, 128);
  EXPECT_EQ(count_requests<AddWriter>(file.cluster.take_requests()), 0);
  file.write_range(128, kChunkSize);
  EXPECT_EQ(file.count_primary_bytes(kPrimary), kBlockSize);
  EXPECT_EQ(file.count_primary_bytes(), kChunkSize - kBlockSize);
  file.cluster.client.close_file(file.handle).get();
  EXPECT_TRUE(file.has_contents(kChunkSize));
}

TEST(LocalPlacementTest, UnclosedFileSurvivesTheDeathOfItsWriter) {
  NewFile file;
  file.write_range(0, kChunkSize - 1);
  file.cluster.crash_and_evict(kClient);
  EXPECT_TRUE(file.has_contents(kChunkSize - 1));
}

TEST(LocalPlacementTest, TruncateAndUnlinkFreeTheLocalRange) {
  NewFile file;
  file.write_range(0, kChunkSize);
  file.cluster.client.close_file(file.handle).get();
  const TestClient& observer = file.cluster.observer;
  observer.set_attributes(observer.look_up(file.name).get().id, {.size = 100}).get();
  EXPECT_EQ(file.count_primary_bytes(), 100);
  observer.unlink_file(file.name).get();
  file.cluster.run_briefly();
  EXPECT_EQ(file.count_primary_bytes(), 0);
}

TEST(LocalPlacementTest, SingleWritingNodeDoesNotFillItself) {
  ClusterOptions options = make_options();
  options.budget.store_bytes = 8 * kMiB;
  NewFile file{options};
  for (uint64_t offset = 0; offset < file.contents.size(); offset += kChunkSize) {
    file.write_range(offset, offset + kChunkSize);
  }
  EXPECT_LT(file.count_primary_bytes(), file.count_primary_bytes(kSpare) + 5 * kChunkSize);
  file.cluster.client.close_file(file.handle).get();
  EXPECT_TRUE(file.has_contents(file.contents.size()));
}

TEST(LocalPlacementTest, SecondWriterMakesThePlacementFinal) {
  const auto scenario = [] {
    NewFile file;
    const TestClient& observer = file.cluster.observer;
    observer.store_file(file.name, file.contents.substr(kBlockSize, 10), kBlockSize).get();
    file.write_range(0, kBlockSize);
    file.cluster.client.close_file(file.handle).get();
    return file.has_contents(kBlockSize + 10);
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("final_placement_changes", scenario));
}

TEST(LocalPlacementTest, WriteWaitsForAnExtensionInFlight) {
  const auto scenario = [] {
    NewFile file;
    const TestClient& client = file.cluster.client;
    file.cluster.filter_replies<AddWriter>(kPrimary, FrameAction::kHold);
    const auto body = client.write_file(file.handle, 10, file.contents.substr(10, kBlockSize));
    const auto header = client.write_file(file.handle, 0, file.contents.substr(0, 10));
    file.cluster.run_briefly();
    file.cluster.release_frames();
    body.get();
    header.get();
    client.close_file(file.handle).get();
    return file.has_contents(kBlockSize + 10);
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("write_ignores_unknown_placement", scenario));
}

}  // namespace
}  // namespace mayfly
