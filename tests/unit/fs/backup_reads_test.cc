#include "replication/stream/backup_reads.h"

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

ClusterOptions make_options() {
  ClusterOptions options = make_test_options();
  options.chunk_size = kMiB;
  options.locality.reads_backups = true;
  return options;
}

TEST(BackupReadsTest, NodeReadsItsOwnBackupCopy) {
  TestCluster cluster(make_options());
  const TestFile file = cluster.add_file("data");
  EXPECT_EQ(cluster.get_client(kBackup).load_file(file.name).get(), "data");
  EXPECT_EQ(count_requests<ReadData>(cluster.take_requests()), 0);
}

TEST(BackupReadsTest, FileWithAWriterIsReadFromThePrimary) {
  TestCluster cluster(make_options());
  const TestFile file = cluster.add_file("data");
  cluster.client.open_file(file.id, kWritable).get();
  EXPECT_EQ(cluster.get_client(kBackup).load_file(file.name).get(), "data");
  EXPECT_EQ(count_requests<ReadData>(cluster.take_requests()), 1);
}

TEST(BackupReadsTest, EvictedBackupDoesNotServeItsOldCopy) {
  const auto scenario = [] {
    TestCluster cluster(make_options());
    const TestFile file = cluster.add_file("old");
    const ReadSettledData request{cluster.find_shard(kMainShard), {}, {file.id, 0, 3}};
    cluster.evict_without_notice(kBackup);
    Endpoint& endpoint = cluster.get_node(kClient).get_endpoint();
    return cluster.client.start_task(endpoint.call(kBackup, request)).get_code();
  };
  EXPECT_EQ(scenario(), kNotServing);
  EXPECT_EQ(run_with_bug("stale_backup_serves_reads", scenario), 0);
}

TEST(BackupReadsTest, NeitherCopySendsDataToAnEvictedNode) {
  TestCluster cluster(make_options());
  const FileRange range{cluster.add_file("data").id, 0, 4};
  const ShardId shard = cluster.find_shard(kMainShard);
  Endpoint& endpoint = cluster.get_node(kClient).get_endpoint();
  const Epoch epoch = cluster.get_node(kClient).get_membership().get_view().get_epoch();
  const auto read_backup = [&] {
    return cluster.client.start_task(endpoint.call(kBackup, ReadSettledData{shard, {}, range}))
        .get_code();
  };
  const auto read_primary = [&] {
    const RequestHeader header{shard, epoch, {kClient}};
    return cluster.client
        .start_task(endpoint.call_encoded(kPrimary, get_message_type<ReadData>(),
                                          ReadData::kChannel, encode(header, ReadData{range}), {}))
        .get_code();
  };
  EXPECT_EQ(read_backup(), 0);
  EXPECT_EQ(read_primary(), 0);
  cluster.evict_without_notice(kClient);
  EXPECT_EQ(read_backup(), kNotServing);
  EXPECT_EQ(read_primary(), kNotServing);
}

TEST(BackupReadsTest, BothCopiesServeAHotFile) {
  ClusterOptions options = make_options();
  options.node_count = 20;
  TestCluster cluster(options);
  const EntryName name{kRootDirectory, "flat-field"};
  const std::string contents = make_contents(kMinBulkBytes);
  cluster.client.store_file(name, contents).get();
  cluster.run_briefly();
  for (uint32_t rank = 0; rank < options.node_count; ++rank) {
    EXPECT_TRUE(cluster.get_client({rank}).load_file(name).get() == contents);
  }
  const std::vector<FrameSummary> requests = cluster.take_requests();
  EXPECT_LE(count_requests<ReadData>(requests), 12);
  EXPECT_GE(count_requests<ReadSettledData>(requests), 6);
}

/// A file whose one chunk is on the disks of both copies, apart from its end.
class SpilledBackupReadsTest : public testing::Test {
 protected:
  static constexpr uint64_t kReadCount = 12;
  static constexpr uint64_t kReadSize = 512 * kKiB;
  static constexpr DiskFaults kLimitedDisk{.bytes_per_second = 100 * kMiB};

  static ClusterOptions make_spilling_options() {
    ClusterOptions options = make_options();
    options.chunk_size = 8 * kMiB;
    options.budget.store_bytes = kMiB;
    options.budget.client_bytes = options.budget.reply_bytes = 16 * kMiB;
    options.disk_bytes = 32 * kMiB;
    return options;
  }

  SpilledBackupReadsTest() {
    for (const NodeId node : {kPrimary, kBackup}) get_disk(node).set_faults(kLimitedDisk);
    cluster.take_requests();
  }

  SimulatedDisk& get_disk(NodeId node) { return cluster.get_node(node).get_disk(); }

  void read_ranges(bool are_concurrent) {
    std::vector<Future<std::string>> reads;
    for (uint64_t index = 0; index < kReadCount; ++index) {
      reads.push_back(cluster.client.read_file(handle, index * kReadSize, kReadSize));
      if (!are_concurrent) reads.back().get();
    }
    for (uint64_t index = 0; index < kReadCount; ++index)
      EXPECT_TRUE(reads[index].get() == contents.substr(index * kReadSize, kReadSize));
  }

  TestCluster cluster{make_spilling_options()};
  const std::string contents = make_contents(8 * kMiB);
  const FileHandle handle = cluster.client.open_file(cluster.add_file(contents).id).get();
};

TEST_F(SpilledBackupReadsTest, PrimaryWithoutBacklogServesEachReadWithOneRequest) {
  read_ranges(/*are_concurrent=*/false);
  const std::vector<FrameSummary> requests = cluster.take_requests();
  EXPECT_EQ(count_requests<ReadData>(requests), kReadCount);
  EXPECT_EQ(count_requests<ReadSettledData>(requests), 0);
}

TEST_F(SpilledBackupReadsTest, BackupDiskTakesReadsFromAPrimaryWithBacklog) {
  read_ranges(/*are_concurrent=*/true);
  EXPECT_GE(get_disk(kBackup).get_statistics().read_bytes, 2 * kReadSize);
  EXPECT_LE(get_disk(kPrimary).get_statistics().read_bytes, (kReadCount - 2) * kReadSize);
}

TEST_F(SpilledBackupReadsTest, FaultyBackupDiskLeavesTheReadsToThePrimary) {
  get_disk(kBackup).set_faults({.read_error_probability = 0.5, .read_bit_flip_probability = 1});
  read_ranges(/*are_concurrent=*/true);
  EXPECT_GT(count_requests<ReadSettledData>(cluster.take_requests()), 0);
}

}  // namespace
}  // namespace mayfly
