#include "cluster/placement/backup_selector.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/units.h"

namespace mayfly {
namespace {

constexpr uint32_t kDefaultDomainCount = 8;

}  // namespace

bool are_neighbors(const View& view, NodeId left, NodeId right) {
  const auto [lower, higher] = std::minmax(left.value, right.value);
  return higher - lower < divide_rounding_up(view.get_node_count(), kDefaultDomainCount) &&
         !is_bug_planted("neighbors_are_paired");
}

BackupSelector::BackupSelector(const View& view, uint32_t backup_count)
    : view_(view), quota_(2 * divide_rounding_up(backup_count, view.get_member_count())) {
  const std::vector<NodeId> members = view.get_members();
  for (const NodeId node : members) {
    candidates_.insert({.copy_count = view.count_copies(node), .node = node});
    has_several_domains_ |= !view.get_domains().share_domain(node, members.front());
  }
}

NodeId BackupSelector::select_node(NodeId primary, std::span<const CopyId> fallback_copies) {
  Candidate best;
  Conflict best_conflict = Conflict::kSameNode;
  for (const Candidate& candidate : candidates_) {
    const Conflict conflict = find_conflict(candidate.node, primary, fallback_copies);
    if (conflict < best_conflict) {
      best = candidate;
      best_conflict = conflict;
    }
    if (conflict == Conflict::kNone) break;
  }
  MAYFLY_CHECK(best_conflict != Conflict::kSameNode);
  candidates_.erase(best);
  ++best.copy_count;
  ++best.new_copy_count;
  best.used_quota_count = best.new_copy_count / quota_;
  candidates_.insert(best);
  return best.node;
}

std::vector<NodeId> BackupSelector::rank_nodes(NodeId primary,
                                               std::span<const CopyId> fallback_copies) const {
  std::vector<NodeId> nodes;
  for (const Conflict conflict : {Conflict::kNone, Conflict::kFallbackCopy, Conflict::kNeighbor,
                                  Conflict::kSameDomain, Conflict::kSameDomainAndFallbackCopy}) {
    for (const Candidate& candidate : candidates_) {
      if (find_conflict(candidate.node, primary, fallback_copies) == conflict) {
        nodes.push_back(candidate.node);
      }
    }
  }
  return nodes;
}

BackupSelector::Conflict BackupSelector::find_conflict(
    NodeId node, NodeId primary, std::span<const CopyId> fallback_copies) const {
  if (node == primary) return Conflict::kSameNode;
  if (view_.is_retired(node)) return Conflict::kRetired;
  const bool has_fallback_copy = std::ranges::count(fallback_copies, node, &CopyId::node) > 0;
  if (has_several_domains_ && view_.get_domains().share_domain(node, primary) &&
      !is_bug_planted("backup_ignores_domains")) {
    return has_fallback_copy ? Conflict::kSameDomainAndFallbackCopy : Conflict::kSameDomain;
  }
  if (has_several_domains_ && are_neighbors(view_, node, primary)) return Conflict::kNeighbor;
  return has_fallback_copy ? Conflict::kFallbackCopy : Conflict::kNone;
}

}  // namespace mayfly
