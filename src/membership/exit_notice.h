#pragma once

#include "rpc/endpoint.h"

namespace mayfly {

/// Tells the cluster of `node_count` nodes that `incarnation` of node `endpoint.get_self()` has
/// exited, so that it is evicted without waiting for its lease. The node's supervisor calls it
/// with a temporary endpoint, after the daemon's exit and after clearing any copy of the lease.
///
/// Succeeds once a member has forwarded the notice to the voters, or returns ETIMEDOUT at
/// `deadline`. If the notice is lost, the eviction waits for the lease.
Task<Status> announce_exit(Endpoint& endpoint, uint32_t node_count, Incarnation incarnation,
                           TimePoint deadline);

}  // namespace mayfly
