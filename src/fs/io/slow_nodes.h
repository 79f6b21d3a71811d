#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "replication/node_context.h"

namespace mayfly {

/// Tells the receiver that the sender's transfers of `byte_count` bytes are late there.
struct LateTransferReport {
  static constexpr std::string_view kName = "fs.late_transfer_report";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  uint32_t byte_count = 0;
};

/// Asks the receiver to prefer other nodes to the sender for `duration_ms`.
struct SlowNodeNotice {
  static constexpr std::string_view kName = "fs.slow_node_notice";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  uint32_t duration_ms = 0;
};

/// The members that have announced that they are slow. See journal/avoiding-slow-nodes.md.
///
/// A node has too few transfers with each of hundreds of peers to judge them. So it reports a late
/// transfer to that peer, which has the reports of all nodes and knows its own traffic. A notice
/// only selects among equally valid copies and shards: no result depends on it.
class SlowNodes {
 public:
  explicit SlowNodes(const NodeContext& context);

  bool contains(NodeId node) const { return expiry_times_.contains(node); }
  bool is_empty() const { return expiry_times_.empty(); }

  void report_late_transfers(NodeId peer, uint64_t byte_count);

 private:
  void record_report(NodeId reporter, uint64_t byte_count);
  void record_notice(NodeId node, Duration duration);
  Task<> evaluate_reports();
  Task<> remove_at_expiry(NodeId node);
  Duration select_notice_duration();

  const NodeContext& context_;
  absl::btree_map<NodeId, TimePoint> expiry_times_;
  // Of the running evaluation.
  absl::flat_hash_set<NodeId> reporters_;
  uint64_t late_bytes_ = 0;
  // Of this node's last notice.
  Duration notice_duration_{};
  TimePoint notice_expiry_ = TimePoint::min();
};

}  // namespace mayfly
