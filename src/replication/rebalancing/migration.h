#pragma once

#include "replication/recovery/reprotector.h"

namespace mayfly {

/// Moves this node's in-sync backup of a protected shard to another node, the *target*.
///
/// The backup stays in sync throughout: it becomes the middle of a chain, forwards each mutation,
/// and acknowledges only what the target has applied too. It then backfills the target and proposes
/// that the target replace it. The primary takes no part, and only sees its backup change.
///
/// Invariant: from the proposal until the view ends the migration, the target holds every mutation
/// that this node has acknowledged. Any failure aborts the migration.
class Migration : public std::enable_shared_from_this<Migration> {
 public:
  Migration(const NodeContext& context, ShardId shard, std::shared_ptr<Replica> backup,
            CopyId target);

  /// Backfills the target and proposes the outcome. The caller requests `stop` when the view has
  /// ended the migration.
  Task<> copy_to_target(Reprotector& reprotector, std::stop_token stop);

  /// Forwards `request`, which the backup has received, and returns the highest sequence number
  /// that it may acknowledge.
  Task<uint64_t> forward_mutation(Replicate request);

 private:
  enum class State : uint8_t { kCopying, kCommitProposed, kAborted };

  Task<Status> backfill_and_seal(Reprotector& reprotector, std::stop_token stop);
  void propose_abort();

  const NodeContext& context_;
  const std::shared_ptr<Replica> backup_;
  const CopyId target_;
  const CopyAddress target_address_;
  const uint64_t start_sequence_;  ///< The target gets the mutations up to here by backfill.
  State state_ = State::kCopying;
};

}  // namespace mayfly
