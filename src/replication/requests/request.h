#pragma once

// What all requests to a shard's primary have in common.

#include <optional>
#include <utility>

#include "cluster/placement/view.h"
#include "replication/stream/mutation.h"
#include "rpc/endpoint.h"

namespace mayfly {

enum class Access : uint8_t {
  kReadData,     ///< Depends only on file data, which is always committed.
  kReadRecords,  ///< Is answered once everything that it could see is committed.
  kMutate,       ///< Takes effect at most once, and only under the sender's lease id.
};

/// A request for a shard's primary. One that adds data also has `Space estimate_space() const`,
/// and one that may replace file data `FileRange get_written_range() const`.
/// One that creates a file with data has `std::optional<FileRange> find_created_range(store)
/// const`. One that moves file data has `uint64_t count_data_bytes() const`.
template <typename T>
concept ShardRequest = Message<T> && requires {
  typename T::Reply;
  { T::kAccess } -> std::convertible_to<Access>;
};

/// Identifies a request across its attempts.
///
/// A node has at most one mutating request per shard and `slot` in flight. The shard stores the
/// last reply of each slot with the mutation, and a request that is older than the slot's last is
/// a delayed duplicate. See `RetrySlots` for their expiry.
struct RequestId {
  using Order = std::pair<LeaseId, uint64_t>;

  NodeId node;
  LeaseId lease;
  uint64_t serial = 0;  ///< Increases with each request of a daemon.
  uint16_t slot = 0;

  /// Orders the requests of a node, also across restarts.
  Order get_order() const { return {lease, serial}; }

  friend bool operator==(const RequestId&, const RequestId&) = default;
};

/// Precedes each request on the wire.
struct RequestHeader {
  ShardId shard;
  Epoch epoch;
  RequestId id;
  uint32_t attempt = 0;
  /// In a mutating request: the sender's oldest one, to any shard, that it may still repeat.
  LeaseId oldest_lease;
  uint64_t oldest_serial = 0;
  /// In a request that a primary sends for its shard. A mutation takes effect only during that
  /// term, and a sole survivor answers no such read.
  std::optional<ShardTerm> sender_term;
};

/// Carries read requests of one type for several shards of one node.
struct RequestBatch {
  static constexpr std::string_view kName = "replication.request_batch";
  static constexpr Channel kChannel = Channel::kMetadata;
  static constexpr size_t kMaxSize = 64;
  static constexpr uint64_t kMaxDataBytes = 512 * kKiB;
  using Reply = std::vector<Result<Encoded>>;

  uint32_t message_type = 0;
  std::vector<std::string> requests;
  uint64_t data_bytes =
      0;  ///< Bounds the file data of the replies, whose memory is reserved first.
  /// After this time, the requests that are still being served get kNotServing.
  std::optional<uint32_t> timeout_ms;

  bool is_valid() const { return requests.size() <= kMaxSize && data_bytes <= kMaxDataBytes; }
};

/// Makes the primary reject every attempt of request `id` that it has not executed yet.
struct CancelRequest {
  static constexpr std::string_view kName = "replication.cancel_request";
  static constexpr Channel kChannel = Channel::kMetadata;
  static constexpr Access kAccess = Access::kReadRecords;
  using Reply = Empty;

  RequestId id;
};

/// Selects the connection for a shard's traffic. The shards that two nodes share are evenly
/// spaced, so their ids are mixed first.
constexpr uint32_t get_flow(ShardId shard, uint64_t data_bytes) {
  return (shard.value * 0x9e3779b1U) >> 16 | (data_bytes >= kMinBulkBytes ? kBulkFlow : 0);
}

/// Returns the stored result of `request`, if it was executed.
std::optional<Result<std::string>> find_stored_result(const ShardStore& store,
                                                      const RequestId& request);

/// Makes `mutation` store `result`, an encoded reply or an error, unless the slot was reused.
void store_result(const ShardStore& store, Mutation& mutation, const RequestId& request,
                  Result<std::string> result);

/// Returns a mutation that erases each stored result for which `is_finished(sender, order)` holds.
Mutation erase_results(const ShardStore& store,
                       absl::FunctionRef<bool(NodeId, RequestId::Order)> is_finished);

}  // namespace mayfly
