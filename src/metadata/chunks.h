#pragma once

// File data: the requests for one chunk, and the operations on all chunks of a file.

#include "metadata/metadata_shard.h"

namespace mayfly {

Task<Result<WriteData::Reply>> serve_request(MetadataOperation operation, WriteData& request);
Task<Result<BlockList>> serve_request(MetadataOperation operation, const ReadData& request);
Task<Result<uint64_t>> serve_request(MetadataOperation operation, const GetDataEnd& request);
Task<Status> serve_request(MetadataOperation operation, const TrimData& request);

/// Makes `mutation` erase its shard's data of `file` from `offset` on.
void add_trim(Mutation& mutation, FileId file, uint64_t offset);

/// Erases the data of `file` from `offset` on, in the shards of its first `chunk_limit` chunks.
Task<Status> trim_chunks(MetadataShard& shard, FileId file, uint64_t offset, uint64_t chunk_limit);

/// Returns the size of `file` with all stored data, published or not.
Task<Result<uint64_t>> measure_size(MetadataShard& shard, FileId file, const Inode& inode);

}  // namespace mayfly
