#include "fs/cache/block_table.h"

#include <thread>
#include <vector>

#include <gtest/gtest.h>

namespace mayfly {
namespace {

constexpr FileId kFile{7};

void insert_filled_block(BlockTable& table, uint64_t version, uint64_t index) {
  table.insert_block({kFile, version, index}, {index}, [&](std::span<std::byte> bytes) {
    std::ranges::fill(bytes, static_cast<std::byte>(index));
  });
}

TEST(BlockTableTest, CopiesUpToTheFirstMissingBlockOfTheVersion) {
  std::vector<std::byte> region(kMiB);
  BlockTable table(region);
  for (const uint64_t index : {1, 2, 4}) insert_filled_block(table, 1, index);
  std::vector<std::byte> output(4 * kBlockSize);
  ASSERT_EQ(table.copy_bytes(kFile, 1, 2 * kBlockSize - 1, output), kBlockSize + 1);
  EXPECT_EQ(output[0], std::byte{1});
  EXPECT_EQ(output[kBlockSize], std::byte{2});
  EXPECT_EQ(table.copy_bytes(kFile, 2, kBlockSize, output), 0);
}

TEST(BlockTableTest, BlockThatIsNotRetainedOutlastsOlderRetainedOnesForAWhile) {
  std::vector<std::byte> region(4 * kMiB);
  BlockTable table(region);
  const uint64_t capacity = table.get_capacity();
  uint64_t time = 0;
  const auto insert_blocks = [&](uint64_t count, bool is_retained) {
    for (; count > 0; --count, ++time)
      table.insert_block({kFile, 1, time}, {time, is_retained}, [](std::span<std::byte>) {});
  };
  insert_blocks(capacity, /*is_retained=*/true);
  insert_blocks(capacity / 4, /*is_retained=*/false);
  EXPECT_TRUE(table.contains({kFile, 1, capacity}));
  insert_blocks(capacity, /*is_retained=*/false);
  EXPECT_FALSE(table.contains({kFile, 1, capacity}));
  EXPECT_TRUE(table.contains({kFile, 1, capacity / 2}));
}

TEST(BlockTableTest, EmptyRegionCachesNothing) {
  BlockTable table;
  insert_filled_block(table, 1, 1);
  EXPECT_FALSE(table.contains({kFile, 1, 1}));
}

TEST(BlockTableTest, ConcurrentReplacementNeverYieldsATornBlock) {
  std::vector<std::byte> region(9 * kBlockSize);
  BlockTable table(region);
  std::atomic<size_t> hit_count = 0;
  const auto insert_and_read = [&] {
    std::vector<std::byte> output(kBlockSize);
    for (uint64_t step = 0; step < 5'000; ++step) {
      const uint64_t index = step % 100;
      insert_filled_block(table, 1, index);
      if (table.copy_bytes(kFile, 1, index * kBlockSize, output) == 0) continue;
      ++hit_count;
      ASSERT_EQ(std::ranges::count(output, static_cast<std::byte>(index)), kBlockSize);
    }
  };
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) thread = std::jthread(insert_and_read);
  threads.clear();
  EXPECT_GT(hit_count, 0);
}

}  // namespace
}  // namespace mayfly
