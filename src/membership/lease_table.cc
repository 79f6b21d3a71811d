#include "membership/lease_table.h"

#include <algorithm>

#include "membership/leader_tracker.h"

namespace mayfly {
namespace {

constexpr Duration kMaxTimeStep = 2 * kHeartbeatInterval;

// The leader's clock may run faster than a holder's by one part in this many.
constexpr int kDriftDivisor = 32;

}  // namespace

LeaseTable::LeaseTable(uint32_t node_count, Duration lease_duration, TimePoint now)
    : lease_duration_(lease_duration), last_advance_(now), leases_(node_count) {}

void LeaseTable::advance_time(TimePoint now) {
  service_time_ += std::min(now - last_advance_, kMaxTimeStep);
  last_advance_ = now;
}

bool LeaseTable::renew_lease(NodeId node) {
  if (leases_[node.value].is_revoked) return false;
  leases_[node.value] = {.renewed_at = service_time_, .was_requested = true};
  return true;
}

bool LeaseTable::is_renewing(NodeId node) const {
  const Lease& lease = leases_[node.value];
  return lease.was_requested && !lease.is_revoked && get_age(node) < lease_duration_ / 2;
}

bool LeaseTable::is_expired(NodeId node) const {
  return get_age(node) >= lease_duration_ + lease_duration_ / kDriftDivisor;
}

}  // namespace mayfly
