#include "replication/requests/retry_slots.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// An element of a B-tree whose nodes are two thirds full.
constexpr uint64_t kBytesPerAttempt = 48;

}  // namespace

void RequestWatermarks::advance_watermark(const RequestHeader& header) {
  if (header.id.node.value >= watermarks_.size()) return;
  RequestId::Order& watermark = watermarks_[header.id.node.value];
  watermark = std::max(watermark, {header.oldest_lease, header.oldest_serial});
}

bool RequestWatermarks::is_finished(NodeId node, RequestId::Order order) const {
  return node.value >= watermarks_.size() || order < watermarks_[node.value];
}

RetrySlots::RetrySlots(const NodeContext& context)
    : min_expiry_size_(
          std::clamp<size_t>(context.budget.metadata_cache_bytes / (32 * kKiB), 2, 256)),
      expiry_size_(min_expiry_size_),
      charge_(context.store) {}

bool RetrySlots::begin_attempt(const RequestId& request, uint32_t attempt) {
  AttemptOrder& latest = latest_attempts_[{request.node, request.slot}];
  charge_.set_bytes(latest_attempts_.size() * kBytesPerAttempt);
  const AttemptOrder order{request.get_order(), attempt};
  if (order <= latest && !is_bug_planted("delayed_duplicates_accepted")) return false;
  latest = order;
  return true;
}

bool RetrySlots::is_latest_attempt(const RequestId& request, uint32_t attempt) const {
  const auto latest = latest_attempts_.find({request.node, request.slot});
  return latest != latest_attempts_.end() &&
         latest->second == AttemptOrder{request.get_order(), attempt};
}

Mutation RetrySlots::expire_slots(const ShardStore& store, const RequestWatermarks& watermarks) {
  absl::erase_if(latest_attempts_, [&](const auto& element) {
    const auto& [slot, attempt] = element;
    return watermarks.is_finished(slot.first, attempt.first);
  });
  charge_.set_bytes(latest_attempts_.size() * kBytesPerAttempt);
  expiry_size_ = std::max(min_expiry_size_, 2 * latest_attempts_.size());
  return erase_results(store, std::bind_front(&RequestWatermarks::is_finished, &watermarks));
}

}  // namespace mayfly
