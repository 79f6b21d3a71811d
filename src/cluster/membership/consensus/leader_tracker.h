#pragma once

#include <functional>
#include <optional>

#include "cluster/membership/consensus/view_log.h"
#include "cluster/membership/leases/process_table.h"

namespace mayfly {

/// The leader confirms its quorum at least this often.
inline constexpr Duration kHeartbeatInterval = 100ms;

/// The first voter starts an election when the leader has been silent for this long.
inline constexpr Duration kElectionTimeout = 6 * kHeartbeatInterval;

/// The node that this node assumes to be the leader. A wrong assumption costs only time.
class LeaderTracker {
 public:
  LeaderTracker(Executor& executor, const ViewLog& log, const ProcessTable& processes);

  NodeId get_leader() const { return leader_; }

  /// Returns the leader if it was heard from recently and is neither evicted nor exited.
  std::optional<NodeId> get_active_leader() const;

  /// Returns whether a node other than `node` is the active leader.
  bool has_other_active_leader(NodeId node) const {
    return get_active_leader().value_or(node) != node;
  }

  /// Returns when `voter` should start an election. Voters take turns, so that they rarely compete.
  TimePoint get_election_time(NodeId voter) const;

  /// Records a message from `leader` itself.
  void record_contact(NodeId leader);

  /// Records another node's statement that `leader` is active.
  void set_leader(NodeId leader);

  /// Calls `observer` whenever `get_leader()` changes.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }

 private:
  bool is_leader_eligible() const;

  Executor& executor_;
  const ViewLog& log_;
  const ProcessTable& processes_;
  const int timeout_factor_;
  NodeId leader_;
  TimePoint last_contact_;
  std::function<void()> observer_;
};

}  // namespace mayfly
