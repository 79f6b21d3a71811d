#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "membership/membership.h"
#include "rpc/endpoint.h"

namespace mayfly {

/// `host_indexes`, `shard_count` and `lease_duration` must be equal on all nodes.
struct MembershipOptions {
  std::vector<uint32_t> host_indexes;  ///< One for each node, at least 2; see `View`.
  uint32_t shard_count = 0;
  Incarnation incarnation;
  std::string address;  ///< Of this daemon. Peers learn it from a restarted daemon's join.

  /// An earlier incarnation of this node that has certainly exited. It counts as an exit notice.
  std::optional<Incarnation> exited_predecessor;

  /// A silent node is evicted slightly more than this long after its last renewal.
  Duration lease_duration = 2s;

  /// For this long after the start, a node that has never been heard from is not evicted.
  Duration startup_grace = 30s;

  /// Called on the executor before each renewal. While it returns false, the node neither renews
  /// its lease nor rejoins.
  std::function<bool()> is_healthy = [] { return true; };
};

/// Registers the handlers with `endpoint` and starts the protocol. Call it on the executor; the
/// view stays at epoch 1 until the calling callback returns. Stop the executor before destroying
/// the result.
std::unique_ptr<Membership> create_membership(Executor& executor, Endpoint& endpoint,
                                              MembershipOptions options);

}  // namespace mayfly
