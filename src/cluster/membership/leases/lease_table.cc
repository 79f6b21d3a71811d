#include "cluster/membership/leases/lease_table.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "cluster/membership/consensus/leader_tracker.h"

namespace mayfly {
namespace {

constexpr Duration kMaxTimeStep = 2 * kHeartbeatInterval;

// The leader's clock may run faster than a holder's by one part in this many.
constexpr int kDriftDivisor = 32;

/// If only one node is affected, its link to the leader may have failed, and calls wait for its
/// eviction. The limit covers TCP's retransmissions, which do not grow with the lease.
constexpr Duration kMaxLateRenewalAge = 4s;

// In lease durations. Within this time, a leader with a degraded data path is evicted itself.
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
  const auto was_relayed_within = [&](const Lease& lease, Duration period) {
    return lease.relayed_at && service_time_ - *lease.relayed_at < period;
  };
  const Duration max_age = kMaxPostponedAgeFactor * lease_duration_;
  const Lease& lease = leases_[node.value];
  if (lease.is_revoked || get_age(node) >= max_age || !was_relayed_within(lease, lease_duration_) ||
      is_bug_planted("relayed_renewals_ignored")) {
    return false;
  }
  return get_age(node) < kMaxLateRenewalAge ||
         std::ranges::any_of(
             leases_,
             [&](const Lease& other) {
               return &other != &lease && was_relayed_within(other, max_age);
             });
}

}  // namespace mayfly
