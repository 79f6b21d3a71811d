#include "replication/read_repair.h"

#include <algorithm>

namespace mayfly {
namespace {

/// Reads a range within one block.
Task<Result<BlockList>> read_block(const NodeContext& context, PrimaryShard& shard,
                                   FileRange range) {
  Result<BlockList> local = co_await shard.get_store().read_blocks(range);
  if (local && verify_blocks(*local)) co_return local;
  if (shard.is_deposed()) co_return Error{kNotServing};
  if (context.get_view().get_assignment(shard.get_id()).state != ShardState::kProtected ||
      context.membership.is_sole_survivor()) {
    co_return Error{EIO};
  }

  const bool was_idle = !shard.has_pending_mutations();
  const uint64_t sequence = shard.get_last_sequence();
  Result<DataUpdate> remote = co_await context.endpoint.call(
      shard.get_backup().node, ReadBackup{shard.get_backup_address(), range});
  if (!remote) co_return Error{remote.get_code() == EIO ? EIO : kNotServing};
  if (!verify_blocks(remote->blocks)) co_return Error{EIO};
  // The backup may have applied mutations that are not committed yet.
  CO_RETURN_IF_ERROR(co_await shard.wait_for_commit());
  if (was_idle && sequence == shard.get_last_sequence()) shard.repair_data(*remote);
  co_return std::move(remote->blocks);
}

}  // namespace

Task<Result<BlockList>> read_with_repair(const NodeContext& context, PrimaryShard& shard,
                                         FileRange range) {
  BlockList blocks;
  for (uint64_t begin = range.begin; begin < range.end;) {
    const uint64_t end = std::min(range.end, (begin / kBlockSize + 1) * kBlockSize);
    CO_ASSIGN_OR_RETURN(const BlockList part,
                        co_await read_block(context, shard, {range.file, begin, end}));
    blocks.insert(blocks.end(), part.begin(), part.end());
    begin = end;
  }
  co_await context.store.wait_for_memory();
  co_return blocks;
}

}  // namespace mayfly
