#pragma once

#include "cluster/membership/health/link_monitor.h"
#include "cluster/membership/health/suspicion_budget.h"
#include "cluster/membership/leases/rejoin_verifier.h"

namespace mayfly {

/// Acts on the verdicts of a `LinkMonitor`, for one term of the leader.
///
/// Invariant: at most one suspect's lease is revoked at a time, and the revocation is cancelled if
/// its eviction could leave a shard without an in-sync copy among the members.
class SuspectEvictor {
 public:
  SuspectEvictor(const MembershipContext& context, LeaseTable& leases, LinkMonitor& links,
                 RejoinVerifier& verifier, SuspicionBudget& budget)
      : context_(context), leases_(leases), links_(links), verifier_(verifier), budget_(budget) {}

  /// Revokes a lease, cancels the revocation, or adds backup replacements to `change`. Call it
  /// before the evictions of `change` are selected.
  void plan_change(ViewChange& change);

  /// Returns a node to retire for its slow links. Call `record_retirement` if it is retired.
  std::optional<Suspect> select_slow_node() const;
  void record_retirement(Suspect suspect);

 private:
  /// Returns whether a member other than `suspect` can be evicted now.
  bool is_other_eviction_due(NodeId suspect) const;

  const MembershipContext& context_;
  LeaseTable& leases_;
  LinkMonitor& links_;
  RejoinVerifier& verifier_;
  SuspicionBudget& budget_;
  std::optional<std::pair<NodeId, LeaseId>> revoked_lease_;
};

}  // namespace mayfly
