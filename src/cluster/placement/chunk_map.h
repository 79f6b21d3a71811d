#pragma once

#include <optional>
#include <vector>

#include "cluster/placement/layout.h"

namespace mayfly {

/// The bytes of a file that are placed on the shards of the node that wrote them, and not on the
/// walk of `Layout::get_chunk_shard`. Their chunk `i` is in shard `first_shard + i * shard_stride`.
struct LocalRange {
  uint64_t begin = 0;
  uint64_t end = 0;  ///< A multiple of the chunk size.
  ShardId first_shard;
  uint32_t shard_stride = 0;

  bool is_valid() const { return begin < end; }
};

/// Consecutive bytes of one chunk that belong to one shard.
struct ChunkPiece {
  uint64_t begin = 0;
  uint64_t end = 0;
  ShardId shard;
  bool is_in_local_range = false;
};

/// Maps the offsets of one file to shards.
struct ChunkMap {
  Layout layout;
  FileId file;
  std::optional<LocalRange> local_range;

  /// Returns the longest piece that starts at `offset`.
  ChunkPiece find_piece(uint64_t offset) const;

  std::vector<ChunkPiece> split_range(uint64_t begin, uint64_t end) const;

  /// Returns, once each, the shards of the bytes from `offset` up to chunk index `chunk_limit`.
  std::vector<ShardId> list_shards(uint64_t offset, uint64_t chunk_limit) const;
};

}  // namespace mayfly
