#include "membership/link_monitor.h"

#include <algorithm>

namespace mayfly {
namespace {

constexpr Duration kMinFailureDuration = 3s;
constexpr Duration kSelectionInterval = 1s;
/// Congestion is assumed if more evictions than this would be needed to remove all failed links.
constexpr size_t kMaxFaultyNodeCount = 4;
constexpr Duration kMaxCongestionDuration = 20s;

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
  FailedPeers failed_peers;
  absl::btree_set<NodeId> candidates;
  for (const auto& [reporter, failure_times] : reports_) {
    for (const auto& [peer, failure_time] : failure_times) {
      if (!is_renewing(reporter) || !is_renewing(peer)) continue;
      failed_peers[reporter].insert(peer);
      failed_peers[peer].insert(reporter);
      if (now - failure_time >= kMinFailureDuration) candidates.insert({reporter, peer});
    }
  }
  track_congestion(failed_peers);
  if (candidates.empty() || now - congestion_end_time_ < kMinFailureDuration) return std::nullopt;
  return std::ranges::max(candidates, {}, [&](NodeId node) {
    return std::tuple(failed_peers[node].size(), node != leader, view_.get_lease_id(node), node);
  });
}

void LinkMonitor::track_congestion(const FailedPeers& failed_peers) {
  if (failed_peers.empty()) congestion_start_time_.reset();
  size_t link_end_count = 0;
  size_t max_peer_count = 0;
  for (const auto& [node, peers] : failed_peers) {
    link_end_count += peers.size();
    max_peer_count = std::max(max_peer_count, peers.size());
  }
  if (link_end_count / 2 <= kMaxFaultyNodeCount * max_peer_count) return;
  const Duration now = leases_.get_service_time();
  if (!congestion_start_time_) congestion_start_time_ = now;
  congestion_end_time_ = std::min(now, *congestion_start_time_ + kMaxCongestionDuration);
}

}  // namespace mayfly
