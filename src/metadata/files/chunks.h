#pragma once

// File data: the requests for one chunk, and the operations on all chunks of a file.

#include "metadata/metadata_shard.h"

namespace mayfly {

Task<Result<WriteData::Reply>> serve_request(MetadataOperation operation, WriteData& request);
Task<Status> serve_request(MetadataOperation operation, const CheckWriteSpace& request);
Task<Result<BlockList>> serve_request(MetadataOperation operation, const ReadData& request);
Task<Result<uint64_t>> serve_request(MetadataOperation operation, const GetDataEnd& request);
Task<Status> serve_request(MetadataOperation operation, const TrimData& request);

/// Returns the total size of the blocks that `range` touches, which bounds the memory of its reply.
uint64_t count_block_bytes(FileRange range);

/// Returns whether the data of `file` can change only together with its version.
bool has_settled_data(const Attributes& file);

/// Returns whether the non-empty `range` is committed in the RAM of `shard`.
bool is_range_resident(const MetadataShard& shard, const InodeState& inode, FileRange range);

/// Returns the `blocks` of `range`, unless they exceed their part of a reply with `range_count`.
std::optional<BlockList> accept_compact_blocks(Result<BlockList> blocks, FileRange range,
                                               size_t range_count);

/// Returns the data of those of `ranges` that are in this shard's RAM, up to the size. It returns
/// none for a file with a writer, or if the reply's memory is not available at once.
Task<std::vector<std::optional<BlockList>>> read_settled_ranges(MetadataOperation operation,
                                                                const InodeGrant& grant,
                                                                std::span<const ByteRange> ranges);

/// Makes `mutation` erase its shard's data of `file` from `offset` on.
void add_trim(Mutation& mutation, FileId file, uint64_t offset);

/// Returns whether a shard other than the inode's may hold data of the file.
bool has_remote_chunks(const Inode& inode);

/// Erases the data from `offset` on in the shards of `chunks`, apart from the inode's.
Task<Status> trim_chunks(MetadataShard& shard, FileChunks chunks, uint64_t offset);

/// Returns the size of `file` with all stored data, published or not. It asks the shards of the
/// bytes from `offset` on, which must be at most `inode.size`.
Task<Result<uint64_t>> measure_size(MetadataShard& shard, FileId file, const Inode& inode,
                                    uint64_t offset);

}  // namespace mayfly
