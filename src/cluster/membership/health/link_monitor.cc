#include "cluster/membership/health/link_monitor.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "cluster/membership/factory.h"
#include "cluster/membership/health/disk_table.h"
#include "cluster/placement/backup_selector.h"

namespace mayfly {
namespace {

constexpr Duration kMinFailureDuration = 3s;
constexpr Duration kEvaluationInterval = 250ms;
/// Congestion is assumed if more evictions than this would be needed to remove all failed links.
constexpr size_t kMaxFaultyNodeCount = 4;
constexpr Duration kMaxCongestionDuration = 20s;
/// While so many links have recovered within `kMaxCongestionDuration`, a failure must last as long.
constexpr size_t kMinRecoveredLinkCount = 2;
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
  // A report is truncated to a maximum size, so only a shorter one proves a recovery.
  const bool is_shorter = unreachable_peers.size() < previous.size();
  for (const auto& [peer, failure_time] : previous) {
    if (is_shorter && !current.contains(peer) && is_renewing(peer))
      recovery_times_[std::minmax(reporter, peer)] = leases_.get_service_time();
  }
  reports_[reporter] = std::move(current);
}

void LinkMonitor::record_degraded_path(NodeId reporter, const DegradedPathReport& report) {
  const Duration now = leases_.get_service_time();
  ReportPeriod& period =
      path_reports_.try_emplace({report.peer, reporter}, ReportPeriod{now}).first->second;
  period.end_time = now;
  period.has_failed = report.has_failed;
}

bool LinkMonitor::evaluate_reports(Duration delay) {
  const Duration now = leases_.get_service_time();
  if (now < next_evaluation_time_) return false;
  next_evaluation_time_ = now + get_timeout_factor(view_.get_node_count()) * kEvaluationInterval;
  evaluate_failed_links();
  evaluate_degraded_paths(delay);
  return true;
}

void LinkMonitor::evaluate_failed_links() {
  const Duration now = leases_.get_service_time();
  reported_peers_.clear();
  failed_peers_.clear();
  absl::erase_if(recovery_times_,
                 [&](const auto& entry) { return now - entry.second >= kMaxCongestionDuration; });
  const bool are_links_recovering =
      recovery_times_.size() >= kMinRecoveredLinkCount && !is_bug_planted("recoveries_ignored");
  const Duration min_duration = are_links_recovering ? kMaxCongestionDuration : kMinFailureDuration;
  for (const auto& [reporter, failure_times] : reports_) {
    for (const auto& [peer, failure_time] : failure_times) {
      if (!is_renewing(reporter) || !is_renewing(peer)) continue;
      reported_peers_[reporter].insert(peer);
      reported_peers_[peer].insert(reporter);
      if (now - failure_time < min_duration) continue;
      failed_peers_[reporter].insert(peer);
      failed_peers_[peer].insert(reporter);
    }
  }
  track_congestion();
  if (now - congestion_end_time_ < kMinFailureDuration) failed_peers_.clear();
}

void LinkMonitor::evaluate_degraded_paths(Duration delay) {
  const Duration now = leases_.get_service_time();
  absl::erase_if(path_reports_, [&](const auto& entry) {
    const auto [peer, reporter] = entry.first;
    return now - entry.second.end_time >= kPathReportLifetime || !view_.is_member(peer) ||
           !view_.is_member(reporter);
  });
  failed_path_reporters_.clear();
  slow_path_reporters_.clear();
  absl::btree_set<NodeId> reported_nodes;
  for (const auto& [path, period] : path_reports_) reported_nodes.insert(path.first);
  if (reported_nodes.size() > kMaxFaultyNodeCount) return;
  for (const auto& [path, period] : path_reports_) {
    const auto [peer, reporter] = path;
    const Duration min_age = kMinPathReportAge + (period.has_failed ? 0s : delay);
    if (now - period.start_time < min_age || !is_renewing(reporter)) continue;
    (period.has_failed ? failed_path_reporters_ : slow_path_reporters_)[peer].insert(reporter);
  }
}

std::optional<Suspect> LinkMonitor::select_suspect(NodeId leader) const {
  const auto is_eligible = [this](NodeId node) { return is_evictable(node); };
  // Recent failures count too, because the links of one faulty node are not reported at once.
  if (const auto suspect = select_worst_node(failed_peers_, reported_peers_, leader, is_eligible)) {
    return suspect;
  }
  return select_worst_node(failed_path_reporters_, failed_path_reporters_, leader, is_eligible);
}

std::optional<Suspect> LinkMonitor::select_slow_node(NodeId leader) const {
  if (!may_retire_outlier(view_)) return std::nullopt;
  return select_worst_node(slow_path_reporters_, slow_path_reporters_, leader,
                           [this](NodeId node) { return view_.can_retire(node); });
}

std::optional<Suspect> LinkMonitor::select_worst_node(
    const PeerSets& confirmed, const PeerSets& reported, NodeId leader,
    absl::FunctionRef<bool(NodeId)> is_eligible) const {
  const auto count_links = [&](NodeId node) {
    return reported.contains(node) ? reported.at(node).size() : 0;
  };
  std::vector<Suspect> suspects;
  for (const auto& [node, peers] : confirmed) {
    // If the faulty node must stay, its healthy peers are not selected in its place.
    const NodeId witness = std::ranges::min(peers, {}, count_links);
    if (count_links(node) >= count_links(witness) && is_eligible(node)) {
      suspects.push_back({node, witness});
    }
  }
  if (suspects.empty()) return std::nullopt;
  return std::ranges::max(suspects, {}, [&](Suspect suspect) {
    const NodeId node = suspect.node;
    return std::tuple(count_links(node), node != leader, view_.get_lease_id(node), node);
  });
}

bool LinkMonitor::is_evictable(NodeId node) const {
  return is_renewing(node) && !holds_last_copy(view_, node);
}

bool LinkMonitor::can_replicate(NodeId primary, NodeId backup) const {
  const auto contains_primary = [&](const PeerSets& sets) {
    return sets.contains(backup) && sets.at(backup).contains(primary);
  };
  return !contains_primary(failed_peers_) && !contains_primary(failed_path_reporters_) &&
         !contains_primary(slow_path_reporters_);
}

std::vector<BackupReplacement> LinkMonitor::select_backup_replacements() const {
  std::vector<BackupReplacement> replacements;
  if ((failed_peers_.empty() && failed_path_reporters_.empty() && slow_path_reporters_.empty()) ||
      is_bug_planted("stuck_backup_kept")) {
    return replacements;
  }
  for (ShardId shard; shard.value < view_.get_shard_count(); ++shard.value) {
    const auto& [primary, backup, primary_since, state] = view_.get_assignment(shard);
    if (state != ShardState::kSyncing || can_replicate(primary.node, backup.node)) continue;
    const std::vector<CopyId> fallback_copies = view_.get_fallback_copies(shard);
    for (const NodeId node : BackupSelector(view_, 1).rank_nodes(primary.node, fallback_copies)) {
      const BackupReplacement replacement{{shard, view_.get_epoch()}, node};
      if (can_replicate(primary.node, node) && !failed_path_reporters_.contains(node) &&
          !slow_path_reporters_.contains(node) && is_renewing(node) &&
          view_.can_apply_replaced(replacement)) {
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
