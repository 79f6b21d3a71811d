// The steps of a writer that share one request: each saves its messages, and keeps its effect.

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "metadata/files/mount_updates.h"
#include "metadata/protocol/growth_messages.h"
#include "metadata/writers/truncating_open.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

constexpr OpenOptions kTruncating{.is_writable = true, .truncates = true};
constexpr uint64_t kChunkSize = 4 * kBlockSize;

template <Message... Requests>
auto has_types() {
  return testing::ElementsAre(
      testing::Field(&FrameSummary::message_type, get_message_type<Requests>())...);
}

/// The client has registered in the root directory for the main shard.
class WriterCluster : public TestCluster {
 public:
  explicit WriterCluster(ClusterOptions options = make_test_options()) : TestCluster(options) {
    client.store_file(make_name(), "x").get();
    run_briefly();
    take_requests();
  }

  void flush_last(FileHandle handle) const {
    client.call(&FileSystem::flush_last_descriptor, handle).get();
  }

  /// Closes `handle` as the mount does.
  void close_handle(FileHandle handle) {
    flush_last(handle);
    client.close_file(handle).get();
    run_briefly();
  }

  Attributes collect_attributes(FileId file) const {
    return observer.call(&FileSystem::collect_attributes, file).get();
  }
};

TEST(LastFlushTest, HandleThatOutlastsItKeepsTheFileAcrossAnEviction) {
  for (const Holders holders : {kMainShard, Holders{kClient, kObserver}}) {
    const auto read_after_rejoin = [&] {
      WriterCluster cluster;
      const EntryName name = cluster.make_name(holders);
      const FileHandle handle = cluster.client.create_file(name).get();
      cluster.client.write_file(handle, 0, "data").get();
      cluster.flush_last(handle);
      cluster.pause_and_evict(kClient);
      cluster.observer.unlink_file(name).get();
      cluster.run_for(20s);
      cluster.rejoin_node(kClient);
      const auto read = cluster.client.read_file(handle);
      return read.get_code() == 0 ? read.get() : "error";
    };
    EXPECT_EQ(read_after_rejoin(), "data");
    EXPECT_EQ(run_with_bug("evicted_closer_forgotten", read_after_rejoin), "error");
  }
}

TEST(LastFlushTest, ReleasedFileOfASilentNodeIsFreed) {
  for (const Holders holders : {kMainShard, Holders{kClient, kObserver}}) {
    WriterCluster cluster;
    const EntryName name = cluster.make_name(holders);
    cluster.close_handle(cluster.client.create_file(name).get());
    const FileId file = cluster.client.look_up(name).get().id;
    cluster.run_for(1s);
    cluster.pause_and_evict(kClient);
    cluster.observer.unlink_file(name).get();
    cluster.run_for(1s);
    EXPECT_EQ(cluster.observer.call(&FileSystem::get_attributes, file).get_code(), ESTALE);
  }
}

TEST(LastFlushTest, CreateWriteAndCloseAreOneMutationEach) {
  WriterCluster cluster;
  const EntryName name = cluster.make_name();
  const FileHandle handle = cluster.client.create_file(name).get();
  cluster.client.write_file(handle, 0, "data").get();
  cluster.close_handle(handle);
  const Attributes attributes = cluster.client.look_up(name).get();
  EXPECT_THAT(
      cluster.take_requests(),
      (has_types<CreateEntry, Replicate, WriteData, Replicate, PublishWrites, Replicate>()));
  EXPECT_EQ(attributes.size, 4);
  EXPECT_FALSE(attributes.has_writer || attributes.has_unclosed_writes);
  EXPECT_FALSE(cluster.observer.look_up(name).get().has_writer);
  cluster.client.unlink_file(name).get();
  EXPECT_EQ(cluster.observer.look_up(name).get_code(), ENOENT);
}

TEST(LastFlushTest, HandleThatIsNotReleasedKeepsItsUnlinkedFileAndCanWrite) {
  WriterCluster cluster;
  const EntryName name = cluster.make_name();
  const FileHandle handle = cluster.client.create_file(name).get();
  cluster.client.write_file(handle, 0, "first").get();
  cluster.flush_last(handle);
  cluster.observer.unlink_file(name).get();
  cluster.run_for(5s);
  cluster.client.write_file(handle, 5, "second").get();
  EXPECT_EQ(cluster.client.read_file(handle).get(), "firstsecond");
}

TEST(LastFlushTest, HandleThatIsNotReleasedRegistersAgain) {
  const auto is_unclosed = [] {
    WriterCluster cluster;
    const TestFile file = cluster.add_file();
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    cluster.client.write_file(handle, 0, "x").get();
    cluster.flush_last(handle);
    cluster.run_for(1s);
    return cluster.collect_attributes(file.id).has_unclosed_writes;
  };
  EXPECT_TRUE(is_unclosed());
  EXPECT_FALSE(run_with_bug("open_handle_stays_unregistered", is_unclosed));
}

