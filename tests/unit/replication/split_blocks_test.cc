// Blocks that holes or overwrites have split into several extents with one buffer.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

TEST(SplitBlocksTest, FileWithManyHolesIsReadMergedAndReprotected) {
  ClusterOptions options = make_test_options();
  options.chunk_size = kMiB;
  TestCluster cluster(options);
  std::string contents = make_contents(kMiB);
  const TestFile file = cluster.add_file();
  cluster.filter_requests<Backfill>(kBackup, FrameAction::kDrop);
  cluster.pause_and_evict(kPrimary);
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
  cluster.client.write_file(handle, 0, contents).get();
  for (Allocation hole{64, 64, true, true, true}; hole.offset < kMiB; hole.offset += 512) {
    cluster.client.call(&FileSystem::allocate_range, handle, hole).get();
    contents.replace(hole.offset, hole.length, hole.length, '\0');
  }
  cluster.client.close_file(handle).get();
  EXPECT_TRUE(cluster.observer.load_file(file.name).get() == contents);
  cluster.crash_and_evict(kBackup);
  cluster.rejoin_node(kPrimary);
  EXPECT_TRUE(cluster.client.load_file(file.name).get() == contents);
  EXPECT_TRUE(cluster.compare_copies());
}

TEST(SplitBlocksTest, CopyOfPatchedFilesIsNoLargerThanItsSource) {
  TestCluster cluster;
  const auto count_used_bytes = [&] {
    uint64_t byte_count = 0;
    for (const NodeId node : cluster.get_live_nodes()) {
      byte_count += cluster.get_node(node).get_store().get_usage().used.total_bytes;
    }
    return byte_count;
  };
  for (uint64_t index = 0; index < 40; ++index) {
    const TestFile file = cluster.add_file(make_contents(15000));
    for (uint64_t field = 0; field <= index % 3; ++field) {
      cluster.client.store_file(file.name, "size", 4 + 40 * field).get();
    }
  }
  const uint64_t old_bytes = count_used_bytes();
  cluster.crash_and_evict(kPrimary);
  cluster.restore_protection();
  EXPECT_LE(count_used_bytes(), old_bytes * 101 / 100);
}

}  // namespace
}  // namespace mayfly
