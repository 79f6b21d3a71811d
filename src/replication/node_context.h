#pragma once

#include "cluster/membership/membership.h"
#include "cluster/placement/layout.h"
#include "replication/traffic_counters.h"
#include "rpc/endpoint.h"
#include "storage/memory_budget.h"
#include "storage/store.h"

namespace mayfly {

/// The services and settings that all protocol components of one partition share.
struct NodeContext {
  Executor& executor;
  Endpoint& endpoint;
  Membership& membership;
  Store& store;  ///< Belongs to the server partition. The client uses `LocalSpace`.
  Layout layout;
  MemoryBudget budget;
  mutable TrafficCounters counters;

  NodeId get_self() const { return endpoint.get_self(); }
  const View& get_view() const { return membership.get_view(); }
  Epoch get_epoch() const { return get_view().get_epoch(); }

  /// Returns whether `lease` is the lease id of `node` in the view.
  bool is_lease_current(NodeId node, LeaseId lease) const {
    return lease != LeaseId{} && get_view().get_lease_id(node) == lease;
  }

  /// Returns whether `term` is absent, or is its shard's term in the view.
  bool is_term_current(const std::optional<ShardTerm>& term) const {
    return !term || (term->shard.value < layout.shard_count &&
                     get_view().get_assignment(term->shard).primary_since == term->primary_since);
  }

  /// Prepares for a message about `shard` that `sender` sent in `epoch`: adopts the views up to
  /// that epoch. Returns kNotServing if that takes too long, and EINVAL for an unknown shard.
  Task<Status> catch_up(NodeId sender, Epoch epoch, ShardId shard) const;
};

/// Exponentially growing, jittered delays between attempts. A view change ends a delay early.
class Backoff {
 public:
  explicit Backoff(const NodeContext& context, Duration maximum = 100ms)
      : context_(context), maximum_(maximum) {}

  Task<> wait();
  void reset() { delay_ = kInitialDelay; }

 private:
  static constexpr Duration kInitialDelay = 1ms;

  const NodeContext& context_;
  const Duration maximum_;
  Duration delay_ = kInitialDelay;
};

}  // namespace mayfly
