#pragma once

#include <vector>

#include <absl/container/btree_set.h>

#include "cluster/membership/factory.h"

namespace mayfly {

inline constexpr size_t kMaxVoterCount = 5;

/// Turns the voters of the previous view (none for the first) into those of `view`. Of three or
/// more failure domains with members, none has half of the voters. A voter stays until it is
/// evicted or that rule removes it. Replacements come from the domains with the fewest voters,
/// oldest lease first.
///
/// If evictions leave two domains of at least three members each, or of exactly two, either has
/// that many voters, and an evicted voter of a third domain stays as the last one, unless it is
/// among `exited_nodes`. This *absent voter* never leads. If it was only paused, it completes a
/// quorum after either domain dies.
void update_voters(const View& view, std::vector<NodeId>& voters,
                   std::span<const NodeId> exited_nodes = {});

/// The decided view changes that this node knows, and the view and the voters that result.
///
/// Invariant: the log is a gapless prefix of the one membership history, so any node can serve it
/// to any other. The exception is a withheld change, which may vanish with this node.
class ViewLog {
 public:
  ViewLog(Executor& executor, Endpoint& endpoint, const MembershipOptions& options);

  const View& get_view() const { return view_; }
  Epoch get_epoch() const { return view_.get_epoch(); }

  /// Returns the nodes that decide the next change.
  const std::vector<NodeId>& get_voters() const { return voters_; }
  /// Returns whether `node` is one of them and a member.
  bool is_voter(NodeId node) const;

  /// Returns whether this daemon is evicted, but still votes. See `update_voters`.
  bool is_absent_voter() const;

  /// Returns whether this daemon is a voter and a member. A restarted daemon has forgotten its
  /// predecessor's votes, so it does not vote in the views that precede its own join.
  bool can_vote() const;

  /// Returns the address of the incarnation that `node` has in the view, or an empty string.
  const std::string& get_address(NodeId node) const { return addresses_[node.value]; }

  /// Appends the decided `change` if `epoch` is the next epoch. Ignores an invalid change.
  void append_change(Epoch epoch, const ViewChange& change);

  /// Serves the last change only to members, until its release or the next change.
  void withhold_last_change() { is_last_change_withheld_ = true; }
  void release_last_change() { is_last_change_withheld_ = false; }

  /// Starts to fetch the changes that `source` has, if its `epoch` is ahead of this log.
  void request_changes(Epoch epoch, NodeId source);

  /// See `Membership`.
  LeaseId get_lease_id() const;
  void add_observer(Membership::ViewObserver observer);
  Condition& get_change_condition() { return changed_; }
  Task<bool> wait_for_epoch(Epoch epoch, NodeId source, TimePoint deadline);

 private:
  std::vector<ViewChange> read_page(NodeId reader, Epoch known_epoch) const;
  Task<> fetch_changes(NodeId source);
  void disconnect_replaced_daemon();
  void update_connections(const ViewChange& change);

  Executor& executor_;
  Endpoint& endpoint_;
  const Incarnation incarnation_;
  View view_;
  std::vector<std::string> addresses_;
  std::vector<NodeId> voters_;
  std::vector<ViewChange> changes_;  ///< Element `i` follows epoch `i + 1`.
  bool is_last_change_withheld_ = false;
  std::vector<Membership::ViewObserver> observers_;
  absl::btree_set<NodeId> fetch_sources_;
  std::vector<TimePoint> eviction_times_ = std::vector<TimePoint>(view_.get_node_count());
  Condition changed_;
};

}  // namespace mayfly
