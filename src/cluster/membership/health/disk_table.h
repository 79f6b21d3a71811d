#pragma once

#include <absl/container/btree_map.h>

#include "base/disk_health.h"
#include "cluster/placement/view.h"

namespace mayfly {

/// Returns whether one more node may be retired for slowness: a quarter of the members, or one.
bool may_retire_outlier(const View& view);

/// The leader's record of the members' disks, and its policy for retiring nodes.
///
/// A failed disk retires its node at once. Load can also stall or saturate a disk, so that counts
/// only if the disk is an outlier, for one node at a time, and for at most a quarter of the nodes.
class DiskTable {
 public:
  explicit DiskTable(const View& view) : view_(view) {}

  /// A failure stays recorded until `node` is retired, or cannot be.
  void record_health(NodeId node, DiskHealth health);
  void clear_health(NodeId node) { disks_[node] = {}; }

  /// Returns a storage member that should be retired now.
  std::optional<NodeId> select_node_to_retire() const;

 private:
  /// Returns whether the disk of `node` is stalled or slow, and the others are not.
  bool is_outlier(NodeId node, DiskHealth health) const;

  const View& view_;
  absl::btree_map<NodeId, DiskHealth> disks_;
};

}  // namespace mayfly
