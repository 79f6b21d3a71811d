#pragma once

// Keeps an append across chunks whole. Its *head* is the part in the first chunk, and its *tail*
// the rest. The appender leaves a copy of the tail with the inode's primary before it writes the
// head. If it then fails, the primary writes the tail.

#include "metadata/files/append_state.h"

namespace mayfly {

Task<Status> serve_request(MetadataOperation operation, SetAppendTail& request);

/// Makes `mutation` erase the copy of the tail. The caller stores or erases `state`.
void erase_append_tail(Mutation& mutation, AppendState& state);

/// As above, and stores the state if it has a tail.
void erase_append_tail(const MetadataShard& shard, Mutation& mutation, FileId file);

/// Returns the sender of the append whose tail is stored, if there is one.
std::optional<LeasedNode> find_tail_owner(const MetadataShard& shard, FileId file);

/// Writes the tail if the file's data ends in its append, and erases the copy. It leaves the size
/// to the caller, who holds the latch of `file`. The append's attempt must have ended.
Task<Status> complete_append(MetadataShard& shard, FileId file);

}  // namespace mayfly
