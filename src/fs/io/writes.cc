#include "fs/io/writes.h"

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "base/verify.h"
#include "fs/io/append_call.h"
#include "fs/io/chunk_reads.h"
#include "fs/io/local_placement.h"
#include "fs/io/transfer_monitor.h"
#include "fs/io/write_payload.h"

namespace mayfly {
namespace {

void record_unpublished_write(Client& client, FileActivity& activity, WriteProgress progress) {
  progress.serial = ++client.modification_count;
  if (const std::optional<WriteProgress>& earlier = activity.unpublished) {
    if (earlier->generation > progress.generation) return;
    if (earlier->generation == progress.generation)
      progress.end = std::max(progress.end, earlier->end);
  }
  activity.unpublished = progress;
}

/// Gives a change in several steps a later time than `progress`, which other nodes may have seen
/// together with the data of only some steps.
void record_last_step(Client& client, FileState& file, WriteProgress progress) {
  progress.mtime_ns = std::max(progress.mtime_ns + 1, client.node.executor.get_wall_time_ns());
  record_unpublished_write(client, file.get_activity(), progress);
}

/// Keeps a file in use, so that it is not freed before a timed-out write arrives at `shard`.
/// Nothing would erase that write's data.
Task<> hold_until_cancelled(Client& client, FileRef file, ShardId shard) {
  FileActivity& activity = file->get_activity();
  ++activity.timed_out_write_count;
  std::ignore =
      co_await track_write(client, *file, client.shards.wait_for_cancellations(shard, {}));
  --activity.timed_out_write_count;
  activity.changed.notify_all();
}

/// Only a write whose primary is this node waits for a single peer, the backup, and so can judge
/// it.
Task<Result<WriteData::Reply>> call_and_monitor(Client& client, ChunkPiece piece,
                                                const WriteData& request, RequestScope scope) {
  const ShardAssignment& assignment = client.node.get_view().get_assignment(piece.shard);
  if (assignment.primary.node != client.node.get_self())
    co_return co_await client.shards.call(piece.shard, request, scope);
  MonitoredTransfer transfer;
  transfer.peer = assignment.backup.node;
  transfer.direction = TransferDirection::kWrite;
  transfer.byte_count = piece.end - piece.begin;
  client.transfers->begin_transfer(transfer);
  Result<WriteData::Reply> reply = co_await client.shards.call(piece.shard, request, scope);
  client.transfers->end_transfer(transfer, reply.is_ok());
  co_return reply;
}

/// Sends `request`, whose range is `piece`. `scope` has its payload.
Task<Status> send_write(Client& client, FileState& file, WriteProgress progress, ChunkPiece piece,
                        WriteData& request, RequestScope scope) {
  MAYFLY_CHECK(file.activity->mutation_count > 0);  // A truncate must wait for this write.
  const ShardId shard = piece.shard;
  progress.end = piece.end;
  const bool is_beside_inode =
      piece.begin < client.node.layout.chunk_size && !piece.is_in_local_range;
  request.progress = is_beside_inode ? std::optional(progress) : std::nullopt;
  request.announcement = is_beside_inode ? make_announcement(file) : std::nullopt;
  Result<WriteData::Reply> reply = co_await call_and_monitor(client, piece, request, scope);
  file.activity->record_change({piece.begin, piece.end});
  if (reply.get_code() == ETIMEDOUT && !is_bug_planted("timed_out_write_forgotten")) {
    client.node.executor.spawn(
        hold_until_cancelled(client, client.cache.get_file(file.get_id()), shard));
  }
  if (reply.get_code() == ECANCELED) co_return reply.get_error();
  if (!reply) {
    // The write may have changed the inode, or left data beyond the published size, all the same.
    file.hold = std::min(file.hold, Hold::kHeld);
    co_return reply.get_error();
  }
  if (request.announcement) file.activity->syncs.confirm_report(*request.announcement);
  if (!*reply || file.get_activity().unpublished)
    record_unpublished_write(client, file.get_activity(), progress);
  if (*reply) file.update_inode(**std::move(reply));
  co_return {};
}

/// Without `bytes`, `piece` becomes a hole.
Task<Status> write_chunk(Client& client, FileState& file, WriteProgress progress, ChunkPiece piece,
                         std::span<const std::byte> bytes, WriteFilter filter, RequestScope scope,
                         bool may_use_reserve = false) {
  WriteData request{{{file.get_id(), piece.begin, piece.end}}};
  request.may_use_reserve = may_use_reserve;
  if (filter.mask != nullptr || filter.expected_bytes) {
    co_await RunUnlocked([&] { filter.apply_to(request); },
                         filter.mask != nullptr && bytes.size() >= kMinBulkBytes);
  }
  WritePayload payload(client.memory, request.update.blocks, piece.begin, bytes);
  scope.payload = &payload;
  co_return co_await send_write(client, file, progress, piece, request, scope);
}

/// The caller has registered the node, and holds a `MutationGuard`.
Task<Status> write_chunks(Client& client, FileState& file, uint64_t generation, uint64_t offset,
                          std::span<const std::byte> bytes, WriteFilter& filter, bool is_ordered,
                          RequestScope scope) {
  const WriteProgress progress{.generation = generation,
                               .mtime_ns = client.node.executor.get_wall_time_ns()};
  const std::vector<ChunkPiece> pieces =
      ChunkMap{client.node.layout, file.get_id(), file.inode.local_range}.split_range(
          offset, offset + bytes.size());
  const auto write_piece = [&](size_t index) -> Task<Status> {
    const ChunkPiece& piece = pieces[index];
    const ByteRange part{piece.begin - offset, piece.end - offset};
    const Status status = co_await write_chunk(client, file, progress, piece,
                                               bytes.subspan(part.begin, part.get_length()),
                                               filter.slice(part), scope);
    if (status.get_code() == ECANCELED && filter.may_have_stored) co_return Error{EALREADY};
    filter.may_have_stored = true;
    co_return status;
  };
  const size_t concurrency = is_ordered || filter.expected_bytes ? 1 : pieces.size();
  const Status status = co_await run_concurrently(pieces.size(), concurrency, write_piece);
  if (pieces.size() > 1 && file.activity->unpublished) record_last_step(client, file, progress);
  co_return status;
}

/// Registers this node as a writer of `range`, and fixes the placement of the chunks up to its end.
Task<Status> prepare_write(Client& client, FileState& file, FileRange range, RequestScope scope,
                           bool defers_announcement = false) {
  CO_RETURN_IF_ERROR(co_await register_writer(client, file, range, scope, defers_announcement));
  // A truncate, a delete or a rebuild of the size would miss the data.
  CO_RETURN_IF_ERROR(MAYFLY_VERIFY(file.activity->is_writer &&
                                   divide_rounding_up(range.end, client.node.layout.chunk_size) <=
                                       file.inode.chunk_limit));
  record_write_range(client.node.layout, *file.activity, range);
  co_return {};
}

/// Stores `bytes` after the predecessor of `link`. It waits without a `MutationGuard`, since the
/// predecessor may be waiting for a truncate. The caller has registered the node.
Task<Status> write_chained_data(Client& client, FileState& file, FileRange range,
                                std::span<const std::byte> bytes, ChainedWrite& link,
                                RequestScope scope) {
  // An uncharged write must not keep its blocks, and nothing notifies it of that change.
  constexpr Duration kReleaseInterval = 100ms;
  const Executor& executor = client.node.executor;
  link.record_admission();
  WriteData request{{range}};
  WritePayload payload(client.memory, request.update.blocks, range.begin, bytes, &link);
  if (!client.memory.has_uncharged_writes()) co_await payload.load_data();
  for (bool was_refused = false;; payload.release_data()) {
    CO_RETURN_IF_ERROR(
        co_await prepare_write(client, file, range, scope, /*defers_announcement=*/true));
    const std::vector<ChunkPiece> pieces =
        ChunkMap{client.node.layout, range.file, file.inode.local_range}.split_range(range.begin,
                                                                                     range.end);
    const ChainedWrite::State state = link.get_predecessor_state();
    if (state == ChainedWrite::State::kFailed) co_return Error{ECANCELED};
    request.predecessor.reset();
    if (pieces.size() == 1 && !was_refused)
      request.predecessor = link.find_predecessor_request(pieces.front().shard);
    if (state != ChainedWrite::State::kStored && !request.predecessor) {
      if (scope.deadline.has_passed()) co_return Error{ETIMEDOUT};
      co_await link.wait_for_predecessor(executor.get_time() + kReleaseInterval);
      continue;
    }
    const MutationGuard guard(file);
    if (pieces.size() > 1) {
      request.update.blocks.clear();
      WriteFilter filter;
      co_return co_await write_chunks(client, file, file.inode.generation, range.begin, bytes,
                                      filter, /*is_ordered=*/true, scope);
    }
    RequestScope payload_scope = scope;
    payload_scope.payload = &payload;
    const WriteProgress progress{.generation = file.inode.generation,
                                 .mtime_ns = executor.get_wall_time_ns()};
    const Status status =
        co_await send_write(client, file, progress, pieces.front(), request, payload_scope);
    if (status.get_code() != ECANCELED || !request.predecessor) co_return status;
    was_refused = true;
  }
}

/// The caller has registered the node, and holds a `MutationGuard`.
Task<Status> send_extension(Client& client, FileState& file, WriteProgress progress,
                            RequestScope scope) {
  Result<InodeState> state =
      co_await client.shards.call(file.get_shard(), ExtendFile{file.get_id(), progress}, scope);
  if (!state) {
    file.hold = std::min(file.hold, Hold::kHeld);  // The inode may have changed all the same.
    co_return state.get_error();
  }
  if (file.activity->unpublished) record_unpublished_write(client, *file.activity, progress);
  file.update_inode(*std::move(state));
  co_return {};
}

/// As above. `range` lies within the published size, so no rebuild of the size needs its data.
Task<Status> erase_chunks(Client& client, FileState& file, FileRange range, WriteProgress progress,
                          RequestScope scope) {
  constexpr size_t kConcurrency = 32;
  constexpr uint64_t kChunksPerBatch = 1024;
  const ChunkMap map{client.node.layout, range.file, file.inode.local_range};
  const uint64_t chunk_size = map.layout.chunk_size;
  while (range.begin < range.end && range.begin / chunk_size < file.inode.chunk_limit) {
    const uint64_t batch_end =
        std::min(range.end, (range.begin / chunk_size + kChunksPerBatch) * chunk_size);
    const std::vector<ChunkPiece> pieces = map.split_range(range.begin, batch_end);
    CO_RETURN_IF_ERROR(co_await run_concurrently(pieces.size(), kConcurrency, [&](size_t index) {
      return write_chunk(client, file, progress, pieces[index], {}, {}, scope);
    }));
    range.begin = batch_end;
  }
  co_return {};
}

/// The contents of the range of an append that an eviction has interrupted.
enum class RangeContents : uint8_t {
  kEmpty,
  kResumable,
  /// Another change has extended the file over a missing part, which readers may have seen as
  /// zeros.
  kExposedHole,
};

/// The caller has registered the node again, which has ended the writes of its earlier lease id.
Task<Result<RangeContents>> inspect_interrupted_range(Client& client, FileState& file,
                                                      FileRange range, RequestScope scope) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await get_measured_attributes(client, file, scope));
  CO_ASSIGN_OR_RETURN(const BlockList blocks,
                      co_await read_chunks(client, file, range, std::nullopt, scope));
  const uint64_t stored_end = range.begin + count_visible_bytes(blocks);
  if (stored_end == range.begin) co_return RangeContents::kEmpty;
  co_return stored_end < std::min(range.end, attributes.size) ? RangeContents::kExposedHole
                                                              : RangeContents::kResumable;
}

