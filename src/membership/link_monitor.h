#pragma once

#include <optional>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "membership/lease_table.h"
#include "placement/view.h"

namespace mayfly {

/// The leader's record of the members that reach it but not each other.
///
/// Invariant: a link counts as failed only after both of its nodes have renewed their leases for
/// several seconds in which it was reported. So a dead node never gets its peers evicted.
///
/// Failures that no few nodes explain mean congestion, as when all nodes first connect to each
/// other and overflow the network's address tables. Evictions would add load, so that time does not
/// count until it has lasted too long for congestion.
class LinkMonitor {
 public:
  LinkMonitor(const View& view, const LeaseTable& leases) : view_(view), leases_(leases) {}

  /// Replaces the previous report of `reporter`.
  void record_report(NodeId reporter, std::span<const NodeId> unreachable_peers);

  /// Returns the node with the most failed links, at a limited rate. Of equal nodes it spares
  /// `leader`, and then the older member.
  std::optional<NodeId> select_node_to_evict(NodeId leader);

 private:
  using FailureTimes = absl::btree_map<NodeId, Duration>;  ///< By peer, in service time.
  using FailedPeers = absl::btree_map<NodeId, absl::btree_set<NodeId>>;  ///< Symmetric.

  bool is_renewing(NodeId node) const { return view_.is_member(node) && leases_.is_renewing(node); }
  void track_congestion(const FailedPeers& failed_peers);

  const View& view_;
  const LeaseTable& leases_;
  absl::btree_map<NodeId, FailureTimes> reports_;
  Duration next_selection_time_{};
  std::optional<Duration> congestion_start_time_;  ///< Stays set until no link has failed.
  Duration congestion_end_time_{};
};

}  // namespace mayfly
