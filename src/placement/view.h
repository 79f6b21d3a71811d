#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"

namespace mayfly {

/// One copy of a shard. A node that is assigned a shard again starts a new, empty copy.
struct CopyId {
  NodeId node;
  Epoch created;

  friend auto operator<=>(const CopyId&, const CopyId&) = default;
};

enum class ShardState : uint8_t {
  kProtected,  ///< The primary and the backup are members and in sync.
  kSyncing,    ///< The primary serves; the backup has new mutations and awaits the backfill.
  kWaiting,    ///< The primary, the last in-sync copy, is evicted or gone. Nobody serves.
  kLost,       ///< Restarts have destroyed every complete set of copies. Final.
};

/// Every change of either holder creates a new backup copy, so `backup.created` identifies the
/// pair and its replication stream.
struct ShardAssignment {
  CopyId primary;
  CopyId backup;
  Epoch primary_since;  ///< The epoch in which `primary` became the primary.
  ShardState state = ShardState::kProtected;

  bool is_served() const { return state <= ShardState::kSyncing; }
};

/// A statement about `shard` that holds for the assignment that it had in `epoch`.
struct ShardReport {
  ShardId shard;
  Epoch epoch;
};

struct JoinedNode {
  NodeId node;
  Incarnation incarnation;
  std::string address;
};

/// The difference between two consecutive views. The sequence of changes is the membership history.
struct ViewChange {
  std::vector<NodeId> evicted;
  std::vector<JoinedNode> joined;
  std::vector<ShardReport> synced;  ///< The backfill is complete: kSyncing becomes kProtected.
  std::vector<ShardReport> merged;  ///< The first fallback copy is complete and becomes primary.
};

/// The members and the shard table of one epoch: a pure function of the membership history.
class View {
 public:
  /// Builds the view of epoch 1. Nodes with equal `host_indexes[rank]` share a host.
  View(std::vector<uint32_t> host_indexes, uint32_t shard_count);

  /// Advances to the next epoch, and returns the shards whose assignment, state or fallback copies
  /// changed. Ignores a report if its shard has changed since the report's epoch.
  std::vector<ShardId> apply_change(const ViewChange& change);

  Epoch get_epoch() const;
  uint32_t get_node_count() const;    ///< Members and evicted nodes.
  uint32_t get_member_count() const;  ///< At least 2.
  uint32_t get_shard_count() const;
  std::vector<NodeId> get_members() const;
  bool is_member(NodeId node) const;
  Incarnation get_incarnation(NodeId node) const;

  /// Returns the lease id of `node`, or 0 if it is evicted or out of range.
  LeaseId get_lease_id(NodeId node) const;

  const ShardAssignment& get_assignment(ShardId shard) const;

  /// Returns the copies that together hold every acknowledged mutation of an unprotected shard
  /// without its primary, oldest first: the in-sync copy that was evicted last, then each syncing
  /// backup since, ending with the current one. Empty if the shard is protected or a restart has
  /// destroyed one of them.
  std::vector<CopyId> get_fallback_copies(ShardId shard) const;

  /// Returns the number of shards in `state`.
  uint32_t count_shards(ShardState state) const;

  /// Returns the number of shards whose primary or backup is on `node`.
  uint32_t count_copies(NodeId node) const;
};

}  // namespace mayfly
