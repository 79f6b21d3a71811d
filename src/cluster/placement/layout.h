#pragma once

// Maps names, inodes and chunks to shards. Every node must compute the same results.

#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "base/units.h"

namespace mayfly {

inline constexpr uint32_t kShardsPerNode = 64;
inline constexpr uint64_t kDefaultChunkSize = 4 * kMiB;

/// The high bits of a file id name the inode's shard; the low bits count that shard's inodes.
inline constexpr int kFileSerialBits = 44;

constexpr FileId make_file_id(ShardId shard, uint64_t serial) {
  return {uint64_t{shard.value} << kFileSerialBits | serial};
}

constexpr ShardId get_inode_shard(FileId file) {
  return {static_cast<uint32_t>(file.value >> kFileSerialBits)};
}

inline constexpr FileId kRootDirectory = make_file_id({0}, 1);
/// The root of a second tree, for the front ends' own files. No path leads to it.
inline constexpr FileId kHiddenDirectory = make_file_id({0}, 2);

struct Layout {
  uint32_t shard_count = 0;
  uint64_t chunk_size = kDefaultChunkSize;  ///< A multiple of `kBlockSize`.

  ShardId get_entry_shard(FileId directory, std::string_view name) const;

  /// Chunk 0 is in the inode's shard. Each aligned run of `shard_count` chunks visits every shard
  /// once.
  ShardId get_chunk_shard(FileId file, uint64_t chunk_index) const;
};

}  // namespace mayfly
