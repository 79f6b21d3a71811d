#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/membership/membership.h"
#include "rpc/endpoint.h"

namespace mayfly {

/// Returns the factor by which a store of `node_count` nodes lengthens its leases, elections and
/// probes. Up to 1,024 nodes, it keeps the leader's rate of messages at that of 256 nodes.
constexpr int get_timeout_factor(uint32_t node_count) {
  return static_cast<int>(std::min<uint64_t>(divide_rounding_up(node_count, 256), 4));
}

constexpr Duration get_lease_duration(uint32_t node_count) {
  return get_timeout_factor(node_count) * 2s;
}

/// `domain_ids`, `shard_count` and `lease_duration` must be equal on all nodes.
struct MembershipOptions {
  std::vector<uint32_t> domain_ids;  ///< Of each node in the first view, at least 2; see `View`.
  uint32_t shard_count = 0;
  Incarnation incarnation;
  std::string address;  ///< Of this daemon. Peers learn it from a restarted daemon's join.
  std::optional<uint32_t> own_domain_id;  ///< Likewise. Without it, the rank keeps its domain.

  /// An earlier incarnation of this node that has certainly exited. It counts as an exit notice.
  std::optional<Incarnation> exited_predecessor;

  /// The address of each node's first incarnation. An unknown one is empty or missing.
  std::vector<std::string> first_addresses;

  /// Returns whether the earlier incarnation of this node with this address has certainly exited.
  std::function<bool(const std::string&)> has_predecessor_exited;

  /// A silent node is evicted slightly more than this long after its last renewal.
  Duration lease_duration = get_lease_duration(domain_ids.size());

  /// For this long after the start, a node that has never been heard from is not evicted.
  Duration startup_grace = 30s;

  /// Returns the processor time that all threads of the daemon have used. See `ProcessorMonitor`.
  std::function<Duration()> get_processor_time;
};

/// Registers the handlers with `endpoint` and starts the protocol. Call it on the executor; the
/// view stays at epoch 1 until the calling callback returns. Stop the executor before destroying
/// the result.
std::unique_ptr<Membership> create_membership(Executor& executor, Endpoint& endpoint,
                                              MembershipOptions options);

}  // namespace mayfly
