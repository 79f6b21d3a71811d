#pragma once

// Shared locks that a sole survivor grants in a read-only store, where no lock can be replicated.
//
// Such a *local* lock exists only in its node's `LockHolder`, and ends with that node's lease id.
// The other member may be alive and return at any time. So whoever requests an exclusive lock asks
// the members of each view of two for their local locks, until they have none and can grant none.
//
// Invariant: no exclusive lock is reported as granted while a local lock conflicts with it. A node
// answers only with a lease, and so grants no local lock within `kReadOnlyDelay` of an answer.
// Later it finds the exclusive lock in its own copy. A slower request therefore asks again.

#include <absl/container/btree_map.h>

#include "fs/cache/file_cache.h"
#include "metadata/protocol/lock_messages.h"
#include "replication/requests/shard_client.h"

namespace mayfly {

/// Asks a member of an earlier or present view of two for a local lock that overlaps `lock`.
struct FindLocalLock {
  static constexpr std::string_view kName = "fs.find_local_lock";
  static constexpr Channel kChannel = Channel::kMetadata;

  struct Reply {
    std::optional<FileLock> conflict;
    /// The receiver has no local lock, and needs a later view of two than this one to grant any.
    std::optional<Epoch> finished_epoch;
  };

  FileId file;
  FileLock lock;
};

class SurvivorLocks {
 public:
  using Conflict = std::optional<SetLock::Conflict>;

  SurvivorLocks(const NodeContext& node, ShardClient& shards, FileCache& cache);

  /// Notes that `holder` has a local lock.
  void mark_local(FileActivity::LockHolder& holder) const { holder.local_grant = grant_; }

  /// Returns a local lock of any member that conflicts with the exclusive `lock`. Returns kConflict
  /// if a member does not answer.
  Task<Result<Conflict>> find_conflict(FileId file, FileLock lock, RequestScope scope);

  /// Completes the request for the exclusive `lock`, which the primary has just granted.
  /// `query_time` and `query_epoch` precede the last `find_conflict`.
  Task<Status> confirm_exclusive_lock(FileId file, FileLock lock, TimePoint query_time,
                                      Epoch query_epoch, RequestScope scope);

  /// Returns a stored or local lock on this node that conflicts with `lock`. Returns kConflict
  /// unless the store is read-only at the end, and EROFS if the answer depends on the shared locks
  /// of a member that may be alive. With `is_range_reserved`, no member has a local lock in the
  /// range.
  Task<Result<Conflict>> test_as_survivor(FileId file, FileLock lock, bool is_range_reserved,
                                          RequestScope scope);

  /// Returns the other member of a view of two, unless it has exited.
  std::optional<NodeId> find_silent_peer() const;

  /// Returns whether `peer` has been in a view of two without this daemon under its lease id.
  bool had_other_peer(NodeId peer) const;

 private:
  struct PossibleHolder {
    LeaseId lease;
    Epoch epoch;  ///< Of its last view of two.
  };

  void record_view();
  Result<FindLocalLock::Reply> serve_query(NodeId sender, const FindLocalLock& query);
  std::optional<FileLock> find_own_conflict(NodeId requester, FileId file, const FileLock& lock,
                                            bool includes_stored_locks);

  const NodeContext& node_;
  ShardClient& shards_;
  FileCache& cache_;
  absl::btree_map<NodeId, PossibleHolder> possible_holders_;
  absl::btree_map<NodeId, LeaseId> leases_with_other_peer_;
  /// Each holder of a local lock shares it.
  const std::shared_ptr<const Empty> grant_ = std::make_shared<Empty>();
};

}  // namespace mayfly
