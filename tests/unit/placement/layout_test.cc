#include "cluster/placement/layout.h"

#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "cluster/placement/view.h"

namespace mayfly {
namespace {

TEST(LayoutTest, SpreadsEntriesEvenlyByNameAndByDirectory) {
  const Layout layout{.shard_count = 64};
  std::vector<int> counts_by_name(layout.shard_count);
  std::vector<int> counts_by_directory(layout.shard_count);
  for (uint64_t index = 0; index < 64'000; ++index) {
    ++counts_by_name[layout.get_entry_shard(kRootDirectory, fmt::format("{}.tif", index)).value];
    ++counts_by_directory[layout.get_entry_shard(make_file_id({3}, index), "0").value];
  }
  const auto is_near_mean = testing::Each(testing::AllOf(testing::Gt(850), testing::Lt(1150)));
  EXPECT_THAT(counts_by_name, is_near_mean);
  EXPECT_THAT(counts_by_directory, is_near_mean);
}

RC_GTEST_PROP(LayoutTest, ChunkWalkStartsAtTheInodeAndVisitsEveryShard, (uint32_t serial)) {
  const Layout layout{.shard_count = *rc::gen::inRange(1U, 700U)};
  const ShardId inode_shard{*rc::gen::inRange(0U, layout.shard_count)};
  const FileId file = make_file_id(inode_shard, serial);
  RC_ASSERT(layout.get_chunk_shard(file, 0) == inode_shard);
  const uint64_t first_index = *rc::gen::inRange<uint64_t>(0, 1ULL << 50) * layout.shard_count;
  std::set<ShardId> shards;
  for (uint64_t index = 0; index < layout.shard_count; ++index) {
    const ShardId shard = layout.get_chunk_shard(file, first_index + index);
    RC_ASSERT(shard.value < layout.shard_count);
    shards.insert(shard);
  }
  RC_ASSERT(shards.size() == layout.shard_count);
}

RC_GTEST_PROP(LayoutTest, ConsecutiveChunksHaveDifferentPrimaries, (uint32_t serial)) {
  const uint32_t node_count = *rc::gen::inRange(2U, 40U);
  const Layout layout{.shard_count = kShardsPerNode * node_count};
  const View view(std::vector<uint32_t>(node_count), layout.shard_count);
  const uint64_t first_index = *rc::gen::inRange<uint64_t>(0, 1000) * node_count;
  std::set<NodeId> primaries;
  for (uint64_t index = 0; index < node_count; ++index) {
    const ShardId shard = layout.get_chunk_shard(make_file_id({7}, serial), first_index + index);
    primaries.insert(view.get_assignment(shard).primary.node);
  }
  RC_ASSERT(primaries.size() == node_count);
}

TEST(LayoutTest, ChunksAtAnyPowerOfTwoStrideSpreadOverAllPrimaries) {
  constexpr uint32_t kNodeCount = 8;
  const Layout layout{.shard_count = kShardsPerNode * kNodeCount};
  for (uint64_t stride = 1; stride <= 1U << 20; stride *= 2) {
    std::vector<int> counts(kNodeCount);
    for (uint64_t index = 0; index < 8000; ++index) {
      ++counts[layout.get_chunk_shard(make_file_id({7}, 1), index * stride).value % kNodeCount];
    }
    ASSERT_THAT(counts, testing::Each(testing::Lt(1150))) << "stride " << stride;
  }
}

TEST(LayoutTest, FilesOfOneShardFollowDifferentWalks) {
  const Layout layout{.shard_count = 512};
  std::set<ShardId> second_shards;
  for (uint64_t serial = 1; serial <= 1000; ++serial) {
    second_shards.insert(layout.get_chunk_shard(make_file_id({0}, serial), 1));
  }
  EXPECT_GT(second_shards.size(), 230);  // There are 256 strides.
}

}  // namespace
}  // namespace mayfly
