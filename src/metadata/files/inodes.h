#pragma once

// Reading inodes, granting them to nodes, and changing their attributes.

#include "metadata/metadata_shard.h"

namespace mayfly {

Task<Result<InodeGrant>> serve_request(MetadataOperation operation, const GetInode& request);
Task<Result<InodeState>> serve_request(MetadataOperation operation, const SetAttributes& request);

/// Applies `request` to `inode`, which the caller adds to `mutation`. With `truncates`, the holders
/// must have been drained, and `recover_inode` erases the data in other shards afterwards.
void apply_attribute_change(MetadataOperation operation, Mutation& mutation,
                            const SetAttributes& request, Inode& inode, bool truncates);

InodeState make_inode_state(FileId file, const Inode& inode);

/// Finishes an interrupted truncate, rebuilds the size after a writer's eviction, and returns the
/// inode. The caller holds the latch of `file`.
Task<Result<Inode>> recover_inode(MetadataShard& shard, FileId file);

/// Makes the sender a holder of `inode`, with a delegation unless another node is a writer.
Hold grant_hold(MetadataOperation operation, FileId file, const Inode& inode);

/// Recovers the inode and grants it. Unless the operation is read-only, the caller holds the latch.
Task<Result<InodeGrant>> grant_inode(MetadataOperation operation, FileId file,
                                     bool is_for_reader = false);

/// Describes `hold`, which the holder table already has, and tries to add a grant for `reader`.
InodeGrant make_inode_grant(MetadataShard& shard, FileId file, const Inode& inode, Hold hold,
                            std::optional<NodeId> reader);

/// Returns whether `inode` has no writer and needs no `recover_inode`.
bool is_inode_settled(const MetadataShard& shard, const Inode& inode);

}  // namespace mayfly
