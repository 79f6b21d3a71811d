#include "cluster/placement/view.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "cluster/placement/backup_selector.h"
#include "cluster/placement/initial_pairing.h"

namespace mayfly {

View::View(std::vector<uint32_t> domain_ids, uint32_t shard_count)
    : domains_(domain_ids), nodes_(domain_ids.size()) {
  for (size_t rank = 0; rank < domain_ids.size(); ++rank) {
    if (domain_ids[rank] == kExcludedDomainId) nodes_[rank].lease_id = {};
  }
  const std::vector<NodeId> members = get_members();
  member_count_ = storage_member_count_ = members.size();
  MAYFLY_CHECK(member_count_ >= kMinMemberCount);
  std::erase(domain_ids, kExcludedDomainId);
  const InitialPairing pairing(domain_ids);  // Its ranks are indexes into `members`.
  assignments_.reserve(shard_count);
  for (uint32_t index = 0; index < shard_count; ++index) {
    const uint32_t member_index = index % member_count_;
    const NodeId primary = members[member_index];
    const NodeId backup = members[pairing.get_backup({member_index}, index / member_count_).value];
    assignments_.push_back({{primary, epoch_}, {backup, epoch_}, epoch_});
    ++nodes_[primary.value].copy_count;
    ++nodes_[backup.value].copy_count;
    update_same_domain_shards({index});
  }
  update_dominant_domain();
  state_counts_[static_cast<size_t>(ShardState::kProtected)] = shard_count;
}

Status View::validate_change(const ViewChange& change) const {
  absl::btree_set<NodeId> evicted;
  for (const NodeId node : change.evicted) {
    if (!is_member(node) || !evicted.insert(node).second) {
      return make_error(EINVAL, "evicted node {} is not a member", node);
    }
  }
  absl::btree_set<NodeId> joined;
  for (const auto& [node, incarnation, address, domain_id] : change.joined) {
    if (node.value >= get_node_count() || !joined.insert(node).second) {
      return make_error(EINVAL, "joined node {} is out of range or repeated", node);
    }
    if (is_member(node) && incarnation > get_incarnation(node)) evicted.insert(node);
    if (incarnation < get_incarnation(node) || (is_member(node) && !evicted.contains(node))) {
      return make_error(EINVAL, "incarnation {} of joined node {} is obsolete or already a member",
                        incarnation, node);
    }
  }
  if (member_count_ - evicted.size() + joined.size() < kMinMemberCount) {
    return make_error(EINVAL, "the change leaves fewer than {} members", kMinMemberCount);
  }
  for (const auto* reports : {&change.synced, &change.merged}) {
    for (const ShardReport& report : *reports) {
      if (report.shard.value >= get_shard_count()) {
        return make_error(EINVAL, "reported shard {} is out of range", report.shard);
      }
    }
  }
  return {};
}

std::vector<ShardId> View::apply_change(const ViewChange& change) {
  MAYFLY_CHECK(validate_change(change).is_ok());
  ++epoch_.value;
  const uint32_t old_member_count = member_count_;
  Transition transition;
  for (const ShardReport& report : change.synced) {
    if (can_apply_synced(report)) set_state(report.shard, ShardState::kProtected, transition);
  }
  if (change.changes_storage_members()) {
    while (!migration_targets_.empty()) {
      const auto [shard, target] = *migration_targets_.begin();
      apply_step({MigrationAction::kAbort, shard, target}, transition);
    }
    evict_nodes(change, transition);
    join_nodes(change.joined, transition);
    update_retired_nodes(change);
    update_dominant_domain();
  } else {
    for (const MigrationStep& step : change.migration_steps) {
      if (can_apply_step(step)) apply_step(step, transition);
    }
  }
  for (const ShardReport& report : change.merged) {
    if (can_apply_merged(report)) promote_fallback_copy(report.shard, transition);
  }
  for (const BackupReplacement& replacement : change.replaced) {
    if (!can_apply_replaced(replacement)) continue;
    set_state(replacement.report.shard, ShardState::kSyncing, transition);
    assign_backup(replacement.report.shard, replacement.node);
  }
  is_withdrawal_deferred_ = old_member_count == kMinMemberCount &&
                            member_count_ > kMinMemberCount && has_withdrawable_copies() &&
                            !is_bug_planted("third_member_withdraws_copies");
  if (!is_withdrawal_deferred_) withdraw_retired_copies(transition);
  assign_backups(transition.needing_backup);
  for (const ShardId shard : transition.changed) {
    update_same_domain_shards(shard);
    check_invariants(shard);
  }
  return {transition.changed.begin(), transition.changed.end()};
}

std::vector<NodeId> View::get_members() const {
  std::vector<NodeId> members;
  members.reserve(member_count_);
  for (uint32_t rank = 0; rank < get_node_count(); ++rank) {
    if (is_member({rank})) members.push_back({rank});
  }
  return members;
}

std::vector<CopyId> View::get_fallback_copies(ShardId shard) const {
  const auto found = unprotected_.find(shard);
  return found == unprotected_.end() ? std::vector<CopyId>() : found->second.fallback_copies;
}

bool View::is_current(ShardReport report) const {
  const auto found = unprotected_.find(report.shard);
  return found != unprotected_.end() && found->second.last_changed <= report.epoch;
}

bool View::can_apply_synced(ShardReport report) const {
  return is_current(report) && get_assignment(report.shard).state == ShardState::kSyncing;
}

bool View::can_apply_merged(ShardReport report) const {
  if (!is_current(report) || get_assignment(report.shard).state != ShardState::kWaiting) {
    return false;
  }
  const std::vector<CopyId>& copies = unprotected_.at(report.shard).fallback_copies;
  return !copies.empty() && is_member(copies.front().node);
}

bool View::can_apply_replaced(BackupReplacement replacement) const {
  const auto [report, node] = replacement;
  if (!is_current(report) || !is_storage_member(node)) return false;
  const ShardAssignment& assignment = get_assignment(report.shard);
  return assignment.state == ShardState::kSyncing && node != assignment.primary.node &&
         node != assignment.backup.node;
}

bool View::can_apply_step(MigrationStep step) const {
  const std::optional<CopyId> target = find_migration_target(step.shard);
  const bool is_handover = step.action == MigrationAction::kHandOver;
  if (step.action != MigrationAction::kBegin && !is_handover) return target == step.target;
  const NodeId node = step.target.node;
  if (is_withdrawal_deferred_) return false;
  if (target || step.shard.value >= get_shard_count() || !is_storage_member(node)) return false;
  const auto& [primary, backup, primary_since, state] = get_assignment(step.shard);
  if (state != ShardState::kProtected || node == primary.node || node == backup.node) return false;
  const NodeId remaining_node = is_handover ? backup.node : primary.node;
  if (domains_.share_domain(node, remaining_node) && !same_domain_shards_.contains(step.shard) &&
      !is_bug_planted("migration_ignores_domains")) {
    return false;
  }
  if (is_handover) return step.target.created == backup.created && is_storage_member(backup.node);
  // While shards are syncing, `Rebalancer` proposes only migrations that make space for them.
  if (count_shards(ShardState::kWaiting) > 0) return false;
  // A backup holds receive credit while it forwards. If a node could be a source and a target at
  // once, two nodes could wait for each other's credit.
  const int32_t outgoing_count = -get_migration_balance(backup.node);
  const int32_t incoming_count = get_migration_balance(node);
  return std::min(outgoing_count, incoming_count) >= 0 &&
         std::max(outgoing_count, incoming_count) < kMaxMigrationsPerNode;
}

std::optional<CopyId> View::find_migration_target(ShardId shard) const {
  const auto found = migration_targets_.find(shard);
  return found == migration_targets_.end() ? std::nullopt : std::optional(found->second);
}

bool View::is_awaited(NodeId node) const {
  return std::ranges::any_of(unprotected_, [&](const auto& entry) {
    const ShardAssignment& assignment = get_assignment(entry.first);
    return assignment.state == ShardState::kWaiting &&
           ((assignment.primary.node == node && !is_destroyed(assignment.primary)) ||
            std::ranges::count(entry.second.fallback_copies, node, &CopyId::node) > 0);
  });
}

void View::evict_nodes(const ViewChange& change, Transition& transition) {
  const auto evict_node = [&](NodeId node) {
    if (!is_member(node)) return;
    --member_count_;
    ++eviction_count_;
    nodes_[node.value].lease_id = {};
  };
  for (const NodeId node : change.evicted) evict_node(node);
  for (const JoinedNode& joined : change.joined) evict_node(joined.node);
  for (uint32_t index = 0; index < get_shard_count(); ++index) fail_over_shard({index}, transition);
}

void View::fail_over_shard(ShardId shard, Transition& transition) {
  ShardAssignment& assignment = assignments_[shard.value];
  if (!assignment.is_served()) return;
  if (is_member(assignment.primary.node) && is_member(assignment.backup.node)) return;
  if (assignment.state == ShardState::kProtected) {
    // If both holders are evicted, the backup can take over as the fallback copy.
    withdraw_copy(shard, /*is_primary_withdrawn=*/is_member(assignment.backup.node));
  }
  const bool is_served = is_member(assignment.primary.node);
  set_state(shard, is_served ? ShardState::kSyncing : ShardState::kWaiting, transition);
  if (is_served) transition.needing_backup.insert(shard);
}

void View::withdraw_copy(ShardId shard, bool is_primary_withdrawn) {
  ShardAssignment& assignment = assignments_[shard.value];
  MAYFLY_CHECK(assignment.state == ShardState::kProtected || is_bug_planted("last_copy_withdrawn"));
  if (is_primary_withdrawn) {
    std::swap(assignment.primary, assignment.backup);
    assignment.primary_since = epoch_;
  }
  unprotected_[shard].fallback_copies = {assignment.backup};
}

void View::update_retired_nodes(const ViewChange& change) {
  for (const NodeId node : change.reinstated) {
    if (is_retired(node)) nodes_[node.value].is_retired = false;
  }
  storage_member_count_ =
      std::ranges::count_if(get_members(), [this](NodeId node) { return is_storage_member(node); });
  for (const NodeId node : change.retired) {
    if (!can_retire(node)) continue;
    nodes_[node.value].is_retired = true;
    --storage_member_count_;
  }
}

bool View::has_withdrawable_copies() const {
  const auto has_retired_copies = [](const NodeRecord& node) {
    return node.is_retired && node.copy_count > 0;
  };
  return storage_member_count_ >= kMinMemberCount &&
         std::ranges::any_of(nodes_, has_retired_copies);
}

void View::withdraw_retired_copies(Transition& transition) {
  if (!has_withdrawable_copies()) return;
  for (ShardId shard; shard.value < get_shard_count(); ++shard.value) {
    const ShardAssignment& assignment = get_assignment(shard);
    if (!assignment.is_served()) continue;
    const bool is_backup_retired = is_retired(assignment.backup.node);
    const bool has_two_copies =
        assignment.state == ShardState::kProtected || is_bug_planted("last_copy_withdrawn");
    if (has_two_copies && (is_backup_retired || is_retired(assignment.primary.node))) {
      withdraw_copy(shard, /*is_primary_withdrawn=*/!is_backup_retired);
    } else if (!is_backup_retired) {
      continue;
    }
    set_state(shard, ShardState::kSyncing, transition);
    transition.needing_backup.insert(shard);
  }
}

void View::update_dominant_domain() {
  std::vector<NodeId> nodes = get_members();
  std::erase_if(nodes, [this](NodeId node) { return is_retired(node); });
  has_dominant_domain_ = 2 * domains_.count_largest_domain(nodes) > nodes.size();
}

void View::update_same_domain_shards(ShardId shard) {
  const auto& [primary, backup, primary_since, state] = get_assignment(shard);
  if (state == ShardState::kProtected && domains_.share_domain(primary.node, backup.node)) {
    same_domain_shards_.insert(shard);
  } else {
    same_domain_shards_.erase(shard);
  }
}

void View::check_invariants(ShardId shard) const {
  const ShardAssignment& assignment = get_assignment(shard);
  const bool is_protected = assignment.state == ShardState::kProtected;
  MAYFLY_CHECK(is_protected != unprotected_.contains(shard));
  MAYFLY_CHECK(is_protected || !migration_targets_.contains(shard));
  if (!assignment.is_served()) return;
  MAYFLY_CHECK(assignment.primary.node != assignment.backup.node);
  MAYFLY_CHECK(is_member(assignment.primary.node) && is_member(assignment.backup.node));
  if (storage_member_count_ < kMinMemberCount || is_withdrawal_deferred_) return;
  MAYFLY_CHECK(!is_retired(assignment.backup.node));
  MAYFLY_CHECK(!is_protected || !is_retired(assignment.primary.node));
}

void View::join_nodes(std::span<const JoinedNode> joined, Transition& transition) {
  for (const JoinedNode& join : joined) {
    NodeRecord& node = nodes_[join.node.value];
    if (join.incarnation != node.incarnation) {
      node.first_epoch = epoch_;
      node.is_retired = false;
      if (join.domain_id) domains_.set_domain_id(join.node, *join.domain_id);
    }
    node.incarnation = join.incarnation;
    node.lease_id = {epoch_.value};
    ++member_count_;
  }
  for (const auto& [shard, unprotected] : unprotected_) update_shard_after_joins(shard, transition);
}

void View::update_shard_after_joins(ShardId shard, Transition& transition) {
  const ShardAssignment& assignment = assignments_[shard.value];
  std::vector<CopyId>& fallback_copies = unprotected_.at(shard).fallback_copies;
  if (std::ranges::any_of(fallback_copies, [&](CopyId copy) { return is_destroyed(copy); })) {
    fallback_copies.clear();
    set_state(shard, assignment.state, transition);
  }
  if (assignment.state != ShardState::kWaiting) return;
  if (is_destroyed(assignment.primary)) {
    if (fallback_copies.empty()) set_state(shard, ShardState::kLost, transition);
  } else if (is_member(assignment.primary.node)) {
    set_state(shard, ShardState::kSyncing, transition);
    if (!is_member(assignment.backup.node) || is_destroyed(assignment.backup)) {
      transition.needing_backup.insert(shard);
    }
  }
}

void View::promote_fallback_copy(ShardId shard, Transition& transition) {
  ShardAssignment& assignment = assignments_[shard.value];
  std::vector<CopyId>& fallback_copies = unprotected_.at(shard).fallback_copies;
  const CopyId old_primary = assignment.primary;
  replace_copy(assignment.primary, fallback_copies.front());
  assignment.primary_since = epoch_;
  fallback_copies.clear();
  if (!is_destroyed(old_primary)) fallback_copies.push_back(old_primary);
  set_state(shard, ShardState::kSyncing, transition);
  transition.needing_backup.insert(shard);
}

void View::assign_backups(const absl::btree_set<ShardId>& shards) {
  if (shards.empty()) return;
  BackupSelector selector(*this, shards.size());
  for (const ShardId shard : shards) {
    assign_backup(shard, selector.select_node(get_assignment(shard).primary.node,
                                              unprotected_.at(shard).fallback_copies));
  }
}

void View::assign_backup(ShardId shard, NodeId node) {
  CopyId& backup = assignments_[shard.value].backup;
  replace_copy(backup, {node, epoch_});
  std::vector<CopyId>& fallback_copies = unprotected_.at(shard).fallback_copies;
  if (!fallback_copies.empty()) fallback_copies.push_back(backup);
}

void View::apply_step(MigrationStep step, Transition& transition) {
  if (step.action == MigrationAction::kHandOver) {
    withdraw_copy(step.shard, /*is_primary_withdrawn=*/true);
    set_state(step.shard, ShardState::kSyncing, transition);
    return assign_backup(step.shard, step.target.node);
  }
  CopyId& backup = assignments_[step.shard.value].backup;
  const int32_t delta = step.action == MigrationAction::kBegin ? 1 : -1;
  nodes_[step.target.node.value].migration_balance += delta;
  nodes_[backup.node.value].migration_balance -= delta;
  if (step.action == MigrationAction::kBegin) {
    migration_targets_[step.shard] = {step.target.node, epoch_};
  } else {
    migration_targets_.erase(step.shard);
  }
  if (step.action == MigrationAction::kCommit) replace_copy(backup, step.target);
  transition.changed.insert(step.shard);
}

void View::replace_copy(CopyId& copy, CopyId replacement) {
  --nodes_[copy.node.value].copy_count;
  ++nodes_[replacement.node.value].copy_count;
  copy = replacement;
}

void View::set_state(ShardId shard, ShardState state, Transition& transition) {
  const ShardState old_state = std::exchange(assignments_[shard.value].state, state);
  --state_counts_[static_cast<size_t>(old_state)];
  ++state_counts_[static_cast<size_t>(state)];
  transition.changed.insert(shard);
  if (state == ShardState::kProtected) {
    unprotected_.erase(shard);
  } else {
    unprotected_[shard].last_changed = epoch_;
  }
}

}  // namespace mayfly
