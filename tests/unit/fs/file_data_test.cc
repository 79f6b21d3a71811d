#include "file_system_fixture.h"
#include "metadata/protocol/messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

using namespace std::string_literals;

class FileDataTest : public FileSystemTest {
 protected:
  Attributes get_remote_attributes() const { return observer.look_up(file.name).get(); }

  const uint64_t chunk_size = cluster.get_layout().chunk_size;
  const FileHandle handle = client.open_file(file.id, kWritable).get();
};

TEST_F(FileDataTest, RandomWritesAndTruncatesFromAllNodesMatchModel) {
  Simulation& random = cluster.get_simulation();
  const auto draw_client = [&] {
    return cluster.get_client(random.draw_element(cluster.get_live_nodes()));
  };
  std::string expected = "data";
  for (int step = 0; step < 150; ++step) {
    const uint64_t offset = random.get_random_below(4 * chunk_size);
    if (random.draw_bool(0.25)) {
      draw_client().set_attributes(file.id, {.size = offset}).get();
      expected.resize(offset);
    } else {
      const uint64_t max_length = random.draw_element({uint64_t{10}, 2 * chunk_size});
      const std::string contents = make_contents(random.draw_between(1, max_length), step);
      draw_client().store_file(file.name, contents, offset).get();
      expected.resize(std::max(expected.size(), offset));
      expected.replace(offset, contents.size(), contents);
    }
    ASSERT_TRUE(draw_client().load_file(file.name).get() == expected) << "step " << step;
    // From here on, readers get delegations between the writes.
    if (step == 50) client.close_file(handle).get();
  }
}

TEST_F(FileDataTest, ConcurrentUnalignedWritesKeepEveryByte) {
  constexpr uint64_t kRecordSize = 777;
  const std::string expected = make_contents(300 * kRecordSize);
  std::vector<Future<FileId>> writes;
  for (uint64_t offset = 0; offset < expected.size();) {
    for (const NodeId node : cluster.get_live_nodes()) {
      const std::string record = expected.substr(offset, kRecordSize);
      writes.push_back(cluster.get_client(node).store_file(file.name, record, offset));
      offset += kRecordSize;
    }
  }
  for (const auto& write : writes) write.get();
  EXPECT_TRUE(observer.load_file(file.name).get() == expected);
}

TEST_F(FileDataTest, ConcurrentAppendsAreContiguousAndDisjoint) {
  std::vector<std::pair<std::string, Future<uint64_t>>> appends;
  for (const NodeId node : cluster.get_live_nodes()) {
    const TestClient writer = cluster.get_client(node);
    const FileHandle appender = writer.open_file(file.id, kWritable).get();
    for (int index = 0; index < 10; ++index) {
      const std::string record = make_contents(5001, appends.size());
      appends.emplace_back(record, writer.append_file(appender, record));
    }
  }
  std::multimap<uint64_t, std::string> records;
  for (const auto& [record, offset] : appends) records.emplace(offset.get(), record);
  std::string expected = "data";
  for (const auto& [offset, record] : records) {
    EXPECT_EQ(offset, expected.size());
    expected += record;
  }
  observer.call(&FileSystem::collect_attributes, file.id).get();
  EXPECT_TRUE(observer.load_file(file.name).get() == expected);
}

TEST_F(FileDataTest, WriterSeesItsSizeAtOnceAndOthersAfterFlush) {
  const Attributes initial = get_remote_attributes();
  const FileHandle reader = observer.open_file(file.id).get();
  client.write_file(handle, chunk_size, "tail").get();
  EXPECT_EQ(client.look_up(file.name).get().size, chunk_size + 4);
  client.call(&FileSystem::flush_file, handle).get();
  EXPECT_EQ(observer.read_file(reader, chunk_size - 1).get(), "\0tail"s);
  EXPECT_GT(get_remote_attributes().mtime_ns, initial.mtime_ns);
  EXPECT_GT(get_remote_attributes().version, initial.version);
}

