#include "cluster/membership/health/link_monitor.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "cluster/membership/factory.h"
#include "cluster/placement/backup_selector.h"

namespace mayfly {
namespace {

constexpr Duration kMinFailureDuration = 3s;
constexpr Duration kEvaluationInterval = 250ms;
/// Congestion is assumed if more evictions than this would be needed to remove all failed links.
constexpr size_t kMaxFaultyNodeCount = 4;
constexpr Duration kMaxCongestionDuration = 20s;
/// Lets the other reports of a congestion arrive before the first one counts.
constexpr Duration kMinPathReportAge = 400ms;
constexpr Duration kPathReportLifetime = 2s;

}  // namespace

bool holds_last_copy(const View& view, NodeId node) {
  if (view.count_shards(ShardState::kSyncing) == 0 || is_bug_planted("last_copy_evicted")) {
    return false;
  }
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    const ShardAssignment& assignment = view.get_assignment(shard);
    if (assignment.state == ShardState::kSyncing && assignment.primary.node == node) return true;
  }
  return false;
}

void LinkMonitor::record_report(NodeId reporter, std::span<const NodeId> unreachable_peers) {
  const FailureTimes& previous = reports_[reporter];
  FailureTimes current;
  for (const NodeId peer : unreachable_peers) {
    if (!is_renewing(peer)) continue;
    current[peer] = previous.contains(peer) ? previous.at(peer) : leases_.get_service_time();
  }
  reports_[reporter] = std::move(current);
}

void LinkMonitor::record_degraded_path(NodeId reporter, NodeId peer) {
  const Duration now = leases_.get_service_time();
  path_reports_.try_emplace({peer, reporter}, ReportPeriod{now}).first->second.end_time = now;
}

bool LinkMonitor::evaluate_reports() {
  const Duration now = leases_.get_service_time();
  if (now < next_evaluation_time_) return false;
  next_evaluation_time_ = now + get_timeout_factor(view_.get_node_count()) * kEvaluationInterval;
  evaluate_failed_links();
  evaluate_degraded_paths();
  return true;
}

void LinkMonitor::evaluate_failed_links() {
  const Duration now = leases_.get_service_time();
  reported_peers_.clear();
  failed_peers_.clear();
  for (const auto& [reporter, failure_times] : reports_) {
    for (const auto& [peer, failure_time] : failure_times) {
      if (!is_renewing(reporter) || !is_renewing(peer)) continue;
      reported_peers_[reporter].insert(peer);
      reported_peers_[peer].insert(reporter);
      if (now - failure_time < kMinFailureDuration) continue;
      failed_peers_[reporter].insert(peer);
      failed_peers_[peer].insert(reporter);
    }
  }
  track_congestion();
  if (now - congestion_end_time_ < kMinFailureDuration) failed_peers_.clear();
}

void LinkMonitor::evaluate_degraded_paths() {
  const Duration now = leases_.get_service_time();
  absl::erase_if(path_reports_, [&](const auto& entry) {
    const auto [peer, reporter] = entry.first;
    return now - entry.second.end_time >= kPathReportLifetime || !view_.is_member(peer) ||
           !view_.is_member(reporter);
  });
  path_reporters_.clear();
  absl::btree_set<NodeId> reported_nodes;
  for (const auto& [path, period] : path_reports_) {
    const auto [peer, reporter] = path;
    reported_nodes.insert(peer);
    if (now - period.start_time >= kMinPathReportAge && is_renewing(reporter)) {
      path_reporters_[peer].insert(reporter);
    }
  }
  if (reported_nodes.size() > kMaxFaultyNodeCount) path_reporters_.clear();
}

std::optional<Suspect> LinkMonitor::select_suspect(NodeId leader) const {
  // Recent failures count too, because the links of one faulty node are not reported at once.
  for (const auto& [confirmed, reported] :
       {std::tie(failed_peers_, reported_peers_), std::tie(path_reporters_, path_reporters_)}) {
    const auto count_links = [&](NodeId node) {
      return reported.contains(node) ? reported.at(node).size() : 0;
    };
    std::vector<Suspect> suspects;
    for (const auto& [node, peers] : confirmed) {
      // If the faulty node must stay, its healthy peers are not evicted in its place.
      const NodeId witness = std::ranges::min(peers, {}, count_links);
      if (count_links(node) >= count_links(witness) && is_evictable(node)) {
        suspects.push_back({node, witness});
      }
    }
    if (suspects.empty()) continue;
    return std::ranges::max(suspects, {}, [&](Suspect suspect) {
      const NodeId node = suspect.node;
      return std::tuple(count_links(node), node != leader, view_.get_lease_id(node), node);
    });
  }
  return std::nullopt;
}

bool LinkMonitor::is_evictable(NodeId node) const {
  return is_renewing(node) && !holds_last_copy(view_, node);
}

bool LinkMonitor::can_replicate(NodeId primary, NodeId backup) const {
  const auto contains_primary = [&](const PeerSets& sets) {
    return sets.contains(backup) && sets.at(backup).contains(primary);
  };
  return !contains_primary(failed_peers_) && !contains_primary(path_reporters_);
}

std::vector<BackupReplacement> LinkMonitor::select_backup_replacements() const {
  std::vector<BackupReplacement> replacements;
  if ((failed_peers_.empty() && path_reporters_.empty()) || is_bug_planted("stuck_backup_kept")) {
    return replacements;
  }
  for (ShardId shard; shard.value < view_.get_shard_count(); ++shard.value) {
    const auto& [primary, backup, primary_since, state] = view_.get_assignment(shard);
    if (state != ShardState::kSyncing || can_replicate(primary.node, backup.node)) continue;
    const std::vector<CopyId> fallback_copies = view_.get_fallback_copies(shard);
    for (const NodeId node : BackupSelector(view_, 1).rank_nodes(primary.node, fallback_copies)) {
      const BackupReplacement replacement{{shard, view_.get_epoch()}, node};
      if (can_replicate(primary.node, node) && !path_reporters_.contains(node) &&
          is_renewing(node) && view_.can_apply_replaced(replacement)) {
        replacements.push_back(replacement);
        break;
      }
    }
  }
  return replacements;
}

void LinkMonitor::track_congestion() {
  if (reported_peers_.empty()) congestion_start_time_.reset();
  size_t link_end_count = 0;
  size_t max_peer_count = 0;
  for (const auto& [node, peers] : reported_peers_) {
    link_end_count += peers.size();
    max_peer_count = std::max(max_peer_count, peers.size());
  }
  if (link_end_count / 2 <= kMaxFaultyNodeCount * max_peer_count) return;
  const Duration now = leases_.get_service_time();
  if (!congestion_start_time_) congestion_start_time_ = now;
  congestion_end_time_ = std::min(now, *congestion_start_time_ + kMaxCongestionDuration);
}

}  // namespace mayfly
