#include "fs/io/write_behind.h"

#include <random>

#include "file_system_fixture.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

class WriteBehindTest : public FileSystemTest {
 protected:
  ~WriteBehindTest() override {
    if (cluster.is_alive(kClient)) cluster.get_node(kClient).get_executor().stop();
  }

  void hold_writes() { cluster.filter_requests<WriteData>(kClient, FrameAction::kHold); }

  const std::unique_ptr<FileSystem> file_system = create_write_behind_file_system(
      cluster.get_node(kClient).get_executor(), client.get_file_system(), kMiB);
  const TestClient writer{cluster, kClient, file_system.get()};
  const FileHandle handle = writer.open_file(file.id, kWritable).get();
};

TEST_F(WriteBehindTest, WriteReturnsEarlyAndOtherOperationsWait) {
  const FileHandle reader = writer.open_file(file.id).get();
  writer.set_lock(handle, {.range = {LockType::kExclusive}}).get();
  hold_writes();
  writer.write_file(handle, 4, " more").get();
  const auto read = writer.read_file(reader);
  const auto lookup = writer.look_up(file.name);
  const auto append = writer.append_file(handle, "");
  const auto unlock = writer.set_lock(handle, {});
  const auto flush = writer.call(&FileSystem::flush_file, handle);
  cluster.run_briefly();
  EXPECT_FALSE(unlock.is_ready() || flush.is_ready());
  cluster.release_frames();
  EXPECT_EQ(read.get(), "data more");
  EXPECT_EQ(lookup.get().size, 9);
  EXPECT_EQ(append.get(), 9);
  flush.get();
  cluster.crash_and_evict(kClient);
  EXPECT_EQ(observer.load_file(file.name).get(), "data more");
}

// See journal/bugs/core-stalled-writes-fill-front-ends.md.
TEST_F(WriteBehindTest, WritesToAnUnavailableShardDelayNoOtherWrite) {
  const FileHandle intact = writer.create_file(cluster.make_name(kOtherShard)).get();
  cluster.pause_node(kPrimary);
  cluster.pause_and_evict(kBackup);
  const auto stalled_write = writer.write_file(handle, 0, make_contents(kMiB));
  const auto write = writer.write_file(intact, 0, "data");
  cluster.run_for(20s);
  ASSERT_TRUE(write.is_ready());
  EXPECT_EQ(write.get_code(), 0);
  EXPECT_EQ(writer.read_file(intact).get(), "data");
}

TEST_F(WriteBehindTest, TruncateRemovesEarlierWrites) {
  const auto check_truncate = [&](auto truncate_file) {
    hold_writes();
    for (int count = 0; count < 2; ++count) writer.write_file(handle, 0, "removed").get();
    const auto truncate = truncate_file();
    cluster.run_briefly();
    cluster.release_frames();
    truncate.get();
    EXPECT_EQ(writer.read_file(handle).get(), "");
  };
  const OpenOptions truncating{.is_writable = true, .truncates = true};
  check_truncate([&] { return writer.set_attributes(file.id, {.size = 0}); });
  check_truncate([&] { return writer.open_file(file.id, truncating); });
  check_truncate([&] { return writer.create_file(file.name, truncating); });
}

TEST_F(WriteBehindTest, OverlappingWritesKeepTheirOrderAcrossFailover) {
  std::string expected = make_contents(200'000);
  writer.write_file(handle, 0, expected).get();
  std::mt19937 random(1);
  for (uint64_t seed = 2; seed < 300; ++seed) {
    const std::string contents = make_contents(1 + random() % 50'000, seed);
    const uint64_t offset = random() % (expected.size() - contents.size());
    expected.replace(offset, contents.size(), contents);
    writer.write_file(handle, offset, contents).get();
    if (seed == 295) cluster.crash_and_evict(kPrimary);
  }
  writer.close_file(handle).get();
  EXPECT_TRUE(observer.load_file(file.name).get() == expected);
}

TEST_F(WriteBehindTest, MergesConsecutiveSmallWrites) {
  const std::string expected = make_contents(1000);
  cluster.take_requests();
  hold_writes();
  for (size_t offset = 0; offset < expected.size(); offset += 10) {
    writer.write_file(handle, offset, expected.substr(offset, 10)).get();
  }
  cluster.release_frames();
  writer.close_file(handle).get();
  EXPECT_EQ(count_requests<WriteData>(cluster.take_requests()), 9);
  EXPECT_EQ(observer.load_file(file.name).get(), expected);
}

TEST_F(WriteBehindTest, WriteWaitsForMemory) {
  hold_writes();
  writer.write_file(handle, 0, make_contents(600'000)).get();
  const auto write = writer.write_file(handle, 600'000, make_contents(600'000));
  cluster.run_briefly();
  EXPECT_FALSE(write.is_ready());
  cluster.release_frames();
  EXPECT_EQ(write.get_code(), 0);
}

TEST_F(WriteBehindTest, FailureReachesEveryLaterCallAndMarksTheFile) {
  writer.set_lock(handle, {.range = {LockType::kExclusive}}).get();
  cluster.pause_and_evict(kClient);
  const std::stop_source interruption;
  observer
      .set_lock(observer.open_file(file.id).get(), {.range = {LockType::kShared}},
                interruption.get_token())
      .get();
  cluster.rejoin_node(kClient);
  writer.write_file(handle, 0, "lost").get();
  EXPECT_EQ(writer.call(&FileSystem::flush_file, handle).get_code(), EIO);
  EXPECT_EQ(writer.write_file(handle, 0, "late").get_code(), EIO);
  std::ignore = writer.set_lock(handle, {}).get_code();  // The unlock ends the fence.
  EXPECT_EQ(writer.append_file(handle, "late").get_code(), EIO);
  EXPECT_EQ(writer.close_file(handle).get_code(), EIO);
  EXPECT_TRUE(observer.look_up(file.name).get().is_damaged);
  EXPECT_EQ(observer.load_file(file.name).get_code(), EIO);
}

}  // namespace
}  // namespace mayfly
