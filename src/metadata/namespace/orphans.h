#pragma once

// Freeing files that have lost their names. An inode that some node has open stays as an orphan.
//
// The orphan of an unlink lists those nodes, its *users* (users.h). It outlasts a user's eviction,
// until that daemon is dead. That of `CreateUnnamedFile` has no list.

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Makes `mutation` free `inode`, which has lost its last link, or store it as an orphan. The
/// caller holds the latch, has recalled `file`, and starts the returned intent after the
/// submission.
std::optional<TransactionId> free_or_orphan_inode(MetadataShard& shard, Mutation& mutation,
                                                  FileId file, Inode& inode);

/// Spaces the polls of one orphan that is in use, so that a shard's rate of polls does not grow
/// with its number of orphans. A delay is at most the orphan's age, so a brief one is freed soon.
class OrphanPolling {
 public:
  explicit OrphanPolling(MetadataShard& shard);
  OrphanPolling(const OrphanPolling&) = delete;
  OrphanPolling& operator=(const OrphanPolling&) = delete;
  ~OrphanPolling() { --shard_.get_polled_orphan_count(); }

  /// Returns at once if the shard has few orphans.
  Task<> wait_for_poll() const;

 private:
  MetadataShard& shard_;
  const TimePoint start_time_;
};

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const OrphanIntent& intent);
Task<Status> run_intent(MetadataShard& shard, TransactionId id, const EraseChunksIntent& intent);

}  // namespace mayfly
