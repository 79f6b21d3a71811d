#pragma once

// The size of a file that is being written. Writers publish nothing for a reader: the reader's
// request makes the primary ask them. That takes no latch, because a write in flight may wait for
// it, and concurrent requests share one round of calls.

#include "metadata/growth_messages.h"
#include "metadata/metadata_shard.h"

namespace mayfly {

Task<Result<InodeState>> serve_request(MetadataOperation operation, const ExtendFile& request);
Task<Status> serve_request(MetadataOperation operation, const AwaitWrites& request);

/// Extends the size of `file` over the writes that have returned on nodes other than the sender.
/// The writes of an evicted node are left to `recover_inode`.
Task<Status> collect_progress(MetadataOperation operation, FileId file);

/// Returns whether `request` must wait for the append of another node that may yet get ENOSPC.
/// Only the last range can be cancelled, and any other would remain as zeros.
bool has_pending_append(MetadataOperation operation, const Inode& inode,
                        const ReserveAppend& request);

/// Returns once `has_pending_append` is false, or after a short timeout.
Task<Status> wait_for_pending_append(MetadataOperation operation, const ReserveAppend& request);

}  // namespace mayfly
