// The masked writes of a mapping's writeback, and the times that delayed writes leave.

#include "file_system_fixture.h"
#include "metadata/eviction_log.h"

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
    if (has_lock_file) holder.open_file(file.id, kWritable).get();
    const FileHandle mapped_handle = cluster.client.open_file(file.id, kWritable).get();
    holder.set_lock(lock_handle, kLock).get();
    cluster.pause_and_evict(kClient);
    cluster.run_for(kGracePeriod + 1s);
    cluster.observer.set_lock(cluster.observer.open_file(locked_file).get(), kLock).get();
    cluster.rejoin_node(kClient);

    EXPECT_EQ(write_back_byte(cluster.client, mapped_handle).get_code(), EIO);
    EXPECT_EQ(cluster.observer.read_file(cluster.observer.open_file(file.id).get()).get(), "data");
    holder.close_file(lock_handle).get();
    EXPECT_EQ(write_back_byte(cluster.client, mapped_handle).get_code(), 0);
  }
}

TEST(WritebackTest, OutlastsEachPauseOfTheOtherOfTwoNodesAndFailsAfterItsCrash) {
  TestCluster cluster({.node_count = 2});
  const TestClient& client = cluster.observer;
  const FileHandle handle = client.create_file({kRootDirectory, "file"}).get();
  for (int count = 0; count < 3; ++count) {
    client.write_file(handle, 0, "data").get();
    cluster.pause_node(kSpare);
    const auto writeback = write_back_byte(client, handle);
    cluster.run_for(20s);
    cluster.rejoin_node(kSpare);
    EXPECT_EQ(writeback.get_code(), 0);
    EXPECT_EQ(client.read_file(handle).get(), "Xata");
  }
  cluster.crash_node(kSpare);
  EXPECT_NE(write_back_byte(client, handle).get_code(), 0);
  const TimePoint start_time = cluster.get_simulation().get_time();
  EXPECT_EQ(write_back_byte(client, handle).get_code(), EROFS);
  EXPECT_LT(cluster.get_simulation().get_time() - start_time, 1s);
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

}  // namespace
}  // namespace mayfly
