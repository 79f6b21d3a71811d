#pragma once

#include <functional>
#include <optional>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "cluster/membership/context.h"
#include "cluster/membership/health/path_messages.h"
#include "cluster/membership/health/traffic_meter.h"

namespace mayfly {

/// The role of every node: it measures the data path to a peer whose calls are slow, and reports a
/// degraded one to the leader. It also measures a node that asks to rejoin, for the leader.
///
/// A slow call proves nothing, since it may wait for a lock, a disk, a third node or a backlog.
/// Echoes have a connection of their own and wait for none of these. A path is degraded only if,
/// for several seconds:
/// - its echoes are slow;
/// - those to other members, the references, are many times faster, so the cause is neither this
///   node nor a load on the whole cluster. If they are not fast either, one of them must agree;
/// - the peer is not busy, so the cause is not its own load. A backlog delays every echo, and
///   packet loss only some. If many are fast, the peer is excused only near its peak rate.
class PathMonitor {
 public:
  explicit PathMonitor(MembershipContext& context);

 private:
  struct Measurement {
    uint32_t echo_count = 0;
    Duration elapsed{};
    uint32_t lossless_count = 0;   ///< The echoes that were too fast for a retransmission timeout.
    uint32_t stall_count = 0;      ///< The echoes that were slow enough for one.
    uint32_t near_peak_count = 0;  ///< The replies that had `is_near_peak`.
    bool is_peer_busy = false;

    /// Without any echo, this is a lower bound.
    Duration get_mean_round_trip() const { return elapsed / std::max(echo_count, 1U); }
    /// Returns whether enough echoes were fast to exclude a backlog as the cause of the others.
    bool indicates_loss() const;
    bool indicates_load() const;
    /// Returns whether the loss causes retransmission timeouts, however low the mean is.
    bool has_frequent_timeouts() const;
  };

  /// What this node observes while the echoes to a peer are slow.
  struct Observations {
    std::vector<Measurement> references;
    std::optional<LoadRequest::Reply> peer_load;  ///< The latest answer.
    bool is_finished = false;
    Condition finished;
  };

  enum class Verdict : uint8_t {
    kNotDegraded,
    kDegraded,
    kBlockedUnderLoad,  ///< No echo returned from a peer whose link may be saturated.
  };

  void record_slow_call(NodeId peer);
  Task<> run_scheduler();
  void start_investigations();
  Task<> investigate_peer(NodeId peer);
  Task<Verdict> judge_path(NodeId peer, LeaseId peer_lease_id);
  /// Returns whether the path to `peer` is far worse than those to `references`.
  Task<bool> is_outlier(NodeId peer, Measurement measurement, std::vector<Measurement> references);
  Task<> collect_observations(NodeId peer, std::shared_ptr<Observations> observations);
  Task<> request_load(NodeId peer, std::shared_ptr<Observations> observations);
  /// Returns whether another member finds its own path to `peer` unhealthy too.
  Task<bool> confirm_degradation(NodeId peer);
  void send_report(DegradedPathReport report);
  Task<Result<PathVerificationRequest::Reply>> verify_path(PathVerificationRequest request);

  /// Sends one echo at a time, until `is_complete` holds or `timeout` has passed.
  Task<Measurement> measure_path(NodeId peer, Duration timeout,
                                 std::function<bool(const Measurement&)> is_complete);

  /// Returns a random member other than `peer`, if there is one.
  std::optional<NodeId> select_reference(NodeId peer);

  /// Measures the path to a reference, if there is one.
  Task<std::optional<Measurement>> measure_reference(NodeId peer, uint32_t echo_count);

  MembershipContext& context_;
  TrafficMeter meter_{context_.executor, context_.endpoint};
  absl::btree_set<NodeId> slow_peers_;  ///< They await an investigation.
  absl::btree_set<NodeId> investigated_peers_;
  absl::btree_map<NodeId, LeaseId> degraded_peers_;
  Condition slow_call_recorded_;
};

}  // namespace mayfly
