#pragma once

// Rename is a transaction between the shards of two entries:
//
// 1. The source prepares its entry and stores an intent.
// 2. The target decides: if the caller still waits, one mutation links the entry and stores the
//    decision.
// 3. The source removes or restores its entry, stores the reply, and has the decision erased.
//
// Requests for the source entry wait from 1 to 3, so the rename is atomic at step 2. A directory
// that changes its parent checks the target's ancestors first (directory_moves.h). If step 2
// replaces a directory, or a file whose inode is in a third shard, it is a transaction itself.

#include "metadata/metadata_shard.h"

namespace mayfly {

Task<Status> serve_request(MetadataOperation operation, const RenameEntry& request);
Task<Status> serve_request(MetadataOperation operation, const LinkEntry& request);
Task<Status> serve_request(MetadataOperation operation, const ForgetRename& request);
Task<Result<bool>> serve_request(MetadataOperation operation, const IsRenameCommitted& request);

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const RenameIntent& intent);
Task<Status> run_intent(MetadataShard& shard, TransactionId id, const ForgetRenameIntent& intent);

}  // namespace mayfly
