#pragma once

// Freeing files that have lost their names. An inode that some node has open stays as an orphan.

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Recalls `file`, and makes `mutation` unlink its inode, which may be in another shard. The caller
/// holds the latch, submits `mutation` without suspending, and starts the returned intent.
Task<Result<std::optional<TransactionId>>> unlink_inode(MetadataShard& shard, Mutation& mutation,
                                                        FileId file);

Task<Status> serve_request(MetadataOperation operation, const DropLink& request);

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const DropLinkIntent& intent);
Task<Status> run_intent(MetadataShard& shard, TransactionId id, const OrphanIntent& intent);
Task<Status> run_intent(MetadataShard& shard, TransactionId id, const EraseChunksIntent& intent);

}  // namespace mayfly
