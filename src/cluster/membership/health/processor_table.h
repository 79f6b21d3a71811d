#pragma once

#include <absl/container/btree_map.h>

#include "cluster/membership/health/processor_health.h"
#include "cluster/placement/view.h"

namespace mayfly {

/// The leader's record of the members' processors, and its policy for retiring a starved node.
///
/// Applications can starve all daemons at once, so only an outlier is retired, and only while all
/// shards have two copies. It is never evicted for this: its applications may be the cause.
class ProcessorTable {
 public:
  explicit ProcessorTable(const View& view) : view_(view) {}

  void record_health(NodeId node, ProcessorHealth health) { processors_[node] = health; }

  bool is_starved(NodeId node) const {
    return processors_.contains(node) && processors_.at(node).is_starved;
  }

  /// Returns a storage member that should be retired now.
  std::optional<NodeId> select_node_to_retire() const;

  /// Returns whether a node with `health` is starved, and most storage members are not.
  bool is_outlier(ProcessorHealth health) const;

 private:
  const View& view_;
  absl::btree_map<NodeId, ProcessorHealth> processors_;
};

}  // namespace mayfly
