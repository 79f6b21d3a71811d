#include "cluster/membership/leases/suspect_evictor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"

namespace mayfly {

void SuspectEvictor::plan_change(ViewChange& change) {
  const View& view = context_.view;
  const bool can_evict = view.get_member_count() > kMinMemberCount;
  if (revoked_lease_) {
    const auto [node, lease_id] = *revoked_lease_;
    if (view.get_lease_id(node) != lease_id) {
      revoked_lease_.reset();
    } else if (!can_evict || holds_last_copy(view, node) || is_other_eviction_due(node)) {
      spdlog::warn("cancelling the revocation of the lease of node {}: another node has failed",
                   node);
      leases_.reset_lease(node);
      verifier_.clear_witness(node);
      revoked_lease_.reset();
      return;
    }
  }
  const Duration delay = budget_.get_report_delay(context_.executor.get_time());
  if (!links_.evaluate_reports(delay) || !can_evict || revoked_lease_) return;
  if (const std::optional<Suspect> suspect = links_.select_suspect(context_.self)) {
    if (is_other_eviction_due(suspect->node)) return;
    spdlog::warn("revoking the lease of node {}: its link to node {} has failed", suspect->node,
                 suspect->witness);
    leases_.revoke_lease(suspect->node);
    verifier_.set_witness(suspect->node, suspect->witness);
    if (!is_bug_planted("suspects_evicted_together")) {
      revoked_lease_.emplace(suspect->node, view.get_lease_id(suspect->node));
    }
  } else if (!select_slow_node()) {
    std::ranges::copy(links_.select_backup_replacements(), std::back_inserter(change.replaced));
  }
}

std::optional<Suspect> SuspectEvictor::select_slow_node() const {
  // The retirement could leave a last copy on the node whose lease is revoked.
  return revoked_lease_ ? std::nullopt : links_.select_slow_node(context_.self);
}

void SuspectEvictor::record_retirement(Suspect suspect) {
  verifier_.set_witness(suspect.node, suspect.witness);
  budget_.record_action(suspect.node, context_.executor.get_time());
}

bool SuspectEvictor::is_other_eviction_due(NodeId suspect) const {
  if (is_bug_planted("last_copy_evicted")) return false;
  return std::ranges::any_of(context_.view.get_members(), [&](NodeId node) {
    return node != suspect && (context_.processes.has_exited(node) || leases_.is_expired(node));
  });
}

}  // namespace mayfly
