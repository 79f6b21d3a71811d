#pragma once

#include <vector>

#include <absl/container/btree_set.h>

#include "cluster/placement/view.h"

namespace mayfly {

/// What this node knows about the start and the exit of the daemons. The knowledge only grows, and
/// a gap in it only delays an eviction, so it needs no consensus.
class ProcessTable {
 public:
  ProcessTable(const View& view, NodeId self);

  /// Returns the nodes that no leader is known to have heard from, in ascending order.
  const std::vector<NodeId>& get_unstarted_nodes() const { return unstarted_nodes_; }
  void record_start(NodeId node);

  /// Records the start of every node that is not in a peer's `unstarted_nodes`.
  void merge_unstarted_nodes(std::vector<NodeId> unstarted_nodes);

  /// Ignores a `node` that is out of range.
  void record_exit(NodeId node, Incarnation incarnation);

  /// Returns whether the incarnation that `node` has in the view has exited.
  bool has_exited(NodeId node) const;

 private:
  const View& view_;
  std::vector<NodeId> unstarted_nodes_;
  absl::btree_set<std::pair<NodeId, Incarnation>> exits_;
};

}  // namespace mayfly