TEST_F(FileDataTest, WritableHandleReadsUnflushedWritesOfAnotherNode) {
  const FileHandle reader = observer.open_file(file.id, kWritable).get();
  for (const uint64_t offset : {chunk_size, 5 * chunk_size}) {
    client.write_file(handle, offset, "tail").get();
    EXPECT_EQ(observer.read_file(reader, offset - 1).get(), "\0tail"s);
  }
}

TEST_F(FileDataTest, WritableHandleReadsUnflushedWritesAfterATruncate) {
  const FileHandle reader = observer.open_file(file.id, kWritable).get();
  observer.write_file(reader, 5 * chunk_size, "old end").get();
  client.set_attributes(file.id, {.size = 0}).get();
  client.write_file(handle, chunk_size, "tail").get();
  EXPECT_EQ(observer.read_file(reader, chunk_size, 4).get(), "tail");
}

TEST_F(FileDataTest, WritableHandleReadsUnflushedWritesAfterItsNodeRejoins) {
  cluster.pause_and_evict(kClient);
  cluster.rejoin_node(kClient);
  observer.write_file(observer.open_file(file.id, kWritable).get(), chunk_size, "tail").get();
  EXPECT_EQ(client.read_file(handle, chunk_size).get(), "tail");
  EXPECT_TRUE(client.call(&FileSystem::measure_attributes, file.id).get().has_several_writers);
}

TEST_F(FileDataTest, ConcurrentMeasurementsShareTheirQueries) {
  observer.open_file(file.id, kWritable).get();
  client.write_file(handle, 5 * chunk_size, "tail").get();
  const auto count_requests = [&](size_t call_count) {
    cluster.take_requests();
    std::vector calls = {observer.call(&FileSystem::measure_attributes, file.id)};
    while (calls.size() < call_count) {
      calls.push_back(observer.call(&FileSystem::measure_attributes, file.id));
    }
    for (const auto& call : calls) EXPECT_EQ(call.get().size, 5 * chunk_size + 4);
    return cluster.take_requests().size();
  };
  const size_t requests_per_measurement = count_requests(1);
  EXPECT_LE(count_requests(32), 32 + 4 * requests_per_measurement);
}

TEST_F(FileDataTest, CollectedAttributesIncludeUnflushedWrites) {
  client.write_file(handle, chunk_size, "tail").get();
  const Attributes attributes = observer.call(&FileSystem::collect_attributes, file.id).get();
  EXPECT_EQ(attributes.size, chunk_size + 4);
  EXPECT_TRUE(attributes.has_writer);
  client.call(&FileSystem::flush_file, handle).get();
  cluster.filter_requests<PublishWrites>(kClient, FrameAction::kDrop);
  client.close_file(handle).get();
  EXPECT_FALSE(observer.call(&FileSystem::collect_attributes, file.id).get().has_writer);
}

TEST_F(FileDataTest, ExplicitMtimeOutlastsClose) {
  client.write_file(handle, chunk_size, "tail").get();
  client.set_attributes(file.id, {.mode = 0100640, .mtime_ns = -5}).get();
  client.close_file(handle).get();
  cluster.run_briefly();
  EXPECT_EQ(get_remote_attributes().mtime_ns, -5);
  EXPECT_EQ(get_remote_attributes().mode, 0640);
  EXPECT_EQ(get_remote_attributes().size, chunk_size + 4);
}

TEST_F(FileDataTest, TruncatingOpenErasesDataAndDamageMark) {
  EXPECT_TRUE(client.set_attributes(file.id, {.marks_damaged = true}).get().is_damaged);
  EXPECT_TRUE(client.set_attributes(file.id, {.size = 3}).get().is_damaged);
  observer.open_file(file.id, {.is_writable = true, .truncates = true}).get();
  EXPECT_FALSE(get_remote_attributes().is_damaged);
  EXPECT_EQ(client.append_file(handle, "x").get(), 0);
  client.write_file(handle, 2, "y").get();
  EXPECT_EQ(client.read_file(handle).get(), "x\0y"s);
}

