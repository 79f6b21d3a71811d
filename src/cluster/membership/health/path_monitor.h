#pragma once

#include <optional>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "cluster/membership/context.h"
#include "cluster/membership/health/echo_client.h"

namespace mayfly {

/// The role of every node: it measures the data path to a peer whose calls are slow, and reports a
/// degraded one to the leader. It also measures evicted and retired nodes, for the leader.
///
/// A slow call proves nothing, since it may wait for a lock, a disk, a third node or a backlog.
/// Echoes have connections of their own and wait for none of these. A path is degraded only if,
/// for several seconds:
/// - its echoes are slow;
/// - those to other members, the references, are many times faster, so the cause is neither this
///   node nor a load on the whole cluster;
/// - the peer is not busy, so the cause is not its own load. A backlog delays every echo, and
///   packet loss only some. If many are fast, the peer is excused only near its peak rate.
///
/// Invariant: round trips alone never make a path count as failed, since a lack of processor time
/// on either node can produce any of them. It has failed only if TCP has retransmitted much of the
/// echoes, or if none returns while small messages pass promptly.
class PathMonitor {
 public:
  explicit PathMonitor(MembershipContext& context);

 private:
  /// What this node observes while the echoes to a peer are slow.
  struct Observations {
    std::vector<PathMeasurement> references;
    uint32_t load_request_count = 0;
    std::vector<Duration> load_round_trips;  ///< Of the answered ones, which are small messages.
    LoadRequest::Reply peer_load;            ///< The latest answer.
    bool is_finished = false;
    Condition finished;

    size_t count_load_replies(Duration max_round_trip) const;
  };

  struct Verdict {
    bool has_failed = false;  ///< Otherwise the path is slow.
    bool may_be_saturated = false;

    friend bool operator==(const Verdict&, const Verdict&) = default;
  };

  /// Of the path to a peer with those to the references.
  enum class Comparison : uint8_t { kSimilar, kNeedsConfirmation, kWorse };

  /// Returns whether this node answers an echo of `sender` in full.
  bool admit_echo(NodeId sender, EchoPurpose purpose);
  void record_slow_call(NodeId peer, Duration age);
  Task<> run_scheduler();
  void start_investigations();
  Task<> investigate_peer(NodeId peer);
  /// Returns nothing unless the path is degraded.
  Task<std::optional<Verdict>> judge_path(NodeId peer, LeaseId peer_lease_id, EchoPurpose purpose);
  static Comparison compare_with_references(NodeId peer, const PathMeasurement& measurement,
                                            bool is_blocked,
                                            std::span<const PathMeasurement> references);
  Task<> collect_observations(NodeId peer, std::shared_ptr<Observations> observations);
  Task<> request_load(NodeId peer, std::shared_ptr<Observations> observations);
  /// Returns as much of `verdict` as another member's measurement of `peer` supports.
  Task<std::optional<Verdict>> confirm_verdict(NodeId peer, Verdict verdict);
  /// As `confirm_verdict`, if no echo has returned. Another member cannot observe the fault of a
  /// single link, so a verdict that it does not support counts once it has recurred.
  Task<std::optional<Verdict>> confirm_blocked_path(NodeId peer, Verdict verdict);
  void send_report(DegradedPathReport report);
  Task<Result<PathVerificationRequest::Reply>> verify_path(PathVerificationRequest request);

  /// Returns a random member other than `peer`, if there is one.
  std::optional<NodeId> select_reference(NodeId peer);

  /// Measures the path to a reference, if there is one.
  Task<std::optional<PathMeasurement>> measure_reference(NodeId peer, uint32_t echo_count);

  MembershipContext& context_;
  TrafficMeter meter_{context_.executor, context_.endpoint};
  EchoClient echoes_{context_.executor, context_.endpoint, meter_};
  absl::btree_set<NodeId> slow_peers_;  ///< They await an investigation.
  absl::btree_set<NodeId> investigated_peers_;
  absl::btree_map<NodeId, DegradedPathReport> degraded_peers_;
  absl::btree_map<NodeId, TimePoint> investigators_;  ///< Of this node, with their last echoes.
  TimePoint congestion_time_ = TimePoint::min();      ///< When the references were last slow.
  Condition slow_call_recorded_;
};

}  // namespace mayfly
