#pragma once

#include <optional>

#include <absl/container/btree_map.h>

#include "cluster/membership/context.h"

namespace mayfly {

/// The leader's test of an evicted node's data path. A node whose heartbeats pass would otherwise
/// rejoin at once, and stall the store until its next eviction.
class RejoinVerifier {
 public:
  explicit RejoinVerifier(MembershipContext& context);

  /// Notes that `node` is being evicted for its link to `witness`, which will then measure it.
  /// The leader measures any other node itself.
  void set_witness(NodeId node, NodeId witness) { records_[node].witness = witness; }
  void clear_witness(NodeId node) { records_[node].witness.reset(); }

  /// Returns whether `node` has just passed a measurement, and otherwise starts one if it is due.
  bool poll_verification(NodeId node);

 private:
  struct Record {
    std::optional<NodeId> witness;
    TimePoint next_start_time;  ///< `kNoDeadline` during a measurement.
    TimePoint verified_until;
    uint32_t pass_count = 0;  ///< Of consecutive measurements.
  };

  Task<> verify_node(NodeId node);

  MembershipContext& context_;
  absl::btree_map<NodeId, Record> records_;
};

}  // namespace mayfly