TEST_F(FileDataTest, FileMayReachButNotPassMaximumSize) {
  EXPECT_EQ(client.write_file(handle, kMaxFileSize - 3, "last").get_code(), EFBIG);
  EXPECT_EQ(client.set_attributes(file.id, {.size = kMaxFileSize + 1}).get_code(), EFBIG);
  client.write_file(handle, kMaxFileSize - 4, "last").get();
  EXPECT_EQ(client.append_file(handle, "x").get_code(), EFBIG);
  client.close_file(handle).get();
  EXPECT_EQ(observer.load_file(file.name, kMaxFileSize - 5).get(), "\0last"s);
  observer.set_attributes(file.id, {.size = 4}).get();
  observer.set_attributes(file.id, {.size = kMaxFileSize}).get();
  EXPECT_EQ(client.load_file(file.name, kMaxFileSize - 1).get(), "\0"s);
}

TEST(FragmentedFileTest, RangeWithMoreBlocksThanFitInAFrameIsBackfilledAndRead) {
  ClusterOptions options = make_test_options();
  options.chunk_size = kDefaultChunkSize;
  TestCluster cluster(options);
  const std::string expected = make_contents(kMaxFrameBufferCount + 2 * kBlockSize);
  BlockList blocks;
  for (uint64_t offset = 0; offset < expected.size(); ++offset) {
    blocks.push_back(make_blocks(offset, std::as_bytes(std::span(&expected[offset], 1))).front());
  }
  const TestFile file = cluster.add_file("");
  cluster.observer.set_attributes(file.id, {.size = expected.size()}).get();
  // Storing the blocks directly is much faster than one write for each.
  Node& backup = cluster.get_node(kBackup).get_stack();
  backup.find_copy(get_inode_shard(file.id), {kBackup, Epoch{1}})->write_blocks(file.id, blocks);

  cluster.crash_and_evict(kPrimary);
  EXPECT_TRUE(cluster.client.load_file(file.name).get() == expected);
  cluster.restore_protection();
  cluster.crash_and_evict(kBackup);
  EXPECT_TRUE(cluster.observer.load_file(file.name).get() == expected);
}

TEST_F(FileDataTest, EmptyRangesHaveNoEffect) {
  client.write_file(handle, 100, "").get();
  EXPECT_EQ(client.append_file(handle, "").get(), 4);
  EXPECT_EQ(client.read_file(handle, 1, 0).get(), "");
  EXPECT_EQ(client.read_file(handle, 100).get(), "");
  EXPECT_EQ(client.read_file(handle).get(), "data");
}

TEST_F(FileDataTest, RejectsOversizedRequestsAndDirectories) {
  const std::string oversized(kMaxIoSize + 1, 'x');
  EXPECT_EQ(client.write_file(handle, 0, oversized).get_code(), EINVAL);
  EXPECT_EQ(client.append_file(handle, oversized).get_code(), EINVAL);
  EXPECT_EQ(client.read_file(handle, 0, oversized.size()).get_code(), EINVAL);
  EXPECT_EQ(client.read_file(handle, UINT64_MAX).get_code(), EINVAL);
  EXPECT_EQ(client.open_file(kRootDirectory).get_code(), EISDIR);
  EXPECT_EQ(client.open_file(kRootDirectory, kWritable).get_code(), EISDIR);
  EXPECT_EQ(client.set_attributes(kRootDirectory, {.size = 0}).get_code(), EISDIR);
}

