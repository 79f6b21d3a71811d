#pragma once

// File locks. They are replicated records beside the inode, one for each owner, so they survive a
// failover. A lock ends with the lease id of its node.

#include "metadata/metadata_shard.h"

namespace mayfly {

Task<Result<SetLock::Reply>> serve_request(MetadataOperation operation, const SetLock& request);

/// Returns the disjoint, ascending `ranges` of one owner after it locks or unlocks `change`.
std::vector<LockRange> overlay_lock_range(std::span<const LockRange> ranges, LockRange change);

/// Returns whether a node other than the sender has an exclusive `flock` lock on `file`. The sender
/// then gets no delegation, under which it could grant shared locks itself.
bool is_locked_by_other_node(MetadataOperation operation, FileId file);

/// Makes `mutation` erase all locks on `file`.
void erase_locks(const MetadataShard& shard, Mutation& mutation, FileId file);

}  // namespace mayfly
