#include "replication/requests/shard_client.h"

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "base/task_group.h"

namespace mayfly {
namespace {

/// A local read may wait for a peer that has died and left this node the sole survivor. No eviction
/// ends that wait, so the read is repeated.
constexpr Duration kLocalReadTimeout = 2s;

/// A batch in flight takes about 10 KiB. Each so many nodes cost a fan-out another round trip.
constexpr size_t kBatchConcurrency = 128;

/// Bounds a mutation's wait for migrations or re-protection to free space. The timeout restarts
/// whenever re-protection has completed a shard, and while a copy is leaving a holder of the
/// mutation's shard.
class SpaceWait {
 public:
  /// Notes a kSpacePending reply, and returns whether the mutation must fail with ENOSPC.
  bool record_refusal(const NodeContext& context, ShardId shard, TimePoint request_deadline) {
    const TimePoint now = context.executor.get_time();
    const View& view = context.get_view();
    const ShardAssignment& assignment = view.get_assignment(shard);
    const bool is_migrating = view.get_migration_balance(assignment.primary.node) < 0 ||
                              view.get_migration_balance(assignment.backup.node) < 0;
    const uint32_t syncing_count = view.count_shards(ShardState::kSyncing);
    const bool has_progressed = std::exchange(syncing_count_, syncing_count) > syncing_count;
    if (deadline_ == kNoDeadline || has_progressed || is_migrating) deadline_ = now + kTimeout;
    return now >= std::min(deadline_, request_deadline - kMargin);
  }

 private:
  static constexpr Duration kTimeout = 10s;
  static constexpr Duration kMargin = 1s;  ///< Makes the error ENOSPC instead of ETIMEDOUT.

