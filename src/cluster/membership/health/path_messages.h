#pragma once

// The wire messages with which nodes judge each other's data paths.

#include <string>
#include <string_view>
#include <vector>

#include "rpc/transport.h"

namespace mayfly {

enum class EchoPurpose : uint8_t {
  kComparison,         ///< A reference or a verification.
  kNewInvestigation,   ///< The receiver may decline it, if enough others are measuring it.
  kOpenInvestigation,  ///< The receiver has answered the investigation's first echo.
};

/// One round trip of a measurement. The request and the reply each exceed a TCP segment.
struct EchoRequest {
  static constexpr std::string_view kName = "membership.echo";
  static constexpr Channel kChannel = Channel::kEcho;
  static constexpr size_t kPaddingSize = 16 * kKiB;

  struct Reply {
    std::string padding;
    bool is_busy = false;  ///< See `TrafficMeter`.
    bool is_near_peak = false;
    RetransmissionCounts totals;  ///< See `Transport::count_echo_retransmissions`.
    bool is_declined = false;
  };

  std::string padding;
  EchoPurpose purpose = EchoPurpose::kComparison;

  bool is_valid() const { return padding.size() <= kPaddingSize; }
};

/// Asks a node that answers no echo whether its link is saturated.
struct LoadRequest {
  static constexpr std::string_view kName = "membership.load";
  static constexpr Channel kChannel = Channel::kControl;

  struct Reply {
    bool may_be_saturated = false;  ///< See `TrafficMeter`.
  };
};

/// From a member to the leader, repeated while the sender's data path to `peer` is degraded.
struct DegradedPathReport {
  static constexpr std::string_view kName = "membership.degraded_path";
  static constexpr Channel kChannel = Channel::kControl;

  NodeId peer;
  LeaseId peer_lease_id;    ///< A report on an earlier lease id is ignored.
  bool has_failed = false;  ///< The path passes no data, or loses much of it.
};

/// From a member to the leader: a metadata call to the retired `peer` has waited for many seconds.
struct BlockedCallReport {
  static constexpr std::string_view kName = "membership.blocked_call";
  static constexpr Channel kChannel = Channel::kControl;

  NodeId peer;
  LeaseId peer_lease_id;
};

/// From a voter to the leader: `node` has asked the voter for a lease, so it is alive but has had
/// no timely answer from the leader.
struct RelayedRenewal {
  static constexpr std::string_view kName = "membership.relayed_renewal";
  static constexpr Channel kChannel = Channel::kControl;

  NodeId node;
};

/// Asks a member to measure its data path to `peer`: for the leader if `peer` is evicted or
/// retired, or for a member that cannot trust its own measurement.
struct PathVerificationRequest {
  static constexpr std::string_view kName = "membership.path_verification";
  static constexpr Channel kChannel = Channel::kControl;

  struct Reply {
    bool is_healthy = false;
    bool is_usable = false;  ///< It is healthy or only slow, so `peer` can serve its applications.
  };

  NodeId peer;
  bool was_suspect = false;  ///< `peer` was reported for its links, so a stricter limit applies.
};

}  // namespace mayfly
