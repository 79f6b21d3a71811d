#pragma once

// File locks. They are replicated records beside the inode, one for each owner, so they survive a
// failover. A lock ends when its daemon is dead. That of a silent daemon lasts until a conflicting
// request after the grace period *revokes* it, together with the owner's other locks on the file.

#include "metadata/metadata_shard.h"
#include "metadata/protocol/lock_messages.h"

namespace mayfly {

Task<Result<SetLock::Reply>> serve_request(MetadataOperation operation, const SetLock& request);
Task<Result<bool>> serve_request(MetadataOperation operation, const ConfirmLocks& request);
Task<Result<TestLock::Reply>> serve_request(MetadataOperation operation, const TestLock& request);

/// Returns the disjoint, ascending `ranges` of one owner after it locks or unlocks `change`.
std::vector<LockRange> overlay_lock_range(std::span<const LockRange> ranges, LockRange change);

/// Returns whether a node other than the sender has an exclusive `flock` lock on `file`. The sender
/// then gets no delegation, under which it could grant shared locks itself.
bool is_locked_by_other_node(MetadataOperation operation, FileId file);

/// Returns whether any node has a stored exclusive `flock` lock on `file`, even a dead one.
bool has_exclusive_flock(const MetadataShard& shard, FileId file);

/// Returns the silent or rejoined nodes that have stored locks on `file` from an ended lease id.
std::vector<LeasedNode> list_evicted_lock_holders(const MetadataShard& shard, FileId file);

/// Makes `mutation` erase all locks on `file`.
void erase_locks(const MetadataShard& shard, Mutation& mutation, FileId file);

}  // namespace mayfly
