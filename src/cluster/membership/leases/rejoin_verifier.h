#pragma once

#include <optional>

#include <absl/container/btree_map.h>

#include "cluster/membership/context.h"

namespace mayfly {

enum class PathState : uint8_t {
  kUnverified,
  kSlow,  ///< The node may be a member, but only a retired one.
  kHealthy,
};

/// The leader's test of the data path of an evicted or retired node. One whose heartbeats pass
/// would otherwise return at once, and stall the store until it is reported again.
class RejoinVerifier {
 public:
  explicit RejoinVerifier(MembershipContext& context);

  /// Notes that `node` is being evicted or retired for its link to `witness`, which will then
  /// measure it. The leader measures any other node itself.
  void set_witness(NodeId node, NodeId witness) { records_[node].witness = witness; }
  void clear_witness(NodeId node) { records_[node].witness.reset(); }
  bool has_witness(NodeId node) { return records_[node].witness.has_value(); }

  /// Returns whether the path to `node` was reported or measured, and has not been healthy since.
  bool has_degraded_path(NodeId node);

  /// Returns the result of the recent measurements of `node`, and starts one if it is due.
  PathState poll_verification(NodeId node);

 private:
  struct Record {
    std::optional<NodeId> witness;
    TimePoint next_start_time;  ///< `kNoDeadline` during a measurement.
    PathState state = PathState::kUnverified;
    TimePoint state_expiry;
    // Of consecutive measurements.
    uint32_t healthy_count = 0;
    uint32_t usable_count = 0;
  };

  void reset_results(NodeId node);
  NodeId select_verifier(NodeId node);
  Task<> verify_node(NodeId node);

  MembershipContext& context_;
  absl::btree_map<NodeId, Record> records_;
};

}  // namespace mayfly