  TimePoint deadline_ = kNoDeadline;
  uint32_t syncing_count_ = 0;
};

bool is_retryable(int code) {
  return code == kOutcomeUnknown || code == kNotServing || code == kSpacePending;
}

}  // namespace

ShardClient::ShardClient(const NodeContext& context) : context_(context) {
  context.executor.spawn(watch_sole_survival());
}

RequestHeader ShardClient::make_header(ShardId shard, LeaseId lease) {
  return {shard, context_.get_epoch(), {context_.get_self(), lease, next_serial_++}};
}

Task<Result<Encoded>> ShardClient::call_encoded(
    ShardId shard, RequestTraits traits,
    absl::FunctionRef<Encoded(const RequestHeader&)> encode_attempt, RequestScope scope) {
  const bool is_mutation = traits.access == Access::kMutate;
  if (is_mutation &&
      (scope.lease == LeaseId{} || scope.lease != context_.membership.get_lease_id())) {
    co_return Error{kLeaseEnded};
  }
  RequestHeader header = make_header(shard, scope.lease);
  header.sender_term = scope.sender_term;
  while (is_mutation && !used_slots_.emplace(shard, header.id.slot).second) {
    if (++header.id.slot == 0) co_return Error{kConflict};
  }
  const absl::Cleanup free_slot = [&] {
    if (is_mutation) used_slots_.erase({shard, header.id.slot});
  };
  PendingMutation pending{.order = header.id.get_order()};
  if (is_mutation) pending_mutations_.push_back(pending);

  SpaceWait space_wait;
  for (Backoff backoff(context_);; co_await backoff.wait()) {
    if (scope.payload && !scope.payload->is_loaded() && find_server(shard, traits.access)) {
      co_await scope.payload->load_data();
    }
    if (context_.get_view().get_assignment(shard).state == ShardState::kLost) {
      co_return make_error(ENODATA, "both copies of shard {} are lost", shard);
    }
    if (!context_.is_term_current(scope.sender_term)) co_return Error{kNotServing};
    if (const std::optional<NodeId> server = find_server(shard, traits.access)) {
      header.epoch = context_.get_epoch();
      if (is_mutation) {
        // Primaries would erase the result of an unfinished request, and execute it again.
        MAYFLY_CHECK(pending_mutations_.front().order <= pending.order);
        std::tie(header.oldest_lease, header.oldest_serial) = pending_mutations_.front().order;
      }
      CallOptions options{scope.deadline.get_earliest_time(), get_flow(shard, traits.data_bytes)};
      options.is_abortable = is_mutation && scope.deadline.is_finite();
      if (!is_mutation && *server == context_.get_self()) {
        const Duration timeout = (header.attempt + 1) * kLocalReadTimeout;
        options.deadline = std::min(options.deadline, context_.executor.get_time() + timeout);
      }
      if (scope.payload) scope.payload->record_attempt(header);
      Result<Encoded> reply =
          co_await send_attempt(*server, traits, encode_attempt(header), options,
                                scope.is_batched && header.attempt == 0);
      if (reply.get_code() == kSpacePending &&
          space_wait.record_refusal(context_, shard, options.deadline)) {
        co_return Error{ENOSPC};
      }
      if (!is_retryable(reply.get_code())) co_return reply;
      ++header.attempt;
    } else if (is_mutation && scope.is_refusable && is_store_read_only() && header.attempt == 0) {
      co_return Error{EROFS};
    } else if (traits.access == Access::kReadData) {
      co_return make_error(kConflict, "shard {} is unavailable", shard);
    }
    if (is_mutation ? must_give_up(scope.deadline) : scope.deadline.has_passed()) {
      if (is_mutation && header.attempt > 0) {
        context_.executor.spawn(cancel_request(shard, header.id));
      }
      co_return make_error(ETIMEDOUT, "shard {} did not answer {}", shard,
                           scope.deadline.has_passed() ? "within the I/O timeout"
                                                       : "before the store became read-only");
    }
    if (scope.payload) scope.payload->release_data();
  }
}

Task<Result<Encoded>> ShardClient::send_attempt(NodeId server, RequestTraits traits, Encoded body,
                                                CallOptions options, bool may_batch) {
  if (may_batch && traits.access != Access::kMutate && server != context_.get_self() &&
      traits.data_bytes < kMinBulkBytes) {
    return batcher_.send_request({server, traits.message_type, traits.channel},
                                 std::move(body.bytes), traits.data_bytes, options);
  }
  return context_.endpoint.call_encoded(server, traits.message_type, traits.channel,
                                        std::move(body), options);
}

Task<> ShardClient::cancel_request(ShardId shard, RequestId id) {
  const auto entry = cancelling_shards_.insert(shard);
  // Without a deadline the call fails only if the shard is lost.
  std::ignore = co_await call(shard, CancelRequest{id}, {});
  cancelling_shards_.erase(entry);
  request_cancelled_.notify_all();
}

Task<Status> ShardClient::wait_for_cancellations(ShardId shard, Deadline deadline) {
  while (cancelling_shards_.contains(shard)) {
    if (must_give_up(deadline)) co_return Error{ETIMEDOUT};
    co_await request_cancelled_.wait(deadline.get_earliest_time());
  }
  co_return {};
}

Task<Status> ShardClient::call_fanout(Fanout& fanout) {
  fanout.replies.resize(fanout.shards.size());
  std::vector<std::vector<size_t>> batches;
  absl::flat_hash_map<NodeId, size_t> open_batches;
  for (size_t index = 0; index < fanout.shards.size(); ++index) {
    const NodeId primary = context_.get_view().get_assignment(fanout.shards[index]).primary.node;
    const auto [open_batch, is_new] = open_batches.try_emplace(primary, batches.size());
    std::vector<size_t>& batch = is_new ? batches.emplace_back() : batches[open_batch->second];
    batch.push_back(index);
    if (batch.size() == RequestBatch::kMaxSize) open_batches.erase(open_batch);
  }
  co_return co_await run_concurrently(batches.size(), kBatchConcurrency, [&](size_t index) {
    return call_batch(fanout, batches[index]);
  });
}

Task<Status> ShardClient::call_batch(Fanout& fanout, std::span<const size_t> indexes) {
  Result<RequestBatch::Reply> replies = Error{kNotServing};
  if (const auto server = find_server(fanout.shards[indexes.front()], fanout.traits.access)) {
    RequestBatch batch{fanout.traits.message_type};
    for (const size_t index : indexes) {
      RequestHeader header = make_header(fanout.shards[index], fanout.scope.lease);
      header.sender_term = fanout.scope.sender_term;
      batch.requests.push_back(fanout.encode_attempt(index, header).bytes);
    }
    CallOptions options{fanout.scope.deadline.get_earliest_time()};
    if (*server == context_.get_self()) {
      options.deadline =
          std::min(options.deadline, context_.executor.get_time() + kLocalReadTimeout);
    }
    replies = co_await context_.endpoint.call(*server, batch, options);
  }
  if (!replies || replies->size() != indexes.size()) {
    replies = RequestBatch::Reply(indexes.size(), Error{kNotServing});
  }
  for (size_t position = 0; position < indexes.size(); ++position) {
    const size_t index = indexes[position];
    Result<Encoded>& reply = (*replies)[position];
    if (is_retryable(reply.get_code())) {
      const auto encode_attempt = std::bind_front(fanout.encode_attempt, index);
      reply =
          co_await call_encoded(fanout.shards[index], fanout.traits, encode_attempt, fanout.scope);
    }
    CO_RETURN_IF_ERROR(reply);
    fanout.replies[index] = std::move(reply->bytes);
  }
  co_return {};
}

std::optional<NodeId> ShardClient::find_server(ShardId shard, Access access) const {
  if (context_.membership.is_sole_survivor()) {
    return access == Access::kMutate ? std::nullopt : std::optional(context_.get_self());
  }
  const ShardAssignment& assignment = context_.get_view().get_assignment(shard);
  return assignment.is_served() ? std::optional(assignment.primary.node) : std::nullopt;
}

bool ShardClient::is_store_read_only() const {
  return is_read_only_ && context_.membership.is_sole_survivor();
}

/// Returns whether a mutation with `deadline` stops waiting for its outcome.
bool ShardClient::must_give_up(Deadline deadline) const {
  return deadline.has_passed() || (deadline.is_finite() && is_store_read_only() &&
                                   !is_bug_planted("mutation_waits_on_last_node"));
}

Task<> ShardClient::watch_sole_survival() {
  Membership& membership = context_.membership;
  while (true) {
    if (!membership.is_sole_survivor()) {
      co_await membership.get_change_condition().wait();
      continue;
    }
    Deadline deadline = make_deadline(kReadOnlyDelay);  // This node's own pause does not count.
    while (membership.is_sole_survivor()) {
      if (deadline.has_passed()) {
        is_read_only_ = true;
        deadline = {};
        context_.endpoint.abort_calls();
        request_cancelled_.notify_all();
      }
      co_await membership.get_change_condition().wait(deadline.get_earliest_time());
    }
    is_read_only_ = false;
  }
}

}  // namespace mayfly
