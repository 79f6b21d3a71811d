#include "cluster/placement/chunk_map.h"

#include <algorithm>

namespace mayfly {
namespace {

ShardId get_local_shard(const Layout& layout, const LocalRange& range, uint64_t chunk_index) {
  const uint64_t offset = chunk_index % layout.shard_count * range.shard_stride;
  return {static_cast<uint32_t>((range.first_shard.value + offset) % layout.shard_count)};
}

}  // namespace

ChunkPiece ChunkMap::find_piece(uint64_t offset) const {
  const uint64_t chunk_index = offset / layout.chunk_size;
  uint64_t end = (chunk_index + 1) * layout.chunk_size;
  if (local_range && offset < local_range->begin) {
    end = std::min(end, local_range->begin);
  } else if (local_range && offset < local_range->end) {
    return {offset, end, get_local_shard(layout, *local_range, chunk_index), true};
  }
  return {offset, end, layout.get_chunk_shard(file, chunk_index)};
}

std::vector<ChunkPiece> ChunkMap::split_range(uint64_t begin, uint64_t end) const {
  std::vector<ChunkPiece> pieces;
  for (; begin < end; begin = pieces.back().end) {
    ChunkPiece& piece = pieces.emplace_back(find_piece(begin));
    piece.end = std::min(piece.end, end);
  }
  return pieces;
}

std::vector<ShardId> ChunkMap::list_shards(uint64_t offset, uint64_t chunk_limit) const {
  std::vector<ShardId> shards;
  const auto add_shards = [&](uint64_t begin, uint64_t end) {
    // This many chunks include a whole round of either walk.
    for (uint32_t count = 0; count < 2 * layout.shard_count; ++count) {
      if (begin >= end || begin / layout.chunk_size >= chunk_limit) break;
      const ChunkPiece piece = find_piece(begin);
      shards.push_back(piece.shard);
      begin = piece.end;
    }
  };
  const LocalRange range = local_range.value_or(LocalRange());
  add_shards(offset, range.begin);
  add_shards(std::max(offset, range.begin), range.end);
  add_shards(std::max(offset, range.end), UINT64_MAX);
  std::ranges::sort(shards);
  shards.erase(std::ranges::unique(shards).begin(), shards.end());
  return shards;
}

}  // namespace mayfly
