#pragma once

#include "cluster/membership/context.h"
#include "cluster/membership/health/disk_table.h"
#include "cluster/membership/health/link_monitor.h"
#include "cluster/membership/health/processor_table.h"
#include "cluster/membership/leases/rejoin_backoff.h"
#include "cluster/membership/leases/suspect_evictor.h"
#include "cluster/membership/messages.h"

namespace mayfly {

using RenewalRequests = absl::btree_map<NodeId, RenewalRequest>;
using GrantedLeases = absl::btree_set<std::pair<NodeId, LeaseId>>;

/// The leader's policy: which leases to renew, and which change to propose.
///
/// Invariant: a planned change is valid, and evicts only nodes whose lease has expired or whose
/// daemon has exited, provided that no other node has renewed a lease since `start_term`.
class ChangePlanner {
 public:
  explicit ChangePlanner(MembershipContext& context);

  /// Treats every lease as just renewed, except that of the previous leader, which is at least
  /// `min_lease_age` old. It must precede the other methods.
  void start_term(Duration min_lease_age);

  /// Renews leases. A quorum must just have confirmed the leader, after `requests` arrived.
  GrantedLeases grant_leases(const RenewalRequests& requests);

  /// Returns the next change, which may be empty. Call it after `grant_leases`.
  ViewChange plan_change(const RenewalRequests& requests,
                         const absl::btree_set<NodeId>& responsive_voters);

  /// Returns the change that replaces the exited members by the sender of `request`, or an empty
  /// one if that `node` cannot join. It needs no term.
  ViewChange plan_replacement(NodeId node, const RenewalRequest& request) const;

  /// Returns whether the last planned change retires `node` for a slow daemon or data path.
  bool is_retired_for_slowness(NodeId node) const { return slow_node_ == node; }

 private:
  /// The state of one uninterrupted leadership.
  struct Term {
    Term(const MembershipContext& context, RejoinVerifier& verifier, SuspicionBudget& budget);

    LeaseTable leases;
    LinkMonitor links;
    SuspectEvictor suspects;
    DiskTable disks;
    ProcessorTable processors;
    std::optional<Duration> retirement_request_time;  ///< Since when one is due, in service time.
  };

  void record_report(NodeId reporter, const DegradedPathReport& report);
  void record_change(const ViewChange& change);
  void revoke_leases(const RenewalRequests& requests);
  std::vector<NodeId> select_evictions(size_t max_count) const;
  void plan_retirements(ViewChange& change, const RenewalRequests& requests);
  /// Returns whether every member has asked for a renewal since a retirement became due.
  bool poll_member_renewals();
  void limit_joins(ViewChange& change, absl::btree_set<NodeId> responsive_voters) const;
  bool has_caught_up(NodeId node, const RenewalRequest& request) const;
  /// Returns `kUnverified` if `node` cannot join now.
  PathState classify_join(NodeId node, const RenewalRequest& request);

  MembershipContext& context_;
  const TimePoint startup_deadline_;
  RejoinBackoff backoff_;
  RejoinVerifier verifier_{context_};
  SuspicionBudget budget_;
  std::optional<Term> term_;
  std::optional<NodeId> slow_node_;
};

}  // namespace mayfly
