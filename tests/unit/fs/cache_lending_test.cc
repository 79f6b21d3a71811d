#include <sys/mman.h>

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "fs/cache/block_cache.h"

namespace mayfly {
namespace {

TEST(CacheLendingTest, SuspendedTableLosesItsBlocksAndTheirMemory) {
  void* mapping = mmap(nullptr, kMiB, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const absl::Cleanup unmap = [mapping] { munmap(mapping, kMiB); };
  const std::span region(static_cast<std::byte*>(mapping), kMiB);
  BlockCache cache(region, 0);
  BlockTable table(region);
  const BlockKey key{FileId{1}};
  table.insert_block(key, {},
                     [](std::span<std::byte> bytes) { std::ranges::fill(bytes, std::byte{1}); });

  Simulation simulation;
  SimulatedExecutor executor(simulation);
  const uint64_t released_bytes = executor.run_task(cache.suspend_table());
  EXPECT_EQ(released_bytes, table.get_capacity() * kBlockSize);
  EXPECT_FALSE(table.contains(key));
  EXPECT_EQ(std::ranges::count(region.first(released_bytes), std::byte{1}), 0);

  // During the release, the kernel would replace the bytes of a new block with zeros.
  const std::array contents = {std::byte{1}};
  cache.insert_first_blocks({.id = key.file, .size = contents.size()}, kBlockSize,
                            make_blocks(0, contents));
  EXPECT_FALSE(table.contains(key));
}

TEST(CacheLendingTest, NodeCachesNothingWhileItsStoreIsFull) {
  ClusterOptions options = make_test_options();
  options.budget.block_cache_bytes = kMiB;
  TestCluster cluster(options);
  const TestFile file = cluster.add_file(make_contents(4 * kBlockSize));
  const FileHandle handle = cluster.client.open_file(file.id).get();
  const auto is_third_read_cached = [&] {
    cluster.run_for(2s);
    for (int index = 0; index < 3; ++index) {
      cluster.take_requests();
      cluster.client.read_file(handle).get();
    }
    return cluster.take_requests().empty();
  };
  Store& store = cluster.get_node(kClient).get_store();
  const auto filler_bytes = static_cast<int64_t>(options.budget.store_bytes);
  EXPECT_TRUE(is_third_read_cached());
  store.charge_metadata(filler_bytes);
  EXPECT_FALSE(is_third_read_cached());
  store.charge_metadata(-filler_bytes);
  EXPECT_TRUE(is_third_read_cached());
}

TEST(CacheLendingTest, WriteIsNotRefusedBeforeTheCacheHasLentItsMemory) {
  const auto write_to_filled_store = [] {
    ClusterOptions options = make_test_options();
    options.budget.block_cache_bytes = kMiB;
    TestCluster cluster(options);
    const FileHandle handle = cluster.client.create_file(cluster.make_name()).get();
    cluster.run_for(100ms);  // The next check of the free space is at 500 ms.
    Store& store = cluster.get_node(kPrimary).get_store();
    const auto filler_bytes = static_cast<int64_t>(options.budget.store_bytes);
    store.charge_metadata(filler_bytes);
    const auto write = cluster.client.write_file(handle, 0, "data");
    cluster.run_for(200ms);
    store.charge_metadata(-filler_bytes);  // A simulated cache has no pages to lend.
    return write.get_code();
  };
  EXPECT_EQ(write_to_filled_store(), 0);
  EXPECT_EQ(run_with_bug("refusal_precedes_lending", write_to_filled_store), ENOSPC);
}

}  // namespace
}  // namespace mayfly
