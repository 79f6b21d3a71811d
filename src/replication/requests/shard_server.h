#pragma once

#include "replication/stream/replica_set.h"

namespace mayfly {

/// One attempt of one request at a shard's primary.
class ShardOperation {
 public:
  PrimaryShard& get_shard() const { return *shard_; }
  const RequestId& get_request_id() const { return header_.id; }

  /// Returns whether a sole survivor serves the request. The handler must then change nothing and
  /// wait for no other request.
  bool is_read_only() const { return is_read_only_; }

  /// Accounts for `bytes` of reply payload until the reply is sent.
  Task<Status> acquire_reply_memory(uint64_t bytes);
  bool try_acquire_reply_memory(uint64_t bytes);

  /// Secures `space` for the next mutation, for a request whose size only its handler knows.
  Task<Status> reserve_space(Space space);

  /// Returns the error that `reserve_space` would, and keeps nothing.
  Task<Status> check_space(Space space);

  /// Submits `mutation` together with `reply`, which every later attempt receives. Fails if a later
  /// attempt has arrived, the request was executed meanwhile, or the sender's lease id has ended.
  template <typename Reply = Empty>
  Result<Reply> submit_with_reply(Mutation mutation, Reply reply = {}) {
    const bool is_data_only = written_range_ && mutation.records.empty();
    store_result(shard_->get_store(), mutation, header_.id, encode(reply).bytes);
    RETURN_IF_ERROR(submit_mutation(std::move(mutation)));
    if (is_data_only) shard_->mark_data_only();
    has_stored_reply_ = true;
    return reply;
  }

  /// As above, for a request that is idempotent or whose result a later mutation stores.
  Status submit_mutation(Mutation mutation);

  /// Lets a successful reply precede the commit of the shard's pending mutations. The handler must
  /// succeed only if committed state implies that outcome.
  void skip_commit_of_success() { skips_commit_of_success_ = true; }

 private:
  friend class ShardServer;

  ShardOperation(const NodeContext& context, ReplicaSet& replicas, SpaceLedger& ledger,
                 CallContext& call, const RequestHeader& header)
      : context_(context), replicas_(replicas), ledger_(ledger), call_(call), header_(header) {}

  std::optional<Result<Encoded>> find_stored_reply() const;

  const NodeContext& context_;
  ReplicaSet& replicas_;
  SpaceLedger& ledger_;
  CallContext& call_;
  const RequestHeader header_;
  std::shared_ptr<PrimaryShard> shard_;
  std::optional<FileRange> written_range_;
  std::function<std::optional<FileRange>(const ShardStore&)> find_created_range_;
  Reservation reservation_;
  Status admission_;  ///< An error refuses any mutation.
  bool may_use_reserve_ = false;
  bool is_read_only_ = false;
  bool has_stored_reply_ = false;
  bool skips_commit_of_success_ = false;
  bool has_written_blocks_ = false;
};

/// Admits requests to this node's shards and releases their replies. It applies the rules that all
/// requests share: epoch checks, exactly-once execution, space, commit before reply, and the lease.
class ShardServer {
 public:
  ShardServer(const NodeContext& context, ReplicaSet& replicas, SpaceLedger& ledger);

  /// Serves `Request` with `handler(ShardOperation&, Request&) -> Task<Result<Request::Reply>>`.
  template <ShardRequest Request, typename Handler>
  void handle_requests(Handler handler) {
    register_handler(get_message_type<Request>(),
                     [this, handler](CallContext& call, Encoded body) -> Task<Result<Encoded>> {
                       Decoder decoder(body.bytes, body.payload);
                       ShardOperation operation(context_, replicas_, ledger_, call,
                                                decoder.read_value<RequestHeader>());
                       CO_ASSIGN_OR_RETURN(auto request, decoder.read_last<Request>());
                       Space space;
                       if constexpr (requires { request.estimate_space(); })
                         space = request.estimate_space();
                       if constexpr (requires { request.get_written_range(); }) {
                         operation.written_range_ = request.get_written_range();
                       }
                       if constexpr (requires { request.may_use_reserve; }) {
                         operation.may_use_reserve_ = request.may_use_reserve;
                       }
                       if constexpr (requires { &Request::find_created_range; }) {
                         operation.find_created_range_ = [&request](const ShardStore& store) {
                           return request.find_created_range(store);
                         };
                       }
                       const auto execute = [&]() -> Task<Result<Encoded>> {
                         CO_ASSIGN_OR_RETURN(const typename Request::Reply reply,
                                             co_await handler(operation, request));
                         co_return encode(reply);
                       };
                       co_return co_await serve_request(operation, Request::kAccess, space,
                                                        execute);
                     });
  }

  /// Returns the shard `id` if a sender with `epoch` may see its records at once, provided that
  /// this node has a lease. Otherwise returns null.
  std::shared_ptr<PrimaryShard> find_idle_shard(Epoch epoch, ShardId id) const;

  /// Calls `read_records` for each of `shards` whose records a sender with `epoch` may see at once.
  /// Returns the other shards, and those for which it returns false.
  std::vector<ShardId> read_idle_shards(Epoch epoch, std::span<const ShardId> shards,
                                        absl::FunctionRef<bool(PrimaryShard&)> read_records);

  /// Accounts for `bytes` of reply payload until the reply to `call` is sent, if they are free.
  bool try_acquire_reply_memory(CallContext& call, uint64_t bytes);

 private:
  using Execute = absl::FunctionRef<Task<Result<Encoded>>()>;

  void register_handler(uint32_t message_type, Endpoint::EncodedHandler handler);
  Task<Result<Encoded>> serve_request(ShardOperation& operation, Access access, Space space,
                                      Execute execute);
  Task<Status> open_shard(ShardOperation& operation, Access access);
  Task<Result<Encoded>> execute_once(ShardOperation& operation, Space space, Execute execute);
  void expire_retry_slots(PrimaryShard& shard) const;
  Task<Result<Reservation>> reserve_space(const ShardOperation& operation, Space space);
  Task<Result<RequestBatch::Reply>> serve_batch(CallContext& call, RequestBatch batch);

  const NodeContext& context_;
  ReplicaSet& replicas_;
  SpaceLedger& ledger_;
  RequestWatermarks watermarks_{context_.get_view().get_node_count()};
  std::map<uint32_t, Endpoint::EncodedHandler> handlers_;
};

}  // namespace mayfly
