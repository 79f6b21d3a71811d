#pragma once

// A file's size. A node registers as a writer before it writes, and publishes its highest offset
// when it flushes. If it is evicted first, the size is rebuilt from the chunks.

#include "metadata/metadata_shard.h"

namespace mayfly {

Task<Result<InodeGrant>> serve_request(MetadataOperation operation, const AddWriter& request);
Task<Result<PublishWrites::Reply>> serve_request(MetadataOperation operation,
                                                 const PublishWrites& request);

/// Serves `request` for a caller that holds the file's latch.
Task<Result<InodeGrant>> add_latched_writer(MetadataOperation operation, const AddWriter& request);

/// Applies `request` to `inode`, and returns whether that has changed it.
bool apply_registration(MetadataOperation operation, Inode& inode, const AddWriter& request);

/// Makes the sender the writer of the new `inode`.
void add_creator(MetadataOperation operation, Inode& inode, const CreateEntry& request);

bool is_evicted(const MetadataShard& shard, LeasedNode writer);
bool has_evicted_writer(const MetadataShard& shard, const Inode& inode);

/// Allows writes to `chunk_count` chunks, and returns whether that has changed `inode`.
/// Growth by a factor keeps the number of requests logarithmic in the file's size.
bool raise_chunk_limit(Inode& inode, uint64_t chunk_count);

/// Returns false, and changes nothing, if the sender is no writer or `progress` predates a
/// truncate.
bool apply_write_progress(MetadataOperation operation, Inode& inode, const WriteProgress& progress);

/// As `recover_inode`, but the result covers every completed flush. The many processes of a node
/// that write a shared file flush it without a message, once the node is among the inode's
/// `deferring_writers`. Whoever needs the size or the times first asks those nodes.
Task<Result<Inode>> collect_flushes(MetadataShard& shard, FileId file);

/// These remove registrations and rebuild the size: the first those of evicted nodes, the second
/// those of nodes that no longer have the file open. The caller holds the latch of `file`.
Task<Status> remove_evicted_writers(MetadataShard& shard, FileId file, Inode& inode);
Task<Status> poll_writers(MetadataShard& shard, FileId file);

}  // namespace mayfly
