#include "replication/recovery/read_repair.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// A peer's EIO is final. After any other failure of a call, the read must be repeated.
Error translate_call_error(int code) { return {code == EIO ? EIO : kNotServing}; }

Task<Result<BlockList>> read_backup(const NodeContext& context, PrimaryShard& shard,
                                    FileRange range) {
  Result<DataUpdate> reply = co_await context.endpoint.call(
      shard.get_backup().node, ReadBackup{shard.get_backup_address(), range});
  if (!reply) co_return translate_call_error(reply.get_code());
  co_return std::move(reply->blocks);
}

/// Applies the overlays of the later fallback copies to the data of the first, as a merge does.
Task<Result<BlockList>> read_fallback_copies(const NodeContext& context, ShardId shard,
                                             FileRange range) {
  const Epoch epoch = context.get_epoch();
  std::vector<CopyId> copies = context.get_view().get_fallback_copies(shard);
  const auto is_on_member = [&](CopyId copy) { return context.get_view().is_member(copy.node); };
  if (copies.empty() || !std::ranges::all_of(copies, is_on_member)) co_return Error{EIO};
  if (is_bug_planted("fallback_read_skips_overlays")) copies.resize(1);
  BlockList blocks;
  for (const CopyId copy : copies) {
    auto reply = co_await context.endpoint.call(copy.node,
                                                ReadFallback{{shard, copy.created, epoch}, range});
    if (!reply) co_return translate_call_error(reply.get_code());
    for (DataUpdate& update : *reply) {
      BlockList suffix = slice_blocks(blocks, update.range.end, range.end);
      blocks = slice_blocks(blocks, range.begin, update.range.begin);
      append_blocks(blocks, std::move(update.blocks));
      append_blocks(blocks, std::move(suffix));
    }
  }
  co_return blocks;
}

/// Reads a range within one block.
Task<Result<BlockList>> read_block(const NodeContext& context, PrimaryShard& shard,
                                   FileRange range) {
  Result<BlockList> local = co_await shard.get_store().read_blocks(range);
  if (local && verify_blocks(*local)) co_return local;
  if (local) context.store.report_corruption();
  if (shard.is_deposed()) co_return Error{kNotServing};
  // A stalled disk may still deliver the block.
  const Error local_error{local.get_code() == kNotServing ? kNotServing : EIO};
  if (context.membership.is_sole_survivor()) co_return local_error;

  const bool was_idle = !shard.has_pending_mutations();
  const uint64_t sequence = shard.get_last_sequence();
  const ShardState state = context.get_view().get_assignment(shard.get_id()).state;
  Result<BlockList> blocks = co_await (state == ShardState::kProtected
                                           ? read_backup(context, shard, range)
                                           : read_fallback_copies(context, shard.get_id(), range));
  if (!blocks && blocks.get_code() != EIO) co_return blocks;
  if (!blocks || !verify_blocks(*blocks)) co_return local_error;
  // The backup may have applied mutations that are not committed yet.
  CO_RETURN_IF_ERROR(co_await shard.wait_for_commit());
  if (was_idle && sequence == shard.get_last_sequence()) shard.repair_data({range, *blocks});
  co_return blocks;
}

}  // namespace

Task<Result<BlockList>> read_with_repair(const NodeContext& context, PrimaryShard& shard,
                                         FileRange range, bool keeps_corrupt_blocks) {
  BlockList blocks;
  for (uint64_t begin = range.begin; begin < range.end;) {
    const uint64_t end = std::min(range.end, (begin / kBlockSize + 1) * kBlockSize);
    Result<BlockList> part = co_await read_block(context, shard, {range.file, begin, end});
    if (part.get_code() == EIO && keeps_corrupt_blocks) {
      part = co_await shard.get_store().read_blocks({range.file, begin, end});
    }
    CO_RETURN_IF_ERROR(part);
    append_blocks(blocks, *std::move(part));
    begin = end;
  }
  co_await context.store.wait_for_memory();
  co_return blocks;
}

}  // namespace mayfly
