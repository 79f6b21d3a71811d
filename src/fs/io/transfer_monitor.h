#pragma once

#include <array>

#include "fs/io/slow_nodes.h"

namespace mayfly {

enum class TransferDirection : uint8_t { kRead, kWrite };

/// A read or write of file data that waits for one other node.
struct MonitoredTransfer : ListHook {
  NodeId peer;
  TransferDirection direction = TransferDirection::kRead;
  uint64_t byte_count = 0;
  bool is_late = false;
  Condition changed;    ///< Is notified when `is_late` becomes true.
  Duration late_age{};  ///< The age at which it became late.

  // For the `TransferMonitor`, as of the start.
  TimePoint start_time;
  uint64_t tick_count = 0;
  uint64_t sample_count = 0;
};

/// How strongly a node should be avoided, in ascending order.
enum class PeerState : uint8_t {
  kNormal,
  kSlow,  ///< See `SlowNodes`.
  kLate,  ///< Several transfers of this node are late there now. The peer may be dead.
};

/// Finds the transfers of this node that are late, and so the peers to avoid.
///
/// A transfer is late only in comparison with those that completed while it waited, so a load on
/// this node or on all nodes makes none late. If nothing completes, one transfer at a time counts
/// as late. All transfers share one timer. Methods run on the executor.
class TransferMonitor {
 public:
  explicit TransferMonitor(const NodeContext& context) : context_(context) {}

  /// `transfer` must have its peer, direction and byte count, and stay in place until its end.
  void begin_transfer(MonitoredTransfer& transfer);
  void end_transfer(MonitoredTransfer& transfer, bool has_succeeded);

  PeerState get_peer_state(NodeId peer) const {
    const auto late = late_counts_.find(peer);
    if (late != late_counts_.end() && late->second >= kMinLateCount) return PeerState::kLate;
    return slow_nodes_.contains(peer) ? PeerState::kSlow : PeerState::kNormal;
  }
  bool are_all_peers_normal() const { return late_counts_.empty() && slow_nodes_.is_empty(); }

  /// Returns whether the late `read` may be duplicated now, and takes its size from a budget. That
  /// holds at most `MemoryBudget::client_bytes`, and grows by a small part of each completed read.
  bool try_reserve_duplicate(const MonitoredTransfer& read);
  /// Returns budget, as for a duplicate that has transferred no data.
  void add_duplicate_budget(uint64_t byte_count);

 private:
  static constexpr size_t kSampleCount = 16;
  static constexpr uint32_t kMinLateCount = 2;  ///< One lost packet makes one transfer late.

  struct Sample {
    Duration latency{};
    uint64_t byte_count = 1;
  };

  /// The last transfers of one direction that have succeeded.
  struct History {
    std::array<Sample, kSampleCount> samples;
    uint64_t sample_count = 0;

    Duration estimate_latency(uint64_t byte_count) const;
  };

  History& get_history(const MonitoredTransfer& transfer) {
    return histories_[static_cast<size_t>(transfer.direction)];
  }
  Task<> run_ticks();
  void find_late_transfers();

  const NodeContext& context_;
  SlowNodes slow_nodes_{context_};
  IntrusiveList<MonitoredTransfer> timely_transfers_;  ///< Oldest first.
  absl::flat_hash_map<NodeId, uint32_t> late_counts_;
  std::array<History, 2> histories_;
  uint64_t timely_bytes_ = 0;
  uint64_t late_bytes_ = 0;
  uint64_t tick_count_ = 0;
  bool is_ticking_ = false;
  uint64_t duplicate_budget_bytes_ = context_.budget.client_bytes;
};

}  // namespace mayfly
