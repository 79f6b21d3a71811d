#pragma once

// What a primary remembers in order to execute each mutating request at most once.

#include <absl/container/btree_map.h>

#include "replication/node_context.h"
#include "replication/requests/request.h"
#include "replication/space/metadata_charge.h"

namespace mayfly {

/// Each node's oldest unfinished request, from its latest header for any shard of this node.
///
/// Update it only after adopting the header's epoch. All attempts of a finished request were then
/// sent before the next term of each local primary, which rejects them without any slot.
class RequestWatermarks {
 public:
  explicit RequestWatermarks(uint32_t node_count) : watermarks_(node_count) {}

  void advance_watermark(const RequestHeader& header);

  /// Returns whether `node` no longer waits for its request `order`, and so will not repeat it.
  bool is_finished(NodeId node, RequestId::Order order) const;

 private:
  std::vector<RequestId::Order> watermarks_;
};

/// The latest attempt in each slot of one shard, during one term. A request that fails stores no
/// result, so only this table keeps its delayed duplicate from succeeding.
///
/// Without expiry a node would keep a slot for each pair of a peer and a local shard. With it,
/// about one for each peer remains. A request that waits for an unavailable shard suspends the
/// expiry of its sender's slots.
class RetrySlots {
 public:
  explicit RetrySlots(const NodeContext& context);

  /// Notes an attempt, and returns false if it is a duplicate or a later one has used its slot. The
  /// caller must reject the attempts of finished requests, whose slots may have expired.
  bool begin_attempt(const RequestId& request, uint32_t attempt);
  bool is_latest_attempt(const RequestId& request, uint32_t attempt) const;

  /// Returns whether the table has doubled since the last expiry.
  bool is_expiry_due() const { return latest_attempts_.size() >= expiry_size_; }

  /// Forgets the finished requests, and returns the mutation that erases their results in `store`.
  Mutation expire_slots(const ShardStore& store, const RequestWatermarks& watermarks);

 private:
  using AttemptOrder = std::pair<RequestId::Order, uint32_t>;

  absl::btree_map<std::pair<NodeId, uint16_t>, AttemptOrder> latest_attempts_;
  const size_t min_expiry_size_;  ///< Larger with more memory, which saves mutations.
  size_t expiry_size_;
  MetadataCharge charge_;
};

}  // namespace mayfly
