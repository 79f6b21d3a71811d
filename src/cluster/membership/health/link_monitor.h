#pragma once

#include <optional>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "cluster/membership/health/path_messages.h"
#include "cluster/membership/leases/lease_table.h"
#include "cluster/placement/view.h"

namespace mayfly {

/// A node to evict or retire for its links.
struct Suspect {
  NodeId node;
  NodeId witness;  ///< The other end of one of those links.
};

/// Returns whether `node` is the primary of a shard whose backup is not in sync.
bool holds_last_copy(const View& view, NodeId node);

/// The leader's record of the members that reach it but not each other, or only over a degraded
/// data path (see `PathMonitor`).
///
/// Invariant: a link counts as failed only after both of its nodes have renewed their leases for
/// several seconds in which it was reported. So a dead node never gets its peers evicted.
///
/// Failures that no few nodes explain mean congestion, as when all nodes first connect to each
/// other and overflow the network's address tables. Evictions would add load, so that time does not
/// count until it has lasted too long for congestion. Many degraded paths never count. Links that
/// recover by themselves mean congestion too: an overflowing queue silences many connections for a
/// few seconds, and one of them by chance for longer.
class LinkMonitor {
 public:
  LinkMonitor(const View& view, const LeaseTable& leases) : view_(view), leases_(leases) {}

  /// Replaces the previous report of `reporter`.
  void record_report(NodeId reporter, std::span<const NodeId> unreachable_peers);

  void clear_report(NodeId reporter) { reports_.erase(reporter); }

  /// The report expires unless it is repeated.
  void record_degraded_path(NodeId reporter, const DegradedPathReport& report);

  /// Evaluates the reports, at a limited rate. Returns whether it did; the next methods then apply.
  /// A report of a slow path counts `delay` later than usual.
  bool evaluate_reports(Duration delay);

  /// Returns the node to evict: that with the most failed links, or else with the most failed data
  /// paths to it, but never one that holds a last in-sync copy. Of equal nodes it spares `leader`,
  /// and then the older member.
  std::optional<Suspect> select_suspect(NodeId leader) const;

  /// Returns the node to retire: that with the most slow data paths to it.
  std::optional<Suspect> select_slow_node(NodeId leader) const;

  /// Returns other backups for the syncing shards whose primary cannot fill the present one. Their
  /// nodes might otherwise each hold a last copy, and never be evicted.
  std::vector<BackupReplacement> select_backup_replacements() const;

 private:
  using FailureTimes = absl::btree_map<NodeId, Duration>;  ///< By peer, in service time.
  using PeerSets = absl::btree_map<NodeId, absl::btree_set<NodeId>>;

  struct ReportPeriod {
    Duration start_time{};
    Duration end_time{};
    bool has_failed = false;
  };

  bool is_renewing(NodeId node) const { return view_.is_member(node) && leases_.is_renewing(node); }
  bool is_evictable(NodeId node) const;
  bool can_replicate(NodeId primary, NodeId backup) const;
  std::optional<Suspect> select_worst_node(const PeerSets& confirmed, const PeerSets& reported,
                                           NodeId leader,
                                           absl::FunctionRef<bool(NodeId)> is_eligible) const;
  void evaluate_failed_links();
  void evaluate_degraded_paths(Duration delay);
  void track_congestion();

  const View& view_;
  const LeaseTable& leases_;
  absl::btree_map<NodeId, FailureTimes> reports_;
  absl::btree_map<std::pair<NodeId, NodeId>, ReportPeriod> path_reports_;  ///< By peer, reporter.
  /// When links that were reported as failed last recovered, by their nodes in ascending order.
  absl::btree_map<std::pair<NodeId, NodeId>, Duration> recovery_times_;
  Duration next_evaluation_time_{};
  std::optional<Duration> congestion_start_time_;  ///< Stays set until no link has failed.
  Duration congestion_end_time_{};

  // The results of the last evaluation.
  PeerSets reported_peers_;         ///< The failed links of any age. Symmetric.
  PeerSets failed_peers_;           ///< Those that count. Symmetric.
  PeerSets failed_path_reporters_;  ///< By the node to which their paths have failed.
  PeerSets slow_path_reporters_;    ///< By the node to which their paths are slow.
};

}  // namespace mayfly
