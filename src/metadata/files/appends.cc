#include "metadata/files/appends.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "metadata/files/append_tails.h"
#include "metadata/files/chunks.h"
#include "metadata/files/growth.h"
#include "metadata/writers/writer_syncs.h"
#include "metadata/writers/writers.h"

namespace mayfly {
namespace {

bool has_unfilled_range(const Inode& inode, const ReserveAppend& request) {
  return inode.append_end > std::max(inode.size, request.minimum_offset) &&
         !is_bug_planted("appends_overlap");
}

/// Returns whether a node other than `appender` may have written beyond the size and `append_end`.
bool may_have_unpublished_writes(const Inode& inode, LeasedNode appender) {
  const auto needs_polling = [&](const WriterSync& sync) {
    return sync.needs_polling && sync.writer != appender;
  };
  return std::ranges::any_of(inode.writer_syncs, needs_polling) &&
         !is_bug_planted("append_ignores_unpublished_writes");
}

/// Cancels the part of the last range that has no data. The attempt that owns it must have ended.
Task<Status> cancel_unfilled_range(MetadataOperation operation, FileId file, Inode inode) {
  MetadataShard& shard = operation.shard;
  const uint64_t generation = inode.generation;
  if (find_tail_owner(shard, file)) {
    // The latch's owner may be draining this very append.
    const std::optional<FileLatch> latch = shard.try_latch_file(file);
    if (!latch) co_return Error{kConflict};
    CO_RETURN_IF_ERROR(co_await complete_append(shard, file));
  }
  inode.chunk_limit = divide_rounding_up(inode.append_end, shard.get_context().layout.chunk_size);
  // This also makes the shards of the range commit or refuse the writes of an evicted node.
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await measure_size(shard, file, inode, inode.size));
  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
  // Only while the sender is a writer can no other node have a delegation of the size.
  if (inode.generation != generation ||
      std::ranges::count(inode.writers, operation.get_sender()) == 0) {
    co_return Error{kConflict};
  }
  if (size > inode.size) {
    inode.size = size;
    inode.mtime_ns = inode.ctime_ns = shard.get_context().executor.get_wall_time_ns();
  }
  Mutation mutation;
  if (inode.size < inode.append_end) {
    AppendState state = load_append_state(shard, file);
    state.cancelled.push_back({state.last_range.id, inode.size > state.last_range.offset});
    put_record(mutation, make_append_key(file), state);
    inode.append_end = inode.size;
  }
  put_inode(mutation, file, inode);
  co_return shard.get_primary().submit_mutation(std::move(mutation));
}

/// Returns once `has_unfilled_range` is false.
Task<Status> finish_last_append(MetadataOperation operation, const ReserveAppend& request) {
  CO_ASSIGN_OR_RETURN(Inode inode, operation.shard.load_inode(request.file));
  if (!has_unfilled_range(inode, request)) co_return {};
  const AppendId attempt = load_append_state(operation.shard, request.file).last_attempt;
  CO_RETURN_IF_ERROR(co_await wait_for_append(operation.shard, request.file, attempt));
  CO_ASSIGN_OR_RETURN(inode, operation.shard.load_inode(request.file));
  if (!has_unfilled_range(inode, request)) co_return {};
  co_return co_await cancel_unfilled_range(operation, request.file, std::move(inode));
}

/// Returns the inode with a size that covers all writes that have returned on other nodes.
Task<Result<Inode>> collect_size(MetadataOperation operation, FileId file) {
  MetadataShard& shard = operation.shard;
  CO_ASSIGN_OR_RETURN(Inode inode, shard.load_inode(file));
  if (may_have_unpublished_writes(inode, operation.get_sender())) {
    CO_RETURN_IF_ERROR(co_await collect_progress(operation, file));
    CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
  }
  if (inode.deferring_writers.empty() && !has_evicted_writer(shard, inode)) co_return inode;
  // The latch's owner may be draining this very append.
  const std::optional<FileLatch> latch = shard.try_latch_file(file);
  if (!latch) co_return Error{kConflict};
  co_return co_await collect_flushes(shard, file);
}

AppendId get_append_id(MetadataOperation operation) {
  return {operation.get_sender(), operation.get_request_id().serial};
}

/// Submits `mutation` with the reply `range`, which is new or resumed.
Result<AppendRange> submit_range(MetadataOperation operation, const ReserveAppend& request,
                                 Mutation mutation, AppendRange range) {
  const AppendId id = get_append_id(operation);
  AppendState state = load_append_state(operation.shard, request.file);
  // A node has one unfinished append to a file, so it will not ask for any other earlier range.
  std::erase_if(state.cancelled, [&](const CancelledAppend& cancelled) {
    return cancelled.id.sender.node == id.sender.node && cancelled.id < id &&
           (!request.interrupted || cancelled.id != request.interrupted->id);
  });
  if (range.id == id) {
    state.last_range = range;
    erase_append_tail(mutation, state);
  }
  if (range.id == state.last_range.id) {
    state.last_attempt = id;
    state.has_turn = request.keeps_turn;
  }
  put_record(mutation, make_append_key(request.file), state);
  return operation.attempt.submit_with_reply(std::move(mutation), range);
}

void record_append(Inode& inode, uint64_t offset) {
  if (offset == 0 && inode.generation == 0 && inode.origin != FileOrigin::kTruncated)
    inode.origin = FileOrigin::kAppended;
  if (inode.origin == FileOrigin::kTruncated && inode.emptied_generation == 0)
    inode.origin = FileOrigin::kExtended;
}

Task<Result<AppendRange>> assign_range(MetadataOperation operation, const ReserveAppend& request) {
  // The record outlasts an append whose data is refused.
  if (!operation.shard.get_store().get_record(make_append_key(request.file).bytes)) {
    CO_RETURN_IF_ERROR(co_await operation.attempt.check_space(estimate_metadata_space()));
  }
  CO_RETURN_IF_ERROR(co_await finish_last_append(operation, request));
  CO_ASSIGN_OR_RETURN(Inode inode, co_await collect_size(operation, request.file));
  if (inode.is_unwritten) co_return Error{kConflict};  // Only `AddWriter` recalls the shared holds.
  const uint64_t offset = std::max({inode.size, inode.append_end, request.minimum_offset});
  if (offset > kMaxFileSize || request.length > kMaxFileSize - offset) co_return Error{EFBIG};
  inode.append_end = offset + request.length;
  record_append(inode, offset);
  if (request.announcement) apply_sync_report(inode, operation.get_sender(), *request.announcement);
  const uint64_t chunk_size = operation.shard.get_context().layout.chunk_size;
  raise_chunk_limit(inode, divide_rounding_up(inode.append_end, chunk_size));
  Mutation mutation;
  put_inode(mutation, request.file, inode);
  co_return submit_range(operation, request, std::move(mutation),
                         {get_append_id(operation), offset});
}

Task<Result<AppendRange>> resume_or_assign_range(MetadataOperation operation,
                                                 const ReserveAppend& request) {
  if (request.interrupted) {
    CO_RETURN_IF_ERROR(operation.shard.load_inode(request.file));
    const AppendState state = load_append_state(operation.shard, request.file);
    const auto cancelled =
        std::ranges::find(state.cancelled, request.interrupted->id, &CancelledAppend::id);
    if (cancelled == state.cancelled.end() || is_bug_planted("cancelled_append_resumed")) {
      co_return submit_range(operation, request, {}, *request.interrupted);
    }
    if (cancelled->is_partial) {
      co_return make_error(EIO, "another append to file {} follows a part of an interrupted one",
                           request.file);
    }
  }
  co_return co_await assign_range(operation, request);
}

/// Returns whether `request` belongs to the `AppendCall` that has the turn.
bool has_turn(MetadataOperation operation, const ReserveAppend& request) {
  const AppendState state = load_append_state(operation.shard, request.file);
  return state.has_turn && state.last_attempt.sender == operation.get_sender() &&
         request.first_serial && *request.first_serial <= state.last_attempt.serial;
}

/// Waits until no call of another node has the turn.
Task<Status> recall_turn(MetadataOperation operation, FileId file) {
  constexpr int kMaxAttemptCount = 100;  // The sender may have given up.
  MetadataShard& shard = operation.shard;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const AppendState state = load_append_state(shard, file);
    const std::vector holders{state.last_attempt.sender};
    if (!state.has_turn || holders.front() == operation.get_sender() ||
        is_bug_planted("append_turn_ignored")) {
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(file));
    if (std::ranges::count(inode.writers, holders.front()) == 0) co_return {};
    const RecallAppendTurn request{.file = file, .serial = state.last_attempt.serial};
    CO_ASSIGN_OR_RETURN(const std::vector<bool> is_kept,
                        co_await shard.get_holders().call_writers(request, holders));
    if (!is_kept.front()) co_return {};
    // The call may wait for the latch, whose owner may be draining this very append.
    if (!shard.try_latch_file(file)) break;
  }
  co_return Error{kConflict};
}