TEST_F(FileDataTest, RejectsReadOnlyAndClosedHandles) {
  const FileHandle reader = client.create_file(cluster.make_name(), {}).get();
  EXPECT_EQ(client.write_file(reader, 0, "x").get_code(), EBADF);
  EXPECT_EQ(client.append_file(reader, "x").get_code(), EBADF);
  client.close_file(handle).get();
  EXPECT_EQ(client.read_file(handle).get_code(), EBADF);
  EXPECT_EQ(client.write_file(handle, 0, "x").get_code(), EBADF);
  EXPECT_EQ(client.set_lock(handle, {}).get_code(), EBADF);
  EXPECT_EQ(client.call(&FileSystem::flush_file, handle).get_code(), EBADF);
  EXPECT_EQ(client.close_file(handle).get_code(), EBADF);
}

TEST_F(FileDataTest, CloseWaitsForWriteInFlight) {
  std::ignore = client.write_file(handle, chunk_size, "tail");
  client.close_file(handle).get();
  EXPECT_EQ(observer.load_file(file.name, chunk_size).get(), "tail");
}

TEST_F(FileDataTest, UnlinkedFileStaysWritable) {
  observer.unlink_file(file.name).get();
  cluster.run_for(3s);
  client.write_file(handle, chunk_size, "tail").get();
  cluster.crash_and_evict(kPrimary);
  cluster.run_for(3s);
  EXPECT_EQ(client.read_file(handle, 0, 4).get(), "data");
  EXPECT_EQ(client.read_file(handle, chunk_size).get(), "tail");
}

TEST_F(FileDataTest, HandleWorksAfterItsNodeRejoins) {
  client.write_file(handle, chunk_size, "before").get();
  cluster.pause_and_evict(kClient);
  cluster.rejoin_node(kClient);
  client.append_file(handle, " after").get();
  client.close_file(handle).get();
  EXPECT_EQ(observer.load_file(file.name, chunk_size).get(), "before after");
}

TEST_F(FileDataTest, HandleOutlastsAnUnlinkDuringEviction) {
  cluster.pause_and_evict(kClient);
  observer.look_up(file.name).get();  // Ends the registration of the evicted writer.
  observer.unlink_file(file.name).get();
  cluster.run_briefly();
  cluster.rejoin_node(kClient);
  EXPECT_EQ(client.read_file(handle).get_code(), 0);
  EXPECT_EQ(client.write_file(handle, chunk_size, "x").get_code(), 0);
}

using FencedFileSystemTest = FileSystemTest;

TEST_F(FencedFileSystemTest, HasNoEffectOnceItsLeaseIdHasEnded) {
  SimulatedNode& node = cluster.get_node(kClient);
  const auto file_system =
      node.get_stack().create_fenced_file_system(node.get_membership().get_lease_id());
  const TestClient fenced(cluster, kClient, file_system.get());
  const FileHandle handle = fenced.open_file(file.id, kWritable).get();
  fenced.write_file(handle, 0, "valid").get();

  cluster.evict_without_notice(kClient);
  const auto write_in_flight = fenced.write_file(handle, 0, "stale");
  cluster.rejoin_node(kClient);
  EXPECT_EQ(write_in_flight.get_code(), EIO);
  EXPECT_EQ(fenced.read_file(handle).get_code(), EIO);
  EXPECT_EQ(fenced.set_attributes(file.id, {.size = 0}).get_code(), EIO);
  EXPECT_EQ(fenced.rename_entry(file.name, {kRootDirectory, "moved"}).get_code(), EIO);
  EXPECT_EQ(fenced.unlink_file(file.name).get_code(), EIO);
  fenced.close_file(handle).get();
  EXPECT_EQ(client.load_file(file.name).get(), "valid");
}

TEST_F(FileDataTest, LookupDoesNotWaitForUncommittedDataOfItsShard) {
  const TestFile neighbour = cluster.add_file("data", kOtherShard);
  const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
  cluster.filter_requests<Replicate>(kOtherShard.primary, FrameAction::kHold);
  const auto write = client.write_file(handle, offset, "tail");
  cluster.run_briefly();
  const auto lookup = client.look_up(neighbour.name);
  cluster.run_briefly();
  EXPECT_TRUE(lookup.is_ready());
  EXPECT_FALSE(write.is_ready());
}

}  // namespace
}  // namespace mayfly