/// Leaves the inode's primary a copy of `bytes` from the second of `pieces` on.
///
/// A full store must refuse an append before its first piece. So the later pieces are admitted in
/// advance, and use the reserve if other writes have taken their space since.
Task<Status> prepare_append_tail(Client& client, FileState& file, AppendRange range,
                                 std::span<const ChunkPiece> pieces,
                                 std::span<const std::byte> bytes, RequestScope scope) {
  for (const ChunkPiece& piece : pieces.subspan(1)) {
    // The earlier pieces may be stored on the same nodes.
    const CheckWriteSpace request{piece.end - range.offset};
    CO_RETURN_IF_ERROR(co_await client.shards.call(piece.shard, request, scope));
  }
  const uint64_t head_length = pieces.front().end - range.offset;
  SetAppendTail request{file.get_id(), range.id};
  co_await RunUnlocked([&] { request.head_checksum = compute_crc32c(bytes.first(head_length)); },
                       head_length >= kMinBulkBytes);
  WritePayload payload(client.memory, request.blocks, pieces.front().end,
                       bytes.subspan(head_length));
  scope.payload = &payload;
  co_return co_await client.shards.call(file.get_shard(), request, scope);
}

/// Stores `bytes` in the range of `reservation`. An earlier attempt may have stored them if
/// `is_resumed`, so they may then use the reserve. The caller holds a `MutationGuard`. Fails with
/// ECANCELED, and stores nothing, if another write has taken the start of the range or overtaken
/// it.
Task<Status> fill_appended_range(Client& client, FileState& file, AppendReservation& reservation,
                                 std::span<const std::byte> bytes, bool is_resumed,
                                 RequestScope scope) {
  const uint64_t offset = reservation.range.offset;
  const WriteProgress progress{.generation = reservation.generation,
                               .mtime_ns = client.node.executor.get_wall_time_ns()};
  const ChunkMap map{client.node.layout, file.get_id(), file.inode.local_range};
  const std::vector<ChunkPiece> pieces = map.split_range(offset, offset + bytes.size());
  const AppendCall* const call = file.activity->append_call.get();
  const bool may_use_reserve = is_resumed || (call && !call->has_ended && call->may_use_reserve);
  const bool has_tail = pieces.size() > 1 && !may_use_reserve;
  if (has_tail) {
    const Status status =
        co_await prepare_append_tail(client, file, reservation.range, pieces, bytes, scope);
    if (status.get_code() == ENOSPC) reservation.stored_prefix = {offset, offset};
    // The next attempt would take the bytes of other writes in the range for its own.
    if (status.get_code() == kConflict && !is_bug_planted("unused_append_range_resumed"))
      co_return Error{ECANCELED};
    CO_RETURN_IF_ERROR(status);
  }
  Status status;
  uint64_t stored_end = offset;
  // One piece at a time, so that no stored piece follows a missing one.
  for (const ChunkPiece& piece : pieces) {
    const bool is_first = !is_resumed && piece.begin == offset;
    WriteFilter filter;
    if (is_first && !is_bug_planted("append_overwrites_write")) filter.expected_bytes.emplace();
    status = co_await write_chunk(client, file, progress, piece,
                                  bytes.subspan(piece.begin - offset, piece.end - piece.begin),
                                  filter, scope, may_use_reserve || !is_first);
    if (!status) break;
    stored_end = piece.end;
    reservation.has_stored_piece = true;
  }
  const bool is_full = status.get_code() == ENOSPC;
  if (has_tail && (status || is_full || status.get_code() == ECANCELED)) {
    const SetAppendTail request{file.get_id(), reservation.range.id};
    const Status erased = co_await client.shards.call(file.get_shard(), request, scope);
    // The primary must not complete an append whose caller has got a short count or repeats it.
    if (!status) CO_RETURN_IF_ERROR(erased);
  }
  if (is_full && !is_resumed) reservation.stored_prefix = {offset, stored_end};
  co_return status;
}

}  // namespace