Task<Result<AppendRange>> reserve_range(MetadataOperation operation, const ReserveAppend& request) {
  KeyedSemaphore<FileId>& queues = operation.shard.get_append_queues();
  co_await queues.acquire(request.file);
  Result<AppendRange> range = co_await resume_or_assign_range(operation, request);
  queues.release(request.file);
  co_return range;
}

}  // namespace

Task<Result<AppendRange>> serve_request(MetadataOperation operation, const ReserveAppend& request) {
  if (has_turn(operation, request)) co_return co_await reserve_range(operation, request);
  KeyedSemaphore<FileId>& queues = operation.shard.get_turn_queues();
  co_await queues.acquire(request.file);
  const Status recalled = co_await recall_turn(operation, request.file);
  Result<AppendRange> range = AppendRange();
  if (recalled) range = co_await reserve_range(operation, request);
  queues.release(request.file);
  CO_RETURN_IF_ERROR(recalled);
  co_return range;
}

Task<> wait_for_queued_appends(MetadataShard& shard, FileId file) {
  constexpr Duration kStallTimeout = 100ms;  // The call that has the turn may wait for the caller.
  KeyedSemaphore<FileId>& queues = shard.get_turn_queues();
  for (size_t count = queues.count_users(file); count > 1 && queues.count_users(file) > 0;
       --count) {
    const TimePoint deadline = shard.get_context().executor.get_time() + kStallTimeout;
    if (!co_await queues.wait_for_release(file, deadline)) break;
  }
}

void erase_append_state(const MetadataShard& shard, Mutation& mutation, FileId file) {
  RecordKey<AppendState> key = make_append_key(file);
  std::optional<AppendState> state = load_record(shard.get_store(), key);
  if (!state) return;
  erase_append_tail(mutation, *state);
  erase_record(mutation, std::move(key));
}

}  // namespace mayfly
