#include <random>

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"
#include "replication/stream/backup_reads.h"

namespace mayfly {
namespace {

/// A file of one chunk that `kClient` has opened and not read.
struct UnreadFile {
  static constexpr uint64_t kReadSize = kMinBulkBytes;
  static constexpr uint64_t kReadCount = 32;
  static constexpr uint64_t kWindowReadCount = 4;

  static ClusterOptions make_hedging_options() {
    ClusterOptions options = make_test_options();
    options.chunk_size = kReadCount * kReadSize;
    options.budget.client_bytes = kWindowReadCount * kReadSize;
    options.locality.reads_backups = true;
    return options;
  }

  static TestFile add_large_file(TestCluster& cluster, const std::string& contents) {
    const TestFile file = cluster.add_file("");
    for (uint64_t offset = 0; offset < contents.size(); offset += kReadSize)
      cluster.observer.store_file(file.name, contents.substr(offset, kReadSize), offset).get();
    cluster.run_briefly();
    return file;
  }

  void expect_range(uint64_t index) const {
    EXPECT_TRUE(cluster.client.read_file(handle, index * kReadSize, kReadSize).get() ==
                contents.substr(index * kReadSize, kReadSize));
  }

  bool is_member(NodeId node) const { return cluster.get_latest_view().is_member(node); }

  TestCluster cluster{make_hedging_options()};
  std::string contents = make_contents(kReadCount * kReadSize);
  TestFile file = add_large_file(cluster, contents);
  FileHandle handle = cluster.client.open_file(file.id).get();
};

TEST(HedgedReadTest, ReadsContinueAtTheBackupBeforeADeadPrimaryIsEvicted) {
  const auto scenario = [] {
    UnreadFile unread;
    unread.cluster.crash_node(kPrimary);
    for (uint64_t index = 0; index < UnreadFile::kReadCount; ++index) unread.expect_range(index);
    return unread.is_member(kPrimary);
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("late_read_not_repeated", scenario));
}

TEST(HedgedReadTest, LateReadOfABackupIsRepeatedAtThePrimary) {
  ClusterOptions options = UnreadFile::make_hedging_options();
  options.locality.places_locally = true;
  TestCluster cluster(options);
  const std::string contents = make_contents(2 * kMinBulkBytes);
  const EntryName name = cluster.make_name();
  cluster.client.store_file(name, contents).get();
  cluster.run_briefly();
  const bool has_backup = cluster.get_node(kObserver).get_store_usage().backup_data_bytes > 0;
  const NodeId reader = has_backup ? kSpare : kObserver;
  for (const NodeId node : cluster.get_live_nodes()) {
    if (cluster.get_node(node).get_store_usage().backup_data_bytes > 0) cluster.pause_node(node);
  }
  EXPECT_TRUE(cluster.get_client(reader).load_file(name).get() == contents);
  EXPECT_EQ(count_requests<ReadSettledData>(cluster.take_requests()), 1);
  EXPECT_EQ(cluster.get_latest_view().get_epoch(), Epoch{1});
}

TEST(HedgedReadTest, FileWithAWriterIsNotReadFromTheBackup) {
  const auto scenario = [] {
    UnreadFile unread;
    const FileHandle writer = unread.cluster.observer.open_file(unread.file.id, kWritable).get();
    unread.cluster.observer.write_file(writer, 0, unread.contents.substr(0, 1)).get();
    unread.expect_range(0);
    unread.cluster.crash_node(kPrimary);
    unread.expect_range(1);
    return count_requests<ReadSettledData>(unread.cluster.take_requests());
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("read_repeated_without_grant", scenario), 1);
}

TEST(HedgedReadTest, DuplicatesStayWithinTheirBudget) {
  const auto scenario = [] {
    UnreadFile unread;
    // Each read of the primary is late, and ends before the next one starts.
    for (uint64_t index = 0; index < UnreadFile::kReadCount / 4; ++index) {
      unread.cluster.pause_node(kPrimary);
      const auto read = unread.cluster.client.read_file(
          unread.handle, 2 * index * UnreadFile::kReadSize, UnreadFile::kReadSize);
      unread.cluster.run_for(800ms);
      unread.cluster.resume_node(kPrimary);
      read.get();
      unread.cluster.run_for(1s);
    }
    return count_requests<ReadSettledData>(unread.cluster.take_requests());
  };
  EXPECT_EQ(scenario(), UnreadFile::kWindowReadCount);
  EXPECT_GT(run_with_bug("duplicates_unlimited", scenario), UnreadFile::kWindowReadCount);
}

struct ScheduleResult {
  size_t wrong_read_count = 0;
  size_t backup_read_count = 0;
};

/// Rewrites and reads one block, while its holders pause, lose their leases and return.
void run_random_schedule(uint32_t seed, ScheduleResult& result) {
  std::minstd_rand random(seed);
  const auto draw_delay = [&](uint32_t max_ms) { return random() % max_ms * 1ms; };
  TestCluster cluster(UnreadFile::make_hedging_options());
  std::string contents = make_contents(kBlockSize, 0);
  const TestFile file = cluster.add_file(contents);
  const ShardId shard = cluster.find_shard(kMainShard);
  for (uint64_t round = 1; round <= 4; ++round) {
    const ShardAssignment assignment = cluster.get_latest_view().get_assignment(shard);
    const NodeId primary = assignment.primary.node;
    std::vector<NodeId> others = cluster.get_live_nodes();
    std::erase(others, primary);
    std::erase(others, assignment.backup.node);
    const TestClient reader = cluster.get_client(others[round % 2]);
    const TestClient writer = cluster.get_client(others[2]);
    if (random() % 2 == 0) {
      // The backup loses its lease, and misses a write if it is evicted in time.
      cluster.drop_membership_frames(assignment.backup.node);
      cluster.run_for(draw_delay(3000));
    }
    contents = make_contents(kBlockSize, 2 * round);
    writer.store_file(file.name, contents).get();
    cluster.run_briefly();
    const FileHandle handle = reader.open_file(file.id).get();
    cluster.take_requests();
    cluster.pause_node(primary);
    const Future<std::string> read = reader.read_file(handle);
    cluster.run_for(draw_delay(1000));
    const std::string next_contents = make_contents(kBlockSize, 2 * round + 1);
    const Future<FileId> write = writer.store_file(file.name, next_contents);
    cluster.run_for(draw_delay(3000));
    result.backup_read_count += count_requests<ReadSettledData>(cluster.take_requests());
    cluster.resume_node(primary);
    cluster.rejoin_node(assignment.backup.node);
    write.get();
    if (read.get() != contents && read.get() != next_contents) ++result.wrong_read_count;
    if (reader.load_file(file.name).get() != next_contents) ++result.wrong_read_count;
    reader.close_file(handle).get();
  }
}

TEST(HedgedReadTest, ReadsAreCurrentWhileBothCopiesFailAtRandomTimes) {
  const auto run_schedules = [] {
    ScheduleResult result;
    for (uint32_t seed = 1; seed <= 20; ++seed) run_random_schedule(seed, result);
    return result;
  };
  const ScheduleResult result = run_schedules();
  EXPECT_EQ(result.wrong_read_count, 0);
  EXPECT_GE(result.backup_read_count, 40);
  EXPECT_GT(run_with_bug("refused_duplicate_is_hole", run_schedules).wrong_read_count, 0);
}

}  // namespace
}  // namespace mayfly
