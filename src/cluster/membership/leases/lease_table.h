#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace mayfly {

/// The leader's record of the leases.
///
/// Invariant: `is_expired` implies that the holder's own clock has ended the lease. Ages are
/// measured in service time, which advances only while the leader runs and has a quorum, and never
/// faster than its clock. So a time in which nobody could renew counts against nobody.
class LeaseTable {
 public:
  /// Treats every lease as renewed at `now`, since an earlier leader may have done so.
  LeaseTable(uint32_t node_count, Duration lease_duration, TimePoint now);

  /// Advances the service time. Call it after each confirmation of the quorum.
  void advance_time(TimePoint now);
  Duration get_service_time() const { return service_time_; }

  /// Records a renewal that was requested before the last `advance_time`. Returns false if the
  /// lease is revoked.
  bool renew_lease(NodeId node);

  /// Records that a renewal of `node` reached another voter. The node is then alive, so its expiry
  /// is postponed: briefly, or for longer if several nodes are affected, since the leader's own
  /// link may then be losing packets.
  void record_relayed_renewal(NodeId node) { leases_[node.value].relayed_at = service_time_; }

  /// Refuses further renewals, so that the lease expires.
  void revoke_lease(NodeId node) { leases_[node.value].is_revoked = true; }
  void cancel_revocation(NodeId node) { leases_[node.value].is_revoked = false; }

  /// Gives `node` a full lease duration for its first renewal.
  void reset_lease(NodeId node) { leases_[node.value] = {.renewed_at = service_time_}; }

  /// Records that `node` requested its last renewal at least `age` ago.
  void backdate_lease(NodeId node, Duration age) {
    leases_[node.value].renewed_at = service_time_ - age;
  }

  /// Returns whether `node` asked for a renewal within half the lease duration.
  bool is_responsive(NodeId node) const;

  bool has_requested_after(NodeId node, Duration service_time) const {
    return leases_[node.value].requested_at > service_time;
  }

  /// Returns whether `node` is responsive and its lease is not revoked.
  bool is_renewing(NodeId node) const;
  bool is_expired(NodeId node) const;

 private:
  struct Lease {
    Duration renewed_at{};
    std::optional<Duration> requested_at;  ///< Nothing if the renewal is only assumed.
    std::optional<Duration> relayed_at;
    bool is_revoked = false;
  };

  bool is_expiry_postponed(NodeId node) const;
  Duration get_age(NodeId node) const { return service_time_ - leases_[node.value].renewed_at; }

  Duration lease_duration_;
  TimePoint last_advance_;
  Duration service_time_{};
  std::vector<Lease> leases_;
};

}  // namespace mayfly
