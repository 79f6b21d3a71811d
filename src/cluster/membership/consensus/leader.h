#pragma once

#include <memory>

#include "cluster/membership/consensus/change_planner.h"
#include "cluster/membership/consensus/consensus.h"

namespace mayfly {

/// The leader role, which a voter assumes when the previous leader is silent. It answers renewals
/// in batches, proposes the planner's changes and sends the decisions to all members.
///
/// Invariants: a renewal is granted only if a confirmation that began after its arrival succeeded.
/// The planner starts a new term whenever another node may have granted a lease.
class Leader {
 public:
  Leader(MembershipContext& context, Consensus& consensus);

  /// Runs the next round, or an election that is due, without waiting for the heartbeat.
  void request_round();

 private:
  struct Batch {
    RenewalRequests requests;
    GrantedLeases granted;
    Condition completed;
  };

  Task<Result<RenewalRequest::Reply>> serve_renewal(NodeId sender, RenewalRequest request);
  void replace_exited_peer(NodeId sender, const RenewalRequest& request);
  Task<> run_rounds();
  Task<> run_election();
  Task<> serve_batch();
  Task<> publish_change(const ViewChange& change);
  void send_to_members(const LeaderUpdate& update);

  MembershipContext& context_;
  Consensus& consensus_;
  ChangePlanner planner_;
  Epoch term_epoch_;  ///< The planner accounts for all leases granted before this epoch.
  std::shared_ptr<Batch> open_batch_ = std::make_shared<Batch>();
  TimePoint resignation_end_ = TimePoint::min();  ///< Until then, this node runs no round.
  bool is_round_requested_ = false;
  Condition round_requested_;
};

}  // namespace mayfly
