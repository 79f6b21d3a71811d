#pragma once

// Keeps concurrent moves of directories to other parents from forming a cycle, without a common
// lock. A move stores its target beside the directory's inode, as a *pending move*, and then visits
// all possible ancestors of the target: through parents and through the targets of pending moves.
//
// Invariant: the directories form a tree. Of the moves that would form a cycle, consider the last
// to become pending. During its search each other edge of the cycle is a parent or a pending
// target, so it finds its own directory and is refused.

#include "metadata/metadata_shard.h"

namespace mayfly {

/// The record lasts until `ForgetRename`, because a new primary may repeat `SetParent` until then.
struct PendingMove {
  TransactionId transaction;
  FileId new_parent;
};

/// Stores `move`, or fails with kConflict if `directory` has the pending move of another rename.
struct BeginMove {
  MAYFLY_SHARD_REQUEST("metadata.begin_move", kMetadata, kMutate);
  using Reply = Empty;

  FileId directory;
  PendingMove move;
};

struct GetParents {
  MAYFLY_SHARD_REQUEST("metadata.get_parents", kMetadata, kReadRecords);
  struct Reply {
    FileId parent;
    std::optional<FileId> pending_parent;  ///< Never equal to `parent`.
    uint32_t move_count = 0;

    friend bool operator==(const Reply&, const Reply&) = default;
  };

  FileId directory;
};

struct SetParent {
  MAYFLY_SHARD_REQUEST("metadata.set_parent", kMetadata, kMutate);
  using Reply = Empty;

  FileId directory;
  FileId parent;
};

Task<Status> serve_request(MetadataOperation operation, const BeginMove& request);
Task<Result<GetParents::Reply>> serve_request(MetadataOperation operation,
                                              const GetParents& request);
Task<Status> serve_request(MetadataOperation operation, const SetParent& request);

/// Makes `move` pending. Returns EINVAL if its target is `directory` or lies below it, and
/// kConflict if that depends on the outcome of other moves.
Task<Status> begin_directory_move(MetadataShard& shard, FileId directory, PendingMove move);

/// Makes `mutation` erase the pending move of `directory` if it belongs to `transaction`.
void erase_pending_move(const MetadataShard& shard, Mutation& mutation, FileId directory,
                        TransactionId transaction);

}  // namespace mayfly
