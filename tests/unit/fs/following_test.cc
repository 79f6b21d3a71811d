// A reader follows a file that other nodes are still writing.

#include <gtest/gtest-spi.h>

#include "file_system_fixture.h"
#include "metadata/protocol/growth_messages.h"

namespace mayfly {
namespace {

using namespace std::string_literals;

/// The client writes a file that the observer reads.
struct FollowedFile {
  TestCluster cluster;
  const TestFile file = cluster.add_file("data");
  const uint64_t remote_offset = cluster.find_chunk_offset(file.id, kOtherShard);
  const FileHandle writer = cluster.client.open_file(file.id, kWritable).get();
  const FileHandle reader = cluster.observer.open_file(file.id).get();
};

TEST(FollowingTest, ReadSeesUnflushedWrites) {
  const auto scenario = [] {
    FollowedFile followed;
    followed.cluster.client.write_file(followed.writer, followed.remote_offset, "tail").get();
    return followed.cluster.observer.read_file(followed.reader, followed.remote_offset).get();
  };
  EXPECT_EQ(scenario(), "tail");
  EXPECT_EQ(run_with_bug("progress_not_collected", scenario), "");
}

TEST(FollowingTest, StatSeesUnflushedWritesAndChangesNothing) {
  FollowedFile followed;
  const TestClient poller = followed.cluster.get_client(kSpare);
  for (uint64_t offset = followed.remote_offset; offset < followed.remote_offset + 3; ++offset) {
    followed.cluster.client.write_file(followed.writer, offset, "x").get();
    const Attributes attributes = poller.look_up(followed.file.name).get();
    EXPECT_EQ(attributes.size, offset + 1);
    EXPECT_EQ(poller.look_up(followed.file.name).get().version, attributes.version);
  }
}

TEST(FollowingTest, OverwriteChangesTheVersionAlthoughItsTimeIsOlderThanTheInode) {
  FollowedFile followed;
  TestCluster& cluster = followed.cluster;
  cluster.client.write_file(followed.writer, followed.remote_offset, "x").get();
  cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
  const auto write = cluster.client.write_file(followed.writer, followed.remote_offset, "y");
  cluster.run_briefly();
  cluster.observer.set_attributes(followed.file.id, {.mode = 0600}).get();
  const uint64_t version = cluster.observer.look_up(followed.file.name).get().version;
  cluster.release_frames();
  write.get();
  EXPECT_GT(cluster.observer.look_up(followed.file.name).get().version, version);
}

TEST(FollowingTest, WriterSendsNothingForAReader) {
  FollowedFile followed;
  followed.cluster.client.write_file(followed.writer, followed.remote_offset, "x").get();
  followed.cluster.observer.read_file(followed.reader, followed.remote_offset).get();
  followed.cluster.take_requests();
  followed.cluster.client.write_file(followed.writer, followed.remote_offset + 1, "x").get();
  EXPECT_EQ(followed.cluster.take_requests().size(), 2);  // `WriteData` and its replication.
}

TEST(FollowingTest, StatOfANodeThatOnlyWritesPollsNobody) {
  FollowedFile followed;
  const TestClient peer = followed.cluster.get_client(kSpare);
  peer.open_file(followed.file.id, kWritable).get();
  followed.cluster.take_requests();
  peer.look_up(followed.file.name).get();
  EXPECT_EQ(count_requests<ReportProgress>(followed.cluster.take_requests()), 0);
}

TEST(FollowingTest, ReadWaitsForAnAppendThatAWriteHasOvertaken) {
  const auto scenario = [](NodeId reader_node) {
    FollowedFile followed;
    TestCluster& cluster = followed.cluster;
    const TestClient reader = cluster.get_client(reader_node);
    const TestClient peer = cluster.get_client(kSpare);
    const FileHandle handle = reader.open_file(followed.file.id).get();
    const FileHandle peer_handle = peer.open_file(followed.file.id, kWritable).get();
    cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
    const auto append = cluster.client.append_file(followed.writer, "11");
    cluster.run_briefly();
    peer.write_file(peer_handle, 6, "22").get();
    const auto read = reader.read_file(handle);
    cluster.run_briefly();
    cluster.release_frames();
    return read.get();
  };
  for (const NodeId node : {kObserver, kSpare, kClient}) EXPECT_EQ(scenario(node), "data1122");
  EXPECT_EQ(run_with_bug("write_in_flight_reads_as_hole", [&] { return scenario(kObserver); }),
            "data\0\0"s + "22");
}

TEST(FollowingTest, ReadOnTheOnlyWritersNodeWaitsForTheFirstPartOfAWrite) {
  FollowedFile followed;
  TestCluster& cluster = followed.cluster;
  const FileHandle reader = cluster.client.open_file(followed.file.id).get();
  cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
  const auto first_part = cluster.client.write_file(followed.writer, 4, "11");
  cluster.run_briefly();
  cluster.clear_filters();
  cluster.client.write_file(followed.writer, 6, "22").get();
  const auto read = cluster.client.read_file(reader);
  cluster.run_briefly();
  cluster.release_frames();
  EXPECT_EQ(read.get(), "data1122");
}

TEST(FollowingTest, ReadDoesNotWaitForAPausedNodeThatIsNoWriter) {
  FollowedFile followed;
  TestCluster& cluster = followed.cluster;
  cluster.observer.set_attributes(followed.file.id, {.size = 6}).get();
  cluster.client.append_file(followed.writer, "11").get();
  cluster.crash_and_evict(kClient);
  cluster.run_for(10s);
  cluster.pause_and_evict(kSpare);
  const auto read = cluster.observer.read_file(followed.reader);
  cluster.run_for(1s);
  EXPECT_TRUE(read.is_ready());
  EXPECT_EQ(read.get(), "data\0\0"s + "11");
}

/// Returns what a read at `offset` yields while the writer is paused, and after it has resumed.
/// `start_writes` runs while the requests to `kOtherShard` are delayed.
template <typename StartWrites>
std::pair<std::string, std::string> read_beside_paused_write(StartWrites start_writes) {
  FollowedFile followed;
  TestCluster& cluster = followed.cluster;
  const uint64_t offset = followed.remote_offset + cluster.get_layout().chunk_size - 2;
  const TestClient writer = cluster.client.with_process(10);
  const FileHandle handle = writer.open_file(followed.file.id, kWritable).get();
  writer.write_file(handle, offset - 1, "0").get();
  cluster.drop_requests_to<WriteData>(kOtherShard.primary);
  const std::vector<Future<Empty>> writes = start_writes(writer, handle, offset);
  cluster.run_briefly();
  cluster.pause_and_evict(kClient);
  cluster.run_for(20s);
  const std::string paused_contents = cluster.observer.read_file(followed.reader, offset).get();
  cluster.rejoin_node(kClient);
  for (const Future<Empty>& write : writes) write.get();
  return {paused_contents, cluster.observer.read_file(followed.reader, offset).get()};
}

TEST(FollowingTest, AdjacentWriteOfAnotherHandleDoesNotWait) {
  FollowedFile followed;
  TestCluster& cluster = followed.cluster;
  const uint64_t offset = followed.remote_offset + cluster.get_layout().chunk_size - 2;
  const TestClient writer = cluster.client.with_process(10);
  const FileHandle first_handle = writer.open_file(followed.file.id, kWritable).get();
  const FileHandle second_handle = writer.open_file(followed.file.id, kWritable).get();
  writer.write_file(first_handle, offset - 1, "0").get();
  cluster.drop_requests_to<WriteData>(kOtherShard.primary);
  const Future<Empty> first = writer.write_file(first_handle, offset, "11");
  const Future<Empty> second = writer.write_file(second_handle, offset + 2, "22");
  cluster.run_briefly();
  EXPECT_FALSE(first.is_ready());
  EXPECT_TRUE(second.is_ready());
}

TEST(FollowingTest, ReadShowsNoZerosForTheExtendingWritesOfAnEvictedNode) {
  for (const bool is_split : {false, true}) {
    const auto scenario = [&] {
      return read_beside_paused_write([&](TestClient writer, FileHandle handle, uint64_t offset) {
        if (!is_split) return std::vector{writer.write_file(handle, offset, "1122")};
        return std::vector{writer.write_file(handle, offset, "11"),
                           writer.write_file(handle, offset + 2, "22")};
      });
    };
    EXPECT_EQ(scenario(), std::pair(""s, "1122"s));
    EXPECT_EQ(run_with_bug("extending_writes_unordered", scenario).first, "\0\0"s + "22");
  }
}

TEST(FollowingTest, WaitForAHoleIsRepeatedAfterATruncateButNotAfterAPoll) {
  FollowedFile followed;
  TestCluster& cluster = followed.cluster;
  const auto count_waits = [&] {
    cluster.client.write_file(followed.writer, followed.remote_offset, "x").get();
    cluster.take_requests();
    EXPECT_EQ(cluster.observer.read_file(followed.reader, 10, 1).get(), "\0"s);
    return count_requests<AwaitWrites>(cluster.take_requests());
  };
  EXPECT_EQ(count_waits(), 1);
  cluster.get_client(kSpare).call(&FileSystem::collect_attributes, followed.file.id).get();
  EXPECT_EQ(count_waits(), 0);
  cluster.get_client(kSpare).set_attributes(followed.file.id, {.size = 0}).get();
  EXPECT_EQ(count_waits(), 1);
}

TEST(ExpectedFailureTest, ReadOfAHoleOutlastsConsecutiveSlowWrites) {
  FollowedFile followed;
  TestCluster& cluster = followed.cluster;
  const Duration timeout = cluster.get_options().io_timeout;
  const TestClient peer = cluster.get_client(kSpare);
  const FileHandle peer_handle = peer.open_file(followed.file.id, kWritable).get();
  cluster.client.write_file(followed.writer, 20, "x").get();
  cluster.filter_requests<WriteData>(kClient, FrameAction::kDrop);
  cluster.filter_requests<WriteData>(kSpare, FrameAction::kDrop);
  const auto first_write = cluster.client.write_file(followed.writer, 0, "1");
  cluster.run_briefly();
  std::ignore = cluster.get_client(kBackup).load_file(followed.file.name);
  cluster.run_briefly();
  const auto read = cluster.observer.read_file(followed.reader);
  cluster.run_for(timeout / 2);
  const auto second_write = peer.write_file(peer_handle, 1, "2");
  cluster.filter_requests<WriteData>(kClient, FrameAction::kDeliver);
  first_write.get();
  const int code = read.get_code();
  cluster.clear_filters();
  second_write.get();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, 0), fmt::format("Which is: {}", EIO));
}

TEST(FollowingTest, HolesWithinOneSizeCostOneWait) {
  FollowedFile followed;
  followed.cluster.client.write_file(followed.writer, followed.remote_offset, "x").get();
  followed.cluster.take_requests();
  for (uint64_t offset = 10; offset < 20; ++offset) {
    EXPECT_EQ(followed.cluster.observer.read_file(followed.reader, offset, 1).get(), "\0"s);
  }
  EXPECT_EQ(count_requests<AwaitWrites>(followed.cluster.take_requests()), 1);
}

}  // namespace
}  // namespace mayfly