void record_modification(Client& client, FileState& file) {
  file.get_activity().syncs.record_modification(++client.modification_count);
}

Task<Status> write_data(Client& client, FileState& file, uint64_t offset,
                        std::span<const std::byte> bytes, WriteFilter& filter,
                        const WriteEnds* ordered_ends, RequestScope scope) {
  if (bytes.empty()) co_return {};
  if (offset > kMaxFileSize - bytes.size()) co_return Error{EFBIG};
  if (!filter.is_valid_for(bytes.size())) co_return Error{EINVAL};
  const FileRange range{file.get_id(), offset, offset + bytes.size()};
  CO_RETURN_IF_ERROR(
      co_await prepare_write(client, file, range, scope, /*defers_announcement=*/true));
  FileActivity& activity = *file.activity;
  const auto needs_ordering = [&] {
    return ordered_ends != nullptr && range.end > file.get_attributes().size &&
           !is_bug_planted("extending_writes_unordered");
  };
  const bool has_pending_predecessor =
      filter.link != nullptr &&
      filter.link->get_predecessor_state() != ChainedWrite::State::kStored;
  while (!has_pending_predecessor && needs_ordering() &&
         std::ranges::count(*ordered_ends, offset) > 0) {
    if (scope.deadline.has_passed()) co_return Error{ETIMEDOUT};
    co_await activity.changed.wait(scope.deadline.get_earliest_time());
    CO_RETURN_IF_ERROR(
        co_await prepare_write(client, file, range, scope, /*defers_announcement=*/true));
  }
  if (filter.link != nullptr)
    co_return co_await write_chained_data(client, file, range, bytes, *filter.link, scope);
  const MutationGuard guard(file);
  co_return co_await write_chunks(client, file, file.inode.generation, offset, bytes, filter,
                                  needs_ordering(), scope);
}

