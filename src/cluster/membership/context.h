#pragma once

#include "cluster/membership/consensus/leader_tracker.h"

namespace mayfly {

/// The state that the membership components of one node share.
struct MembershipContext {
  Executor& executor;
  Endpoint& endpoint;
  const MembershipOptions options;
  const NodeId self = endpoint.get_self();
  ViewLog log{executor, endpoint, options};
  const View& view = log.get_view();
  ProcessTable processes{view, self};
  LeaderTracker leader_tracker{executor, log, processes};
  /// No lease that another leader has granted with this node's vote lasts longer.
  TimePoint supported_lease_expiry = TimePoint::min();
  /// This node casts no vote before this time. See `AbstentionToken`.
  TimePoint abstention_end = TimePoint::min();
};

}  // namespace mayfly
