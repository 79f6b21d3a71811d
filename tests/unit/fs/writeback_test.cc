// The masked writes of a mapping's writeback, and the times that delayed writes leave.

#include "file_system_fixture.h"
#include "metadata/writers/eviction_log.h"

namespace mayfly {
namespace {

/// Starts to store "X" at offset 0.
auto write_back_byte(const TestClient& client, FileHandle handle) {
  static constexpr std::array kBytes{std::byte{'X'}};
  static const ByteMask first_byte_mask = [] {
    ByteMask mask;
    mask.add_offset(0);
    return mask;
  }();
  return client.call(&FileSystem::write_masked_bytes, handle, uint64_t{0},
                     std::span<const std::byte>(kBytes), std::cref(first_byte_mask));
}

TEST(WritebackTest, RevokedLockFencesTheWritebacksOfEveryHandleOfTheFile) {
  constexpr FileLock kLock{{LockKind::kFlock}, {LockType::kExclusive}};
  for (const bool has_lock_file : {false, true}) {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data");
    const FileId locked_file = has_lock_file ? cluster.add_file().id : file.id;
    const TestClient holder = cluster.client.with_process(10);
    const FileHandle lock_handle = holder.open_file(locked_file).get();
    const FileHandle holder_handle =
        holder.open_file(file.id, {.is_writable = has_lock_file}).get();
    holder.open_file(file.id, {.is_writable = true, .required_access = W_OK}).get();
    const FileHandle mapped_handle = cluster.client.open_file(file.id, kWritable).get();
    holder.set_lock(lock_handle, kLock).get();
    cluster.pause_and_evict(kClient);
    cluster.run_for(kGracePeriod + 1s);
    cluster.observer.set_lock(cluster.observer.open_file(locked_file).get(), kLock).get();
    cluster.rejoin_node(kClient);

    EXPECT_EQ(write_back_byte(cluster.client, mapped_handle).get_code(), EIO);
    EXPECT_EQ(cluster.observer.read_file(cluster.observer.open_file(file.id).get()).get(), "data");
    holder.close_file(has_lock_file ? holder_handle : lock_handle).get();
    EXPECT_EQ(write_back_byte(cluster.client, mapped_handle).get_code(), 0);
  }
}

TEST(DelayedProgressTest, CloseKeepsTheMtimeOfAnotherNodesLaterWrite) {
  for (const bool is_polled : {false, true}) {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data");
    const FileHandle first = cluster.client.open_file(file.id, kWritable).get();
    const FileHandle second = cluster.observer.open_file(file.id, kWritable).get();
    cluster.client.write_file(first, cluster.get_layout().chunk_size, "first").get();
    cluster.run_for(1s);
    if (is_polled) cluster.observer.call(&FileSystem::measure_attributes, file.id).get();
    cluster.observer.write_file(second, 0, "second").get();
    cluster.observer.close_file(second).get();
    const int64_t mtime_ns =
        cluster.observer.call(&FileSystem::get_attributes_for_opening, file.id).get().mtime_ns;
    EXPECT_GE(cluster.client.look_up(file.name).get().mtime_ns, mtime_ns);
    cluster.client.close_file(first).get();
    EXPECT_GE(cluster.observer.look_up(file.name).get().mtime_ns, mtime_ns);
  }
}

TEST(DelayedProgressTest, CloseKeepsAnMtimeThatAnotherNodeHasSet) {
  TestCluster cluster;
  const TestFile file = cluster.add_file("data");
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
  cluster.client.write_file(handle, cluster.get_layout().chunk_size, "data").get();
  cluster.observer.set_attributes(file.id, {.mtime_ns = 1000}).get();
  cluster.client.close_file(handle).get();
  EXPECT_EQ(cluster.observer.look_up(file.name).get().mtime_ns, 1000);
}

/// The client overwrites data beyond chunk 0 of a file whose mtime is `kOldMtimeNs`.
struct CrashedOverwriteTest : testing::Test {
  static constexpr int64_t kOldMtimeNs = 1000;

  CrashedOverwriteTest() {
    cluster.observer.set_attributes(file.id, {.size = 2 * offset, .mtime_ns = kOldMtimeNs}).get();
    handle = cluster.client.open_file(file.id, kWritable).get();
  }

  void overwrite_data() const { cluster.client.write_file(handle, offset, "data").get(); }

  int64_t crash_and_get_mtime() {
    cluster.crash_and_evict(kClient);
    return cluster.observer.look_up(file.name).get().mtime_ns;
  }

  TestCluster cluster;
  const TestFile file = cluster.add_file("data");
  const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
  FileHandle handle;
};

TEST_F(CrashedOverwriteTest, CrashSetsTheMtime) {
  overwrite_data();
  EXPECT_GT(crash_and_get_mtime(), kOldMtimeNs);
}

TEST_F(CrashedOverwriteTest, CrashOfAnIdleWriterKeepsTheMtime) {
  EXPECT_EQ(crash_and_get_mtime(), kOldMtimeNs);
}

TEST_F(CrashedOverwriteTest, CrashKeepsAnMtimeThatFollowsTheLastWrite) {
  overwrite_data();
  cluster.client.set_attributes(file.id, {.mtime_ns = 2000}).get();
  EXPECT_EQ(crash_and_get_mtime(), 2000);
}

TEST_F(CrashedOverwriteTest, CrashReplacesAnMtimeThatAWriteFollows) {
  overwrite_data();
  cluster.observer.set_attributes(file.id, {.mtime_ns = 2000}).get();
  overwrite_data();
  EXPECT_GT(crash_and_get_mtime(), 2000);
}

}  // namespace
}  // namespace mayfly
