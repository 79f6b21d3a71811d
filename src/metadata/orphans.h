#pragma once

// Freeing files that have lost their names. An inode that some node has open stays as an orphan.
//
// The orphan of an unlink lists those nodes, its *users*. It outlasts a user's eviction, until that
// daemon is dead, or space is short after its grace period. That of `CreateUnnamedFile` has no
// list.

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Makes `mutation` free `inode`, which has lost its last link, or store it as an orphan. The
/// caller holds the latch, has recalled `file`, and starts the returned intent after the
/// submission.
std::optional<TransactionId> free_or_orphan_inode(MetadataShard& shard, Mutation& mutation,
                                                  FileId file, Inode& inode);

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const OrphanIntent& intent);
Task<Status> run_intent(MetadataShard& shard, TransactionId id, const EraseChunksIntent& intent);

}  // namespace mayfly
