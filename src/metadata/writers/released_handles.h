#pragma once

// The flush of a handle's last descriptor ends its node's registration, so that the release needs
// no request. That the descriptor is the last is only a guess. So the inode keeps the node as a
// *closer*, with a serial number, and an unlink counts an evicted closer as a user of the file.
//
// Invariant: a closer stops counting only once its node has reported that the handle is released or
// registered again. One report covers all lower serial numbers. Reports are not replicated and may
// be lost, which only delays the freeing of a file until its closer returns.

#include "metadata/writers/eviction_log.h"

namespace mayfly {

struct ReportReleasedHandles {
  static constexpr std::string_view kName = "metadata.report_released_handles";
  static constexpr Channel kChannel = Channel::kMetadata;

  LeaseId lease;
  uint64_t end_serial = 0;  ///< Exclusive.
};

/// The latest report of each node.
class ReleasedHandles {
 public:
  ReleasedHandles(const NodeContext& context, const EvictionLog& evictions);

  /// Adds `closer` to `inode`, and removes those that no longer count.
  void add_closer(Inode& inode, Closer closer) const;

  /// Returns the closers that may have the file open, and that no recall reaches.
  std::vector<LeasedNode> list_evicted_closers(const Inode& inode) const;

 private:
  bool may_have_handle(const Closer& closer) const;

  const NodeContext& context_;
  const EvictionLog& evictions_;
  absl::btree_map<NodeId, ReportReleasedHandles> reports_;
};

}  // namespace mayfly