OrderedWrite::OrderedWrite(FileState& file, WriteEnds& ends, uint64_t end)
    : activity_(file.get_activity()), ends_(ends), end_(end) {
  ends_.push_back(end);
}

OrderedWrite::~OrderedWrite() {
  ends_.erase(std::ranges::find(ends_, end_));
  activity_.changed.notify_all();
}

Task<Result<uint64_t>> run_append(FileState& file, Deadline deadline,
                                  Task<Result<uint64_t>> append) {
  FileActivity& activity = file.get_activity();
  return run_exclusively(activity, activity.is_appending, deadline, std::move(append));
}

Task<Result<uint64_t>> append_data(Client& client, FileState& file,
                                   std::span<const std::byte> bytes,
                                   std::optional<AppendReservation>& reservation,
                                   RequestScope scope) {
  FileActivity& activity = file.get_activity();
  activity.written_end = kMaxFileSize;  // The offset is not known yet.
  // The range is empty, since `ReserveAppend` records the real one, but allows writes to chunk 0.
  const FileRange registered_range{file.get_id(), 1, 1};
  CO_RETURN_IF_ERROR(co_await register_writer(client, file, registered_range, scope,
                                              /*defers_announcement=*/!reservation));
  RangeContents contents = RangeContents::kResumable;
  if (reservation && reservation->generation == file.inode.generation &&
      !is_bug_planted("append_fills_exposed_hole")) {
    const uint64_t offset = reservation->range.offset;
    CO_ASSIGN_OR_RETURN(contents,
                        co_await inspect_interrupted_range(
                            client, file, {file.get_id(), offset, offset + bytes.size()}, scope));
    CO_RETURN_IF_ERROR(co_await register_writer(client, file, registered_range, scope));
  }
  const MutationGuard guard(file);
  const uint64_t generation = file.inode.generation;
  ReserveAppend request{file.get_id(), bytes.size(), file.get_attributes().size};
  if (reservation && reservation->generation == generation) {
    // A hole has been punched over the stored bytes, and a new range would repeat them.
    if (contents == RangeContents::kEmpty && reservation->has_stored_piece &&
        !is_bug_planted("erased_append_repeated"))
      contents = RangeContents::kExposedHole;
    if (contents == RangeContents::kEmpty) reservation.reset();
    if (reservation) request.interrupted = reservation->range;
  } else if (reservation && file.inode.emptied_generation <= reservation->generation) {
    // Starting again would repeat whatever the truncate has left of the earlier attempt.
    co_return make_error(EIO, "file {} was truncated while an eviction interrupted an append",
                         file.get_id());
  }
  if (!request.interrupted) request.announcement = make_announcement(file);
  activity.append_serial = client.shards.get_next_serial();
  if (AppendCall* const call = activity.append_call.get(); call != nullptr && !call->has_ended) {
    if (call->first_serial == 0) call->first_serial = activity.append_serial;
    request.first_serial = call->first_serial;
    request.keeps_turn = call->may_continue;
  }
  const auto reserve_and_fill = [&]() -> Task<Result<uint64_t>> {
    CO_ASSIGN_OR_RETURN(const AppendRange range,
                        co_await client.shards.call(file.get_shard(), request, scope));
    if (request.announcement) activity.syncs.confirm_report(*request.announcement);
    const bool is_resumed = request.interrupted && request.interrupted->id == range.id;
    reservation = {range, generation, {}, is_resumed && reservation->has_stored_piece};
    if (is_resumed && contents == RangeContents::kExposedHole) {
      co_return make_error(EIO, "file {} was extended over a part of an interrupted append",
                           file.get_id());
    }
    const Status status =
        co_await fill_appended_range(client, file, *reservation, bytes, is_resumed, scope);
    if (status.get_code() == ECANCELED) {
      reservation.reset();
      co_return Error{kConflict};
    }
    CO_RETURN_IF_ERROR(status);
    co_return range.offset;
  };
  const Result<uint64_t> offset = co_await reserve_and_fill();
  activity.append_serial = 0;
  activity.changed.notify_all();
  co_return offset;
}