TEST(LastFlushTest, WriteInFlightKeepsTheRegistration) {
  const auto get_size = [] {
    WriterCluster cluster;
    const TestFile file = cluster.add_file();
    const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    cluster.client.write_file(handle, offset, "x").get();
    cluster.client.call(&FileSystem::sync_file, handle).get();
    cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
    const auto write = cluster.client.write_file(handle, offset + 1, "y");
    cluster.run_briefly();
    cluster.flush_last(handle);
    cluster.release_frames();
    write.get();
    cluster.client.close_file(handle).get();
    return cluster.observer.look_up(file.name).get().size - offset;
  };
  EXPECT_EQ(get_size(), 2);
  EXPECT_EQ(run_with_bug("last_flush_ignores_writes", get_size), 1);
}

TEST(AnnouncementTest, AccompaniesAWriteBesideTheInodeOrAnAppend) {
  for (const bool appends : {false, true}) {
    const auto has_lost_writer = [&] {
      WriterCluster cluster;
      const TestFile file = cluster.add_file();
      const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
      cluster.take_requests();
      EXPECT_EQ(appends ? cluster.client.append_file(handle, "x").get_code()
                        : cluster.client.write_file(handle, 0, "x").get_code(),
                0);
      EXPECT_EQ(count_requests<AddWriter>(cluster.take_requests()), 0);
      cluster.crash_and_evict(kClient);
      return cluster.collect_attributes(file.id).has_lost_writer;
    };
    EXPECT_TRUE(has_lost_writer());
    EXPECT_FALSE(run_with_bug("write_omits_announcement", has_lost_writer));
  }
}

TEST(TruncatingOpenTest, IsOneMutation) {
  WriterCluster cluster;
  const EntryName name = cluster.make_name();
  const FileId file = cluster.client.store_file(name, "data").get();
  cluster.client.look_up(name).get();
  cluster.take_requests();
  const FileHandle handle = cluster.client.open_file(file, kTruncating).get();
  cluster.client.write_file(handle, 0, "x").get();
  EXPECT_THAT(cluster.take_requests(),
              (has_types<AddTruncatingWriter, Replicate, WriteData, Replicate>()));
  EXPECT_EQ(cluster.observer.load_file(name).get(), "x");
}

TEST(TruncatingOpenTest, CreateOfAnExistingNameIsItsLookup) {
  WriterCluster cluster;
  const EntryName name = cluster.make_name();
  cluster.observer.store_file(name, "data").get();
  cluster.take_requests();
  cluster.client.create_file(name, kTruncating).get();
  EXPECT_THAT(cluster.take_requests(), (has_types<CreateEntry, AddTruncatingWriter, Replicate>()));
  EXPECT_EQ(cluster.observer.load_file(name).get(), "");
}

TEST(TruncatingOpenTest, EndsTheHoldsOfReadersOnAnyNode) {
  for (const NodeId node : {kObserver, kClient}) {
    const auto read_after_truncate = [&] {
      WriterCluster cluster;
      const TestFile file = cluster.add_file();
      const TestClient reader = cluster.get_client(node);
      const FileHandle handle = reader.open_file(file.id).get();
      cluster.filter_replies<AddTruncatingWriter>(kPrimary, FrameAction::kHold);
      std::ignore = cluster.client.open_file(file.id, kTruncating);
      cluster.run_briefly();
      return reader.read_file(handle).get();
    };
    EXPECT_EQ(read_after_truncate(), "");
    EXPECT_NE(run_with_bug("truncating_open_skips_drain", read_after_truncate), "");
  }
}

TEST(TruncatingOpenTest, IsNotRepeatedAfterAFailover) {
  WriterCluster cluster;
  const TestFile file = cluster.add_file();
  cluster.filter_replies<AddTruncatingWriter>(kPrimary, FrameAction::kDrop);
  const auto handle = cluster.client.open_file(file.id, kTruncating);
  cluster.run_briefly();
  cluster.crash_and_evict(kPrimary);
  cluster.client.write_file(handle.get(), 0, "x").get();
  EXPECT_EQ(cluster.collect_attributes(file.id).truncate_count, 1);
  EXPECT_EQ(cluster.observer.load_file(file.name).get(), "x");
}

TEST(WriteOnlyWriterTest, ItsMountIsAskedForWritebacksOnlyOnceItCanMap) {
  constexpr OpenOptions kWriteOnly{.is_writable = true, .required_access = W_OK};
  const auto count_updates = [&](OpenOptions second_open, bool is_creator) {
    WriterCluster cluster;
    const EntryName name = cluster.make_name();
    if (!is_creator) cluster.observer.store_file(name, "").get();
    cluster.client.create_file(name, kWriteOnly).get();
    const FileId file = cluster.observer.look_up(name).get().id;
    cluster.client.open_file(file, second_open).get();
    cluster.take_requests();
    cluster.observer.call(&FileSystem::update_mounts, file, MountAction::kWriteBack).get();
    return count_requests<UpdateMount>(cluster.take_requests());
  };
  for (const bool is_creator : {false, true}) {
    EXPECT_EQ(count_updates(kWriteOnly, is_creator), 0);
    EXPECT_EQ(count_updates(kWritable, is_creator), 1);
    EXPECT_EQ(run_with_bug("read_access_not_registered",
                           [&] { return count_updates(kWritable, is_creator); }),
              0);
  }
}

