#pragma once

// The size of a file that is being written. Writers publish nothing for a reader: the reader's
// request makes the primary ask them. That takes no latch, because a write in flight may wait for
// it, and concurrent requests share one round of calls.

#include "metadata/metadata_shard.h"
#include "metadata/protocol/growth_messages.h"

namespace mayfly {

Task<Result<InodeState>> serve_request(MetadataOperation operation, const ExtendFile& request);
Task<Status> serve_request(MetadataOperation operation, const AwaitWrites& request);

/// Extends the size of `file` over the writes that have returned on nodes other than the sender.
/// The writes of an evicted node are left to `recover_inode`.
Task<Status> collect_progress(MetadataOperation operation, FileId file);

/// Waits until `attempt` can write no more or its node is evicted, and extends the size of `file`
/// over the writes that the node reports.
Task<Status> wait_for_append(MetadataShard& shard, FileId file, AppendId attempt);

}  // namespace mayfly
