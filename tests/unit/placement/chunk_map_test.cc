#include "cluster/placement/chunk_map.h"

#include <set>

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace mayfly {
namespace {

constexpr Layout kLayout{.shard_count = 12, .chunk_size = 8};
constexpr FileId kFile = make_file_id({5}, 1);

TEST(ChunkMapTest, LocalRangeSplitsItsFirstChunkAndWalksTheShardsOfOneNode) {
  const ChunkMap map{kLayout, kFile, LocalRange{3, 32, {6}, 4}};
  std::vector<std::tuple<uint64_t, uint64_t, uint32_t>> pieces;
  for (const ChunkPiece& piece : map.split_range(1, 35)) {
    pieces.emplace_back(piece.begin, piece.end, piece.shard.value);
  }
  const uint32_t hashed_shard = kLayout.get_chunk_shard(kFile, 4).value;
  const decltype(pieces) expected = {{1, 3, 5},   {3, 8, 6},   {8, 16, 10},
                                     {16, 24, 2}, {24, 32, 6}, {32, 35, hashed_shard}};
  EXPECT_EQ(pieces, expected);
}

RC_GTEST_PROP(ChunkMapTest, ListsExactlyTheShardsOfTheBytes, ()) {
  const uint64_t end = kLayout.chunk_size * *rc::gen::inRange(1, 30);
  const ChunkMap map{kLayout, kFile, LocalRange{*rc::gen::inRange<uint64_t>(0, end), end, {6}, 4}};
  const uint64_t first_offset = *rc::gen::inRange(0, 300);
  const uint64_t chunk_limit = *rc::gen::inRange(1, 50);
  std::set<ShardId> expected;
  for (uint64_t offset = first_offset; offset < chunk_limit * kLayout.chunk_size; ++offset) {
    expected.insert(map.find_piece(offset).shard);
  }
  RC_ASSERT(std::ranges::equal(map.list_shards(first_offset, chunk_limit), expected));
}

}  // namespace
}  // namespace mayfly
