#include "replication/requests/shard_server.h"

#include <limits>

#include "base/planted_bug.h"
#include "base/verify.h"
#include "replication/recovery/read_repair.h"
#include "replication/requests/request_batcher.h"
#include "replication/space/space.h"
#include "replication/stream/page_export.h"

namespace mayfly {
namespace {

constexpr Duration kLeaseWaitTimeout = 1s;
constexpr Duration kBackupSpaceCheckTimeout = 1s;
/// The space of one backfill page, with a margin for the overhead of its entries.
constexpr Space kMaxPageSpace = {2 * kMaxPageBytes, 2 * kMaxPageBytes};

/// Checks that a stored reply may acknowledge its write to `range`. Returns kNotServing while only
/// a failed disk may hold the data, and EIO if the data was lost with that disk.
Task<Status> check_written_data(const NodeContext& context, PrimaryShard& shard, FileRange range) {
  if (shard.has_skipped(range)) co_return Error{kNotServing};
  if (!shard.was_invalidated(range) || is_bug_planted("lost_write_acknowledged")) co_return {};
  CO_RETURN_IF_ERROR(co_await shard.wait_for_commit());  // File data changes only at commit.
  CO_RETURN_IF_ERROR(co_await read_with_repair(context, shard, range));
  co_return {};
}

/// Returns whether `shard` must leave this retired node, but its syncing backup may have no space
/// for the next backfill page.
Task<bool> is_handover_blocked(const NodeContext& context, PrimaryShard& shard) {
  const View& view = context.get_view();
  if (!view.is_retired(context.get_self()) || shard.is_deposed() ||
      view.get_assignment(shard.get_id()).state != ShardState::kSyncing ||
      is_bug_planted("write_awaits_blocked_handover")) {
    co_return false;
  }
  // The node's usage bounds the size of the shard, whose exact value would take a scan.
  const CheckRepairSpace request{get_minimum(context.store.get_usage().used, kMaxPageSpace)};
  const CallOptions options{context.executor.get_time() + kBackupSpaceCheckTimeout};
  const Status status = co_await context.endpoint.call(shard.get_backup().node, request, options);
  co_return status.get_code() == ENOSPC;
}

/// Reserves `space` on both holders of `shard`. A full retired primary returns kNotServing, which
/// the sender retries until the I/O timeout. If the handover itself lacks space, the error is
/// kSpacePending instead, which the sender turns into ENOSPC after a shorter timeout.
Task<Result<Reservation>> reserve_shard_space(const NodeContext& context, SpaceLedger& ledger,
                                              PrimaryShard& shard, Space space,
                                              bool is_overwrite = false) {
  Result<Reservation> reservation =
      co_await ledger.reserve_space(shard.get_backup().node, space, is_overwrite);
  if (reservation.get_code() != kNotServing) co_return reservation;
  const bool is_blocked = co_await is_handover_blocked(context, shard);
  co_return Error{is_blocked ? kSpacePending : kNotServing};
}

bool try_add_reply_credit(ReplicaSet& replicas, CallContext& call, uint64_t bytes) {
  if (call.has_reply_memory) return true;
  std::optional<Credit> credit = replicas.try_acquire_reply_memory(call.sender, bytes);
  if (!credit) return false;
  call.reply_credit = *std::move(credit);
  return true;
}

}  // namespace

Task<Status> ShardOperation::acquire_reply_memory(uint64_t bytes) {
  if (call_.has_reply_memory) co_return {};
  CO_ASSIGN_OR_RETURN(call_.reply_credit,
                      co_await replicas_.acquire_reply_memory(call_.sender, bytes));
  co_return {};
}

bool ShardOperation::try_acquire_reply_memory(uint64_t bytes) {
  return try_add_reply_credit(replicas_, call_, bytes);
}

Task<Status> ShardOperation::reserve_space(Space space) {
  CO_ASSIGN_OR_RETURN(reservation_,
                      co_await reserve_shard_space(context_, ledger_, *shard_, space));
  co_return {};
}

Task<Status> ShardOperation::check_space(Space space) {
  const Status status = co_await reserve_space(space);
  reservation_ = {};
  co_return status;
}

Status ShardOperation::submit_mutation(Mutation mutation) {
  // A sole survivor has no backup, and an older view than the sender's may show an ended lease.
  RETURN_IF_ERROR(MAYFLY_VERIFY(!is_read_only_ && header_.epoch <= context_.get_epoch()));
  const RequestId& id = header_.id;
  if (!shard_->get_retry_slots().is_latest_attempt(id, header_.attempt) || find_stored_reply()) {
    return Error{kNotServing};
  }
  if (!context_.is_lease_current(id.node, id.lease) && !is_bug_planted("ended_lease_accepted")) {
    return Error{kLeaseEnded};
  }
  if (!context_.is_term_current(header_.sender_term) && !is_bug_planted("ended_term_accepted")) {
    return Error{kLeaseEnded};
  }
  RETURN_IF_ERROR(admission_);
  has_written_blocks_ = mutation.has_blocks();
  return shard_->submit_mutation(std::move(mutation), std::exchange(reservation_, {}));
}

std::optional<Result<Encoded>> ShardOperation::find_stored_reply() const {
  std::optional<Result<std::string>> stored = find_stored_result(shard_->get_store(), header_.id);
  if (!stored) return std::nullopt;
  if (!*stored) return stored->get_error();
  return Encoded{**std::move(stored)};
}

ShardServer::ShardServer(const NodeContext& context, ReplicaSet& replicas, SpaceLedger& ledger)
    : context_(context), replicas_(replicas), ledger_(ledger) {
  context.endpoint.handle_calls<RequestBatch>(std::bind_front(&ShardServer::serve_batch, this));
  handle_requests<CancelRequest>(
      [](ShardOperation& operation, CancelRequest& request) -> Task<Status> {
        if (operation.is_read_only()) co_return Error{kNotServing};
        operation.get_shard().get_retry_slots().begin_attempt(request.id,
                                                              std::numeric_limits<uint32_t>::max());
        co_return co_await operation.get_shard().wait_for_commit();
      });
}

std::shared_ptr<PrimaryShard> ShardServer::find_idle_shard(Epoch epoch, ShardId id) const {
  std::shared_ptr<PrimaryShard> shard = replicas_.find_primary(id);
  const bool is_idle =
      epoch == context_.get_epoch() && shard && shard->is_open() && !shard->is_deposed() &&
      (!shard->has_pending_mutations() || is_bug_planted("uncommitted_records_listed"));
  return is_idle ? shard : nullptr;
}

std::vector<ShardId> ShardServer::read_idle_shards(
    Epoch epoch, std::span<const ShardId> shards,
    absl::FunctionRef<bool(PrimaryShard&)> read_records) {
  // While the lease lasts, no successor has changed what these copies hold.
  const bool has_lease =
      context_.membership.has_lease() || is_bug_planted("idle_shard_read_without_lease");
  if (epoch != context_.get_epoch() || !has_lease) return {shards.begin(), shards.end()};
  replicas_.record_application_request();
  std::vector<ShardId> omitted_shards;
  for (const ShardId id : shards) {
    const std::shared_ptr<PrimaryShard> shard = find_idle_shard(epoch, id);
    if (!shard || !read_records(*shard)) omitted_shards.push_back(id);
  }
  context_.counters.requests_served += shards.size() - omitted_shards.size();
  return omitted_shards;
}

bool ShardServer::try_acquire_reply_memory(CallContext& call, uint64_t bytes) {
  return try_add_reply_credit(replicas_, call, bytes);
}

void ShardServer::register_handler(uint32_t message_type, Endpoint::EncodedHandler handler) {
  handlers_[message_type] = handler;
  context_.endpoint.register_handler(message_type, std::move(handler));
}

Task<Result<Encoded>> ShardServer::serve_request(ShardOperation& operation, Access access,
                                                 Space space, Execute execute) {
  CO_RETURN_IF_ERROR(co_await open_shard(operation, access));
  ++context_.counters.requests_served;
  Result<Encoded> result =
      co_await (access == Access::kMutate ? execute_once(operation, space, execute) : execute());
  if (operation.is_read_only_) {
    co_return context_.membership.is_sole_survivor() ? std::move(result) : Error{kNotServing};
  }
  PrimaryShard& shard = *operation.shard_;
  if (access == Access::kMutate && !(result && operation.skips_commit_of_success_))
    CO_RETURN_IF_ERROR(co_await shard.wait_for_commit());
  if (access == Access::kReadRecords) CO_RETURN_IF_ERROR(co_await shard.wait_for_records());
  if (access == Access::kMutate) expire_retry_slots(shard);
  if (operation.has_written_blocks_) co_await context_.store.wait_for_memory();

  // A replaced backup keeps its lease, and serves reads until it learns of the migration. The
  // sender must learn of it first, so that every later `BackupReadGrant` for its file has that
  // epoch.
  if (operation.header_.epoch < shard.get_migration_epoch() &&
      !is_bug_planted("sender_misses_migration")) {
    co_return Error{kNotServing};
  }

  // The backup's acknowledgement proves that a mutation met no successor. Any other result needs
  // the lease as that proof, now that its values have been read.
  const bool is_proven = operation.has_stored_reply_ ||
                         is_bug_planted("primary_skips_lease_check") ||
                         (context_.membership.has_lease() && !shard.is_deposed());
  if (is_proven) co_return result;
  if (!shard.is_deposed()) {
    // The retries of all clients could overload this node so much that it cannot renew its lease.
    co_await context_.membership.get_change_condition().wait(context_.executor.get_time() +
                                                             kLeaseWaitTimeout);
  }
  co_return Error{kNotServing};
}

Task<Status> ShardServer::open_shard(ShardOperation& operation, Access access) {
  const RequestHeader& header = operation.header_;
  if (header.id.node != operation.call_.sender) co_return Error{EBADMSG};
  CO_RETURN_IF_ERROR(co_await context_.catch_up(header.id.node, header.epoch, header.shard));
  replicas_.record_application_request();
  // A primary stores what it concludes from an answer, so that must not omit a pending mutation.
  const bool is_from_primary = header.sender_term && !is_bug_planted("primary_reads_as_survivor");
  operation.is_read_only_ = access != Access::kMutate && !is_from_primary &&
                            header.id.node == context_.get_self() &&
                            context_.membership.is_sole_survivor();
  operation.shard_ = operation.is_read_only_ ? replicas_.open_read_only(header.shard)
                                             : replicas_.find_primary(header.shard);
  // An attempt from before the term may be a duplicate that only an earlier term would recognize.
  const Epoch term_begin = context_.get_view().get_assignment(header.shard).primary_since;
  if (!operation.shard_ ||
      (header.epoch < term_begin && !is_bug_planted("earlier_term_accepted"))) {
    co_return Error{kNotServing};
  }
  if (operation.is_read_only_) co_return {};
  co_return co_await operation.shard_->wait_until_open();
}

Task<Result<Encoded>> ShardServer::execute_once(ShardOperation& operation, Space space,
                                                Execute execute) {
  PrimaryShard& shard = *operation.shard_;
  const RequestHeader& header = operation.header_;
  watermarks_.advance_watermark(header);
  const bool is_finished = watermarks_.is_finished(header.id.node, header.id.get_order()) &&
                           !is_bug_planted("finished_request_accepted") &&
                           !is_bug_planted("delayed_duplicates_accepted");
  if (is_finished || !shard.get_retry_slots().begin_attempt(header.id, header.attempt)) {
    co_return Error{kNotServing};
  }
  if (header.attempt > 0) {
    if (auto stored = operation.find_stored_reply()) {
      const std::optional<FileRange> range = operation.find_created_range_
                                                 ? operation.find_created_range_(shard.get_store())
                                                 : operation.written_range_;
      if (range) CO_RETURN_IF_ERROR(co_await check_written_data(context_, shard, *range));
      co_return *std::move(stored);
    }
  }
  if (space.total_bytes > 0 && !is_bug_planted("space_not_secured")) {
    Result<Reservation> reservation = co_await reserve_space(operation, space);
    // An earlier attempt may have begun a transaction, whose outcome the handler waits for.
    const bool may_be_in_progress = header.attempt > 0 && !operation.written_range_ &&
                                    !is_bug_planted("pending_transaction_refused");
    if (reservation) {
      operation.reservation_ = *std::move(reservation);
    } else if (may_be_in_progress) {
      operation.admission_ = reservation.get_error();
    } else {
      co_return reservation.get_error();
    }
  }
  Result<Encoded> result = co_await execute();
  operation.reservation_ = {};
  if (operation.has_stored_reply_) co_return result;
  // A transaction that this or an earlier attempt began may have stored the result meanwhile.
  co_return operation.find_stored_reply().value_or(std::move(result));
}

void ShardServer::expire_retry_slots(PrimaryShard& shard) const {
  RetrySlots& slots = shard.get_retry_slots();
  if (!slots.is_expiry_due() || is_bug_planted("retry_slots_kept")) return;
  Mutation mutation = slots.expire_slots(shard.get_store(), watermarks_);
  // If the term has ended, the next primary's first expiry erases these results.
  if (!mutation.is_empty()) std::ignore = shard.submit_mutation(std::move(mutation));
}

Task<Result<Reservation>> ShardServer::reserve_space(const ShardOperation& operation, Space space) {
  PrimaryShard& shard = *operation.shard_;
  Result<Reservation> reservation = co_await reserve_shard_space(context_, ledger_, shard, space);
  // A failed node's copies can fill the survivors, although the application stores no more.
  const bool is_full = reservation.get_code() == ENOSPC || reservation.get_code() == kSpacePending;
  const bool only_erases = space.total_bytes == space.metadata_bytes;
  if (is_full && operation.written_range_ &&
      (operation.may_use_reserve_ || only_erases ||
       !shard.get_store().has_hole(*operation.written_range_))) {
    co_return co_await reserve_shard_space(context_, ledger_, shard, space, /*is_overwrite=*/true);
  }
  co_return reservation;
}

Task<Result<RequestBatch::Reply>> ShardServer::serve_batch(CallContext& call, RequestBatch batch) {
  const auto handler = handlers_.find(batch.message_type);
  if (handler == handlers_.end()) co_return Error{ENOSYS};
  if (batch.data_bytes > 0) {
    CO_ASSIGN_OR_RETURN(call.reply_credit,
                        co_await replicas_.acquire_reply_memory(call.sender, batch.data_bytes));
  }
  co_return co_await serve_batched_requests(handler->second, call.sender, std::move(batch));
}

}  // namespace mayfly
