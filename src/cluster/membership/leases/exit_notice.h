#pragma once

#include "rpc/endpoint.h"

namespace mayfly {

/// Tells the cluster of `node_count` nodes that `incarnation` of node `endpoint.get_self()` has
/// exited, so that it is evicted without waiting for its lease. The node's supervisor calls it
/// with a temporary endpoint, after the daemon's exit and after clearing any copy of the lease.
///
/// Repeats the notice until it has had its effect, or returns ETIMEDOUT at `deadline`. The last
/// voter admits no node without it, so a supervisor passes `kNoDeadline`.
Task<Status> announce_exit(Endpoint& endpoint, uint32_t node_count, Incarnation incarnation,
                           TimePoint deadline);

}  // namespace mayfly
