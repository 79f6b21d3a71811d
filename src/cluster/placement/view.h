#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/ids.h"
#include "base/result.h"
#include "cluster/placement/failure_domains.h"

namespace mayfly {

inline constexpr uint32_t kMinMemberCount = 2;
inline constexpr int32_t kMaxMigrationsPerNode = 4;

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

  friend bool operator==(const ShardAssignment&, const ShardAssignment&) = default;
};

/// The time during which one copy is a shard's primary.
struct ShardTerm {
  ShardId shard;
  Epoch primary_since;
};

/// A statement about `shard` that holds for the assignment that it had in `epoch`.
struct ShardReport {
  ShardId shard;
  Epoch epoch;
};

/// The syncing backup of the report's shard has no space for the backfill, and `node` has.
struct BackupReplacement {
  ShardReport report;
  NodeId node;
};

enum class MigrationAction : uint8_t {
  kBegin,   ///< Creates a third copy of a protected shard, the target, which the backup fills.
  kCommit,  ///< The target is in sync and replaces the backup.
  kAbort,   ///< Removes the target.
  /// Withdraws the primary copy of a protected shard: the backup becomes the primary, and the
  /// target's node gets a syncing backup.
  kHandOver,
};

struct MigrationStep {
  MigrationAction action = MigrationAction::kAbort;
  ShardId shard;
  CopyId target;  ///< kBegin uses only the node. kHandOver has the backup's `created`.
};

struct JoinedNode {
  NodeId node;
  Incarnation incarnation;
  std::string address;
  std::optional<uint32_t> domain_id;  ///< A new incarnation may run in another failure domain.
};

/// The difference between two consecutive views. The sequence of changes is the membership history.
struct ViewChange {
  std::vector<NodeId> evicted;
  std::vector<JoinedNode> joined;
  std::vector<ShardReport> synced;  ///< The backfill is complete: kSyncing becomes kProtected.
  std::vector<ShardReport> merged;  ///< The first fallback copy is complete and becomes primary.
  std::vector<BackupReplacement> replaced;
  std::vector<MigrationStep> migration_steps;
  std::vector<NodeId> retired;      ///< Their disks are unusable, so they give up their copies.
  std::vector<NodeId> reinstated;   ///< Retired nodes that may hold copies again.
  std::vector<NodeId> exited;       ///< Those of `evicted` whose daemon is known to have exited.
  bool resumes_withdrawal = false;  ///< Makes a change of nothing else; see `View`.

  bool changes_members() const { return !evicted.empty() || !joined.empty(); }
  bool changes_storage_members() const {
    return changes_members() || !retired.empty() || !reinstated.empty() || resumes_withdrawal;
  }
  bool is_empty() const {
    return !changes_storage_members() && synced.empty() && merged.empty() && replaced.empty() &&
           migration_steps.empty();
  }
};

/// The members and the shard table of one epoch: a pure function of the membership history.
///
/// Invariant: the primary copy of a shard holds every acknowledged mutation. Only a copy that does
/// too replaces it, so a shard waits for its last in-sync copy. A protected shard's
/// backup is replaced only by a migration, which keeps two in-sync copies at all times.
///
/// A shard gets both copies in one failure domain only if the first view has a domain with more
/// than half of the members, if all storage members are in one, or by a `BackupReplacement`.
///
/// A *retired* member keeps its lease, and the others are the *storage members*. While there are
/// two of those, a retired node's copy is withdrawn as soon as its shard has another in-sync copy.
/// It then remains a fallback copy, like that of an evicted node. The change that adds a third
/// member defers this to the next one: a member of the two may not learn whether it was decided,
/// and can serve reads only from copies that stay current in either case.
class View {
 public:
  /// Builds the view of epoch 1. `domain_ids` has the failure domain of each rank.
  View(std::vector<uint32_t> domain_ids, uint32_t shard_count);

  /// Returns EINVAL if `change` names an unknown node or shard, evicts a non-member, joins a member
  /// or an old incarnation, or leaves fewer than `kMinMemberCount` members.
  Status validate_change(const ViewChange& change) const;

  /// Advances to the next epoch, and returns the shards whose assignment, state or fallback copies
  /// changed, in ascending order. `change` must be valid. Applies `synced`, `evicted`, `joined`,
  /// `retired`, `merged` and `replaced` in this order, and ignores a report whose shard has changed
  /// since. A change of storage members aborts all migrations and ignores `migration_steps`.
  std::vector<ShardId> apply_change(const ViewChange& change);

  Epoch get_epoch() const { return epoch_; }
  uint32_t get_node_count() const { return nodes_.size(); }        ///< Members and evicted nodes.
  uint32_t get_member_count() const { return member_count_; }      ///< At least 2.
  uint64_t get_eviction_count() const { return eviction_count_; }  ///< Since the first view.
  uint32_t get_shard_count() const { return assignments_.size(); }
  std::vector<NodeId> get_members() const;
  bool is_member(NodeId node) const { return get_lease_id(node) != LeaseId{}; }
  /// Retirement outlasts an eviction, but not a restart.
  bool is_retired(NodeId node) const {
    return node.value < nodes_.size() && nodes_[node.value].is_retired;
  }
  bool is_storage_member(NodeId node) const { return is_member(node) && !is_retired(node); }
  uint32_t get_storage_member_count() const { return storage_member_count_; }
  Incarnation get_incarnation(NodeId node) const { return get_node(node).incarnation; }
  const FailureDomains& get_domains() const { return domains_; }

