#pragma once

#include <vector>

#include "metadata/protocol/records.h"
#include "replication/node_context.h"

namespace mayfly {

/// How long after its eviction a silent node keeps its locks and unnamed files in any case.
inline constexpr Duration kGracePeriod = 8s;

/// Tells the evicted daemons that are *dead*, because their supervisor has reported the exit or a
/// successor has joined, from the *silent* ones, which may return.
///
/// All nodes agree on that for an epoch. Each measures the grace period from when it learned of the
/// eviction, so it is never shorter than stated. No safety property depends on its length.
class EvictionLog {
 public:
  /// Call it while the view is at epoch 1.
  explicit EvictionLog(const NodeContext& context);

  /// Returns whether the daemon that had the lease id of `holder` is dead.
  bool is_dead(LeasedNode holder) const;

  /// Returns whether that daemon is evicted and silent, and its grace period has ended.
  bool has_grace_expired(LeasedNode holder) const;

  /// Returns whether a grace period of `node` is running. It may have rejoined meanwhile.
  bool is_in_grace_period(NodeId node) const;

  /// Returns the nodes whose running grace period began in an epoch up to `last_epoch`.
  std::vector<NodeId> list_nodes_in_grace_period(Epoch last_epoch) const;

  /// Returns whether `node` was evicted as silent within the last `duration`.
  bool was_evicted_within(NodeId node, Duration duration) const;

  /// Returns the daemons that were evicted as silent after `epoch`, and are not dead. They may have
  /// rejoined.
  std::vector<LeasedNode> list_silent_evictions(Epoch epoch) const;

  /// Returns whether a silent node was ever evicted.
  bool has_silent_eviction() const { return !silent_evictions_.empty(); }

 private:
  struct Eviction {
    Epoch epoch;
    TimePoint time;
  };

  void record_change(const ViewChange& change);

  const NodeContext& context_;
  absl::btree_map<NodeId, Eviction> silent_evictions_;  ///< The latest of each node.
  absl::btree_map<NodeId, Epoch> exit_epochs_;          ///< Likewise.
};

}  // namespace mayfly