Task<Status> extend_file(Client& client, FileState& file, uint64_t end, RequestScope scope) {
  // Readers cache the placement of all bytes within the size, so it is fixed as by a write.
  CO_RETURN_IF_ERROR(co_await prepare_write(client, file, {file.get_id(), end - 1, end}, scope));
  const MutationGuard guard(file);
  co_return co_await send_extension(
      client, file, {file.inode.generation, end, client.node.executor.get_wall_time_ns()}, scope);
}

Task<Status> erase_data(Client& client, FileState& file, FileRange range, bool extends_file,
                        RequestScope scope) {
  // The query precedes the registration, which a truncate could otherwise end each time.
  if (!extends_file) CO_RETURN_IF_ERROR(co_await get_measured_attributes(client, file, scope));
  const uint64_t first_offset = extends_file ? range.end - 1 : 0;
  CO_RETURN_IF_ERROR(
      co_await prepare_write(client, file, {range.file, first_offset, first_offset + 1}, scope));
  const MutationGuard guard(file);
  const WriteProgress progress{
      file.inode.generation,
      extends_file ? range.end : std::min(range.end, file.get_attributes().size),
      client.node.executor.get_wall_time_ns()};
  if (!is_bug_planted("size_not_published_before_erase")) {
    CO_RETURN_IF_ERROR(co_await send_extension(client, file, progress, scope));
  }
  range.end = progress.end;
  const Status status = co_await erase_chunks(client, file, range, progress, scope);
  record_last_step(client, file, progress);
  co_return status;
}

