#pragma once

#include <functional>
#include <memory>
#include <optional>

#include <absl/container/btree_map.h>

#include "cluster/membership/health/path_messages.h"
#include "cluster/membership/health/traffic_meter.h"

namespace mayfly {

/// The result of a series of echoes to one peer.
struct PathMeasurement {
  uint32_t echo_count = 0;
  Duration elapsed{};
  Duration silent_duration{};    ///< The part of `elapsed` after the last reply.
  uint32_t lossless_count = 0;   ///< The echoes that were too fast for a retransmission timeout.
  uint32_t stall_count = 0;      ///< The echoes that were slow enough for one.
  uint32_t near_peak_count = 0;  ///< The replies that had `is_near_peak`.
  bool is_peer_busy = false;
  bool is_declined = false;     ///< See `EchoPurpose`.
  RetransmissionCounts counts;  ///< Of both directions.

  /// Without any echo, this is a lower bound.
  Duration get_mean_round_trip() const { return elapsed / std::max(echo_count, 1U); }
};

/// Returns the retransmitted fraction of the sent bytes, or 0 if there are none.
double get_loss_rate(RetransmissionCounts counts);

/// Sends echoes. One that is late is repeated on further connections, because any single one can
/// wait seconds for a retransmission.
class EchoClient {
 public:
  struct Timeouts {
    Duration series{};  ///< No echo starts after this time.
    Duration echo{};    ///< The last one is awaited until this long after the previous reply.
  };

  EchoClient(Executor& executor, Endpoint& endpoint, TrafficMeter& meter)
      : executor_(executor), endpoint_(endpoint), meter_(meter) {}

  /// Sends one echo at a time, until `is_complete` holds or `timeouts` have passed.
  Task<PathMeasurement> measure_path(NodeId peer, Timeouts timeouts,
                                     std::function<bool(const PathMeasurement&)> is_complete,
                                     EchoPurpose purpose = EchoPurpose::kComparison);

 private:
  struct Exchange {
    EchoPurpose purpose = EchoPurpose::kComparison;
    std::optional<Result<EchoRequest::Reply>> result;  ///< Of the first call that has ended.
    Condition finished;
  };

  Task<Result<EchoRequest::Reply>> exchange_echo(NodeId peer, EchoPurpose purpose,
                                                 TimePoint deadline);
  Task<> call_peer(NodeId peer, CallOptions options, std::shared_ptr<Exchange> exchange);

  Executor& executor_;
  Endpoint& endpoint_;
  TrafficMeter& meter_;
  absl::btree_map<NodeId, uint32_t> answered_flows_;  ///< The flow of each peer's last reply.
};

}  // namespace mayfly
