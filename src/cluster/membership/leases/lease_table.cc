#include "cluster/membership/leases/lease_table.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "cluster/membership/consensus/leader_tracker.h"

namespace mayfly {
namespace {

constexpr Duration kMaxTimeStep = 2 * kHeartbeatInterval;

// The leader's clock may run faster than a holder's by one part in this many.
constexpr int kDriftDivisor = 32;

// In lease durations. Within this time, a leader with a degraded data path is evicted itself.
// After it, the node's link to the leader counts as failed.
constexpr int kMaxPostponedAgeFactor = 4;

}  // namespace

LeaseTable::LeaseTable(uint32_t node_count, Duration lease_duration, TimePoint now)
    : lease_duration_(lease_duration), last_advance_(now), leases_(node_count) {}

void LeaseTable::advance_time(TimePoint now) {
  service_time_ += std::min(now - last_advance_, kMaxTimeStep);
  last_advance_ = now;
}

bool LeaseTable::renew_lease(NodeId node) {
  Lease& lease = leases_[node.value];
  lease.requested_at = service_time_;
  if (lease.is_revoked) return false;
  lease.renewed_at = service_time_;
  return true;
}

bool LeaseTable::is_responsive(NodeId node) const {
  const std::optional<Duration> requested_at = leases_[node.value].requested_at;
  return requested_at && service_time_ - *requested_at < lease_duration_ / 2;
}

bool LeaseTable::is_renewing(NodeId node) const {
  return is_responsive(node) && !leases_[node.value].is_revoked;
}

bool LeaseTable::is_expired(NodeId node) const {
  return get_age(node) >= lease_duration_ + lease_duration_ / kDriftDivisor &&
         !is_expiry_postponed(node);
}

bool LeaseTable::is_expiry_postponed(NodeId node) const {
  const Lease& lease = leases_[node.value];
  return !lease.is_revoked && get_age(node) < kMaxPostponedAgeFactor * lease_duration_ &&
         lease.relayed_at && service_time_ - *lease.relayed_at < lease_duration_ &&
         !is_bug_planted("relayed_renewals_ignored");
}

}  // namespace mayfly
