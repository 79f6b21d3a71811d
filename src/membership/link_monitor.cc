#include "membership/link_monitor.h"

#include <algorithm>

namespace mayfly {
namespace {

constexpr Duration kMinFailureDuration = 3s;
constexpr Duration kSelectionInterval = 1s;

}  // namespace

void LinkMonitor::record_report(NodeId reporter, std::span<const NodeId> unreachable_peers) {
  const FailureTimes& previous = reports_[reporter];
  FailureTimes current;
  for (const NodeId peer : unreachable_peers) {
    if (!is_renewing(peer)) continue;
    current[peer] = previous.contains(peer) ? previous.at(peer) : leases_.get_service_time();
  }
  reports_[reporter] = std::move(current);
}

std::optional<NodeId> LinkMonitor::select_node_to_evict(NodeId leader) {
  const Duration now = leases_.get_service_time();
  if (now < next_selection_time_) return std::nullopt;
  next_selection_time_ = now + kSelectionInterval;
  // Recent failures count too, because the links of one faulty node are not reported at once.
  absl::btree_map<NodeId, absl::btree_set<NodeId>> failed_peers;
  absl::btree_set<NodeId> candidates;
  for (const auto& [reporter, failure_times] : reports_) {
    for (const auto& [peer, failure_time] : failure_times) {
      if (!is_renewing(reporter) || !is_renewing(peer)) continue;
      failed_peers[reporter].insert(peer);
      failed_peers[peer].insert(reporter);
      if (now - failure_time >= kMinFailureDuration) candidates.insert({reporter, peer});
    }
  }
  if (candidates.empty()) return std::nullopt;
  return std::ranges::max(candidates, {}, [&](NodeId node) {
    return std::tuple(failed_peers[node].size(), node != leader, view_.get_lease_id(node), node);
  });
}

}  // namespace mayfly
