#pragma once

#include "metadata/protocol/messages.h"

namespace mayfly {

/// Asks whether the locks that `owner` had under an earlier lease id of the sender still exist.
/// If so, nothing revokes them while the sender's present lease id lasts.
struct ConfirmLocks {
  MAYFLY_SHARD_REQUEST("metadata.confirm_locks", kMetadata, kReadRecords);
  using Reply = bool;

  FileId file;
  LockOwner owner;
  /// For a shared `flock` lock that the node granted itself: the epoch that ended that lease id.
  std::optional<Epoch> delegation_end;
};

/// Returns a stored lock that conflicts with `lock`. Unlike `LockMode::kTest` it revokes nothing,
/// so a sole survivor can serve it. It ignores the locks of an exited daemon, and those of the
/// sender, whose unlocks may be pending.
struct TestLock {
  MAYFLY_SHARD_REQUEST("metadata.test_lock", kMetadata, kReadRecords);
  using Reply = std::optional<SetLock::Conflict>;

  FileId file;
  FileLock lock;
};

}  // namespace mayfly
