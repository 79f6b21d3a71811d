#include "metadata/files/appends.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "metadata/files/chunks.h"
#include "metadata/files/growth.h"
#include "metadata/writers/writers.h"

namespace mayfly {
namespace {

struct CancelledAppend {
  AppendId id;
  bool is_partial = false;  ///< The file keeps a part of its bytes.
};

/// The record of a file that has had an append.
struct AppendState {
  AppendRange
      last_range;         ///< It ends at `Inode::append_end`, unless it was cancelled or truncated.
  AppendId last_attempt;  ///< The latest request that has received `last_range`.
  std::vector<CancelledAppend> cancelled;
};

RecordKey<AppendState> make_append_key(FileId file) { return {make_key('A', file.value)}; }

AppendState load_append_state(const MetadataShard& shard, FileId file) {
  return load_record(shard.get_store(), make_append_key(file)).value_or(AppendState());
}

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
/// Returns kConflict during the grace period of a node that has stored a part and may resume.
Task<Status> cancel_unfilled_range(MetadataOperation operation, FileId file, Inode inode) {
  MetadataShard& shard = operation.shard;
  const uint64_t generation = inode.generation;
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
    const LeasedNode appender = state.last_attempt.sender;
    const bool is_partial = inode.size > state.last_range.offset;
    if (is_partial && appender.node != operation.get_sender().node && is_evicted(shard, appender) &&
        shard.get_evictions().is_in_grace_period(appender.node)) {
      co_return make_error(kConflict, "evicted node {} may resume an append to file {}",
                           appender.node, file);
    }
    state.cancelled.push_back({state.last_range.id, is_partial});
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
  if (range.id == id) state.last_range = range;
  if (range.id == state.last_range.id) state.last_attempt = id;
  put_record(mutation, make_append_key(request.file), state);
  return operation.attempt.submit_with_reply(std::move(mutation), range);
}

void record_append(Inode& inode, uint64_t offset) {
  if (offset == 0 && inode.generation == 0) inode.origin = FileOrigin::kAppended;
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

}  // namespace

Task<Result<AppendRange>> serve_request(MetadataOperation operation, const ReserveAppend& request) {
  KeyedSemaphore<FileId>& queues = operation.shard.get_append_queues();
  co_await queues.acquire(request.file);
  Result<AppendRange> range = co_await resume_or_assign_range(operation, request);
  queues.release(request.file);
  co_return range;
}

void erase_append_state(const MetadataShard& shard, Mutation& mutation, FileId file) {
  RecordKey<AppendState> key = make_append_key(file);
  if (shard.get_store().get_record(key.bytes)) erase_record(mutation, std::move(key));
}

}  // namespace mayfly
