#pragma once

#include <set>

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "replication/node_context.h"
#include "replication/requests/deadline.h"
#include "replication/requests/request_batcher.h"

namespace mayfly {

/// How long the last node waits for the other one before it refuses mutations.
inline constexpr Duration kReadOnlyDelay = 5s;

/// The file data of a request, which need not be in memory between its attempts.
class RequestPayload {
 public:
  /// Precedes each attempt, unless `is_loaded`.
  virtual Task<> load_data() = 0;
  virtual bool is_loaded() const = 0;
  /// May free the data. Precedes each wait for another attempt.
  virtual void release_data() = 0;
  /// Precedes the sending of each attempt, without a suspension in between.
  virtual void record_attempt(const RequestHeader& header) = 0;

 protected:
  ~RequestPayload() = default;
};

/// The conditions under which a request is sent.
struct RequestScope {
  LeaseId lease;  ///< A mutation takes effect only under this lease id of the sender.
  Deadline deadline;
  /// A mutation fails with EROFS while the store is read-only. Otherwise it waits, as the later
  /// steps of an operation must.
  bool is_refusable = false;
  std::optional<ShardTerm> sender_term;  ///< See `RequestHeader`. The call fails once it has ended.
  RequestPayload* payload = nullptr;
  bool is_batched = false;  ///< The first attempt of a small read uses the `RequestBatcher`.
};

/// Sends requests to the primaries of shards, and repeats them across lost messages and failovers.
///
/// Besides the handler's errors a call returns: kLeaseEnded or EROFS for a mutation that had no
/// effect, ETIMEDOUT when the outcome is unknown at the deadline or, for a mutation with a
/// deadline, once the store is read-only, and ENODATA if the shard is lost. A read of file data
/// returns kConflict while the shard is unavailable, so that the caller can wait without holding
/// memory.
class ShardClient {
 public:
  explicit ShardClient(const NodeContext& context);

  /// Returns the partition on which all other methods run.
  Executor& get_executor() const { return context_.executor; }

  Deadline make_deadline(Duration timeout) { return {clock_, timeout}; }

  uint64_t get_next_serial() const { return next_serial_; }

  /// Returns a `RequestId::serial` for a call that can make this node a holder without a header.
  uint64_t allocate_serial() { return next_serial_++; }

  /// The request gets its serial number before the task first suspends.
  template <ShardRequest Request>
  Task<Result<typename Request::Reply>> call(ShardId shard, const Request& request,
                                             RequestScope scope) {
    const auto encode_attempt = [&](const RequestHeader& header) {
      return encode(header, request);
    };
    RequestTraits traits = get_traits<Request>();
    if constexpr (requires { request.count_data_bytes(); }) {
      traits.data_bytes = request.count_data_bytes();
    }
    CO_ASSIGN_OR_RETURN(Encoded reply, co_await call_encoded(shard, traits, encode_attempt, scope));
    co_return decode<typename Request::Reply>(std::move(reply));
  }

  /// Sends the read request `make_request(index)` to each of `shards[index]`, with one message for
  /// many shards of a node. Returns the replies in that order, or the first error.
  template <typename MakeRequest, ShardRequest Request = std::invoke_result_t<MakeRequest, size_t>>
  Task<Result<std::vector<typename Request::Reply>>> call_many(std::span<const ShardId> shards,
                                                               MakeRequest make_request,
                                                               RequestScope scope) {
    static_assert(Request::kAccess == Access::kReadRecords);
    const auto encode_attempt = [&](size_t index, const RequestHeader& header) {
      return encode(header, make_request(index));
    };
    Fanout fanout{shards, get_traits<Request>(), encode_attempt, scope};
    CO_RETURN_IF_ERROR(co_await call_fanout(fanout));
    std::vector<typename Request::Reply> replies(shards.size());
    for (size_t index = 0; index < shards.size(); ++index) {
      CO_ASSIGN_OR_RETURN(replies[index], decode<typename Request::Reply>(fanout.replies[index]));
    }
    co_return replies;
  }

  /// Waits until no mutation of `shard` that has failed with ETIMEDOUT can take effect any more.
  /// Fails with ETIMEDOUT at `deadline`.
  Task<Status> wait_for_cancellations(ShardId shard, Deadline deadline);

  /// Returns whether refusable mutations fail with EROFS now.
  bool is_store_read_only() const;

 private:
  struct RequestTraits {
    uint32_t message_type;
    Channel channel;
    Access access;
    uint64_t data_bytes = 0;
  };

  struct PendingMutation : ListHook {
    RequestId::Order order;
  };

  struct Fanout {
    std::span<const ShardId> shards;
    RequestTraits traits;
    absl::FunctionRef<Encoded(size_t, const RequestHeader&)> encode_attempt;
    RequestScope scope;
    std::vector<std::string> replies;
  };

  template <ShardRequest Request>
  static RequestTraits get_traits() {
    return {get_message_type<Request>(), Request::kChannel, Request::kAccess};
  }

  RequestHeader make_header(ShardId shard, LeaseId lease);
  Task<Result<Encoded>> call_encoded(
      ShardId shard, RequestTraits traits,
      absl::FunctionRef<Encoded(const RequestHeader&)> encode_attempt, RequestScope scope);
  Task<Result<Encoded>> send_attempt(NodeId server, RequestTraits traits, Encoded body,
                                     CallOptions options, bool may_batch);
  Task<> cancel_request(ShardId shard, RequestId id);
  Task<Status> call_fanout(Fanout& fanout);
  Task<Status> call_batch(Fanout& fanout, std::span<const size_t> indexes);
  std::optional<NodeId> find_server(ShardId shard, Access access) const;
  Task<> watch_sole_survival();
  bool must_give_up(Deadline deadline) const;

  const NodeContext& context_;
  RunningClock clock_{context_.executor};
  RequestBatcher batcher_{context_};
  uint64_t next_serial_ = 1;
  absl::flat_hash_set<std::pair<ShardId, uint16_t>> used_slots_;
  IntrusiveList<PendingMutation> pending_mutations_;  ///< Oldest first.
  bool is_read_only_ = false;
  std::multiset<ShardId> cancelling_shards_;  ///< One element for each running `cancel_request`.
  Condition request_cancelled_;
};

}  // namespace mayfly