  /// Returns the protected shards whose two copies are in one failure domain.
  const absl::btree_set<ShardId>& get_same_domain_shards() const { return same_domain_shards_; }

  /// Returns whether a domain has more than half of the storage members. Equal copy counts then
  /// force some shards to have both copies in it.
  bool has_dominant_domain() const { return has_dominant_domain_; }

  /// Returns the lease id of `node`, or 0 if it is evicted or out of range.
  LeaseId get_lease_id(NodeId node) const {
    return node.value < nodes_.size() ? nodes_[node.value].lease_id : LeaseId{};
  }

  const ShardAssignment& get_assignment(ShardId shard) const {
    MAYFLY_CHECK(shard.value < assignments_.size());
    return assignments_[shard.value];
  }

  /// Returns the copies that together hold every acknowledged mutation of an unprotected shard
  /// without its primary, oldest first: the in-sync copy that was evicted last, then each syncing
  /// backup since, ending with the current one. Empty if the shard is protected or a restart has
  /// destroyed one of them.
  std::vector<CopyId> get_fallback_copies(ShardId shard) const;

  /// Returns whether the node of `copy` has joined with a new incarnation since it was created.
  bool is_destroyed(CopyId copy) const { return copy.created < get_node(copy.node).first_epoch; }

  /// Returns whether the report's shard is unprotected and unchanged since the report's epoch.
  bool is_current(ShardReport report) const;

  /// Return whether an entry of a `ViewChange` would take effect.
  bool can_apply_synced(ShardReport report) const;
  bool can_apply_merged(ShardReport report) const;
  bool can_apply_replaced(BackupReplacement replacement) const;
  bool can_apply_step(MigrationStep step) const;
  bool can_retire(NodeId node) const {
    return is_storage_member(node) && storage_member_count_ > kMinMemberCount;
  }

  /// Returns whether retired nodes keep their copies until the next change.
  bool is_withdrawal_deferred() const { return is_withdrawal_deferred_; }

  /// Returns whether migrations may begin. They would take space and time from re-protection.
  bool is_open_to_migrations() const {
    return count_shards(ShardState::kSyncing) + count_shards(ShardState::kWaiting) == 0;
  }

  bool has_migrations() const { return !migration_targets_.empty(); }
  std::optional<CopyId> find_migration_target(ShardId shard) const;

  /// Returns the number of migrations to `node`, or minus the number from it.
  int32_t get_migration_balance(NodeId node) const { return get_node(node).migration_balance; }

  /// Returns whether `node` holds the primary or a fallback copy of a kWaiting shard.
  bool is_awaited(NodeId node) const;

  /// Returns the number of shards in `state`.
  uint32_t count_shards(ShardState state) const {
    return state_counts_[static_cast<size_t>(state)];
  }

  /// Returns the number of shards whose primary or backup is on `node`.
  uint32_t count_copies(NodeId node) const { return get_node(node).copy_count; }

 private:
  struct NodeRecord {
    uint32_t copy_count = 0;
    int32_t migration_balance = 0;
    LeaseId lease_id{1};
    Epoch first_epoch{1};  ///< The epoch in which `incarnation` first joined.
    Incarnation incarnation;
    bool is_retired = false;
  };

  struct UnprotectedShard {
    Epoch last_changed;
    std::vector<CopyId> fallback_copies;
  };

  /// The shards that the steps of one `apply_change` have modified so far.
  struct Transition {
    absl::btree_set<ShardId> changed;
    absl::btree_set<ShardId> needing_backup;
  };

  const NodeRecord& get_node(NodeId node) const {
    MAYFLY_CHECK(node.value < nodes_.size());
    return nodes_[node.value];
  }

  void evict_nodes(const ViewChange& change, Transition& transition);
  void fail_over_shard(ShardId shard, Transition& transition);
  /// Makes one copy of a protected shard its fallback copy, and the other its primary.
  void withdraw_copy(ShardId shard, bool is_primary_withdrawn);
  void update_retired_nodes(const ViewChange& change);
  bool has_withdrawable_copies() const;
  void withdraw_retired_copies(Transition& transition);
  void update_dominant_domain();
  void update_same_domain_shards(ShardId shard);
  void check_invariants(ShardId shard) const;
  void join_nodes(std::span<const JoinedNode> joined, Transition& transition);
  void update_shard_after_joins(ShardId shard, Transition& transition);
  void promote_fallback_copy(ShardId shard, Transition& transition);
  void assign_backups(const absl::btree_set<ShardId>& shards);
  void assign_backup(ShardId shard, NodeId node);
  void apply_step(MigrationStep step, Transition& transition);
  void replace_copy(CopyId& copy, CopyId replacement);
  void set_state(ShardId shard, ShardState state, Transition& transition);

  Epoch epoch_{1};
  uint32_t member_count_ = 0;
  uint32_t storage_member_count_ = 0;
  uint64_t eviction_count_ = 0;
  bool is_withdrawal_deferred_ = false;
  bool has_dominant_domain_ = false;
  FailureDomains domains_;
  absl::btree_set<ShardId> same_domain_shards_;
  std::vector<NodeRecord> nodes_;
  std::vector<ShardAssignment> assignments_;
  absl::btree_map<ShardId, UnprotectedShard> unprotected_;
  absl::btree_map<ShardId, CopyId> migration_targets_;
  std::array<uint32_t, static_cast<size_t>(ShardState::kLost) + 1> state_counts_{};
};

}  // namespace mayfly