TEST(WriteOnlyWriterTest, SearchForReadersCallsNoWriter) {
  for (const int access : {W_OK, R_OK | W_OK}) {
    WriterCluster cluster;
    const TestFile file = cluster.add_file();
    cluster.client.open_file(file.id, {.is_writable = true, .required_access = access}).get();
    cluster.take_requests();
    EXPECT_EQ(cluster.observer.call(&FileSystem::update_mounts, file.id, MountAction::kFindReaders)
                  .get_code(),
              access == W_OK ? 0 : EBUSY);
    EXPECT_EQ(count_requests<UpdateMount>(cluster.take_requests()), 0);
  }
}

TEST(TransactionReplyTest, RenameReturnsOnceItsTargetHasCommitted) {
  WriterCluster cluster;
  const TestFile file = cluster.add_file();
  const EntryName target = cluster.make_name(kOtherShard);
  cluster.filter_replies<LinkEntry>(kOtherShard.primary, FrameAction::kHold);
  const auto rename = cluster.client.rename_entry(file.name, target);
  cluster.run_briefly();
  EXPECT_FALSE(rename.is_ready());
  cluster.release_frames();
  cluster.filter_requests<Replicate>(kPrimary, FrameAction::kDrop);
  cluster.run_briefly();
  ASSERT_TRUE(rename.is_ready());
  rename.get();
  cluster.crash_and_evict(kPrimary);
  EXPECT_EQ(cluster.observer.look_up(file.name).get_code(), ENOENT);
  EXPECT_EQ(cluster.observer.load_file(target).get(), "data");
}

/// The client has written two files of two chunks, each after a header of `header_size` bytes.
class PatternCluster : public WriterCluster {
 public:
  explicit PatternCluster(uint64_t header_size = 0)
      : WriterCluster(make_options()), header_size_(header_size) {
    for (int count = 0; count < 2; ++count) close_handle(write_array(make_name()));
    take_requests();
  }

  FileHandle write_array(const EntryName& name) const {
    const FileHandle handle = client.create_file(name).get();
    const std::array<uint64_t, 4> offsets = {0, header_size_, kChunkSize, contents.size()};
    for (size_t index = 0; index + 1 < offsets.size(); ++index) {
      client
          .write_file(handle, offsets[index],
                      contents.substr(offsets[index], offsets[index + 1] - offsets[index]))
          .get();
    }
    return handle;
  }

  const std::string contents = make_contents(2 * kChunkSize - 1);

 private:
  static ClusterOptions make_options() {
    ClusterOptions options = make_test_options();
    options.chunk_size = kChunkSize;
    options.locality.places_locally = true;
    return options;
  }

  const uint64_t header_size_;
};

TEST(PredictedRangeTest, SavesAllRegistrationsOfALargeFile) {
  for (const uint64_t header_size : {0, 8}) {
    PatternCluster cluster(header_size);
    const EntryName name = cluster.make_name();
    cluster.close_handle(cluster.write_array(name));
    const std::vector<FrameSummary> requests = cluster.take_requests();
    EXPECT_EQ(count_requests<AddWriter>(requests), 0);
    EXPECT_EQ(count_requests<WriteData>(requests), header_size == 0 ? 0 : 2);
    EXPECT_EQ(cluster.observer.load_file(name).get(), cluster.contents);
  }
}

TEST(PredictedRangeTest, EndsWithTheFirstSmallFile) {
  PatternCluster cluster;
  for (const size_t remote_write_count : {0, 1}) {
    const EntryName name = cluster.make_name();
    cluster.client.store_file(name, "small").get();
    EXPECT_EQ(count_requests<WriteData>(cluster.take_requests()), remote_write_count);
    EXPECT_EQ(cluster.observer.load_file(name).get(), "small");
  }
}

TEST(PredictedRangeTest, SurvivesItsWriter) {
  PatternCluster cluster;
  const EntryName name = cluster.make_name();
  cluster.write_array(name);
  cluster.crash_and_evict(kClient);
  EXPECT_EQ(cluster.observer.load_file(name).get(), cluster.contents);
}

TEST(PredictedRangeTest, AppendOfAnotherNodeFollowsTheUnpublishedWrites) {
  const auto is_at_end = [] {
    PatternCluster cluster;
    const EntryName name = cluster.make_name();
    const FileHandle writer = cluster.client.create_file(name).get();
    const FileHandle appender = cluster.observer.create_file(name).get();
    cluster.client.write_file(writer, 4, "data").get();
    return cluster.observer.append_file(appender, "x").get() == 8;
  };
  EXPECT_TRUE(is_at_end());
  EXPECT_FALSE(run_with_bug("creator_not_polled", is_at_end));
}

}  // namespace
}  // namespace mayfly
