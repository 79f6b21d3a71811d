#pragma once

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Creates an entry, its inode and its data in one mutation, or fails with EEXIST. The file has no
/// writer and no holder. The sender must hold the directory as for `CreateEntry`.
struct CreateWholeFile {
  MAYFLY_SHARD_REQUEST("metadata.create_whole_file", kData, kMutate);
  using Reply = Empty;

  EntryName name;
  uint32_t mode = 0;
  int64_t mtime_ns = 0;
  uint64_t size = 0;  ///< At most one chunk.
  BlockList blocks;

  bool is_valid() const { return are_blocks_within(blocks, 0, size); }
  Space estimate_space() const {
    return estimate_block_space(blocks) + estimate_metadata_space(name.name.size());
  }
  uint64_t count_data_bytes() const { return size; }
  std::optional<FileRange> find_created_range(const ShardStore& store) const;
};

Task<Status> serve_request(MetadataOperation operation, CreateWholeFile& request);

}  // namespace mayfly