Task<Status> truncate_to_zero(Client& client, FileState& file, RequestScope scope) {
  const auto send_request = [&]() -> Task<Status> {
    if (has_shared_registration(client, file) && file.inode.chunk_limit == 0 &&
        !file.is_damaged() && !file.inode.attributes.has_dead_writer()) {
      record_unpublished_write(client, file.get_activity(),
                               {.generation = file.inode.generation,
                                .mtime_ns = client.node.executor.get_wall_time_ns()});
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await change_attributes(client, file, {.size = 0}, scope));
    co_return {};
  };
  if (is_bug_planted("truncates_not_coalesced")) co_return co_await send_request();
  co_return co_await client.coalescer.share_request(
      RequestCoalescer::make_key<SetAttributes>(file.get_id()), scope.deadline, send_request);
}

Task<Result<Attributes>> change_attributes(Client& client, FileState& file,
                                           const AttributeChange& change, RequestScope scope) {
  // A later flush would replace the new mtime with that of the earlier writes.
  if (change.mtime_ns) CO_RETURN_IF_ERROR(co_await publish_writes(client, file, scope));
  CO_ASSIGN_OR_RETURN(
      InodeState state,
      co_await client.shards.call(file.get_shard(), SetAttributes{file.get_id(), change}, scope));
  file.update_inode(std::move(state));
  co_return file.get_attributes();
}

}  // namespace mayfly
