#include "fs/reads.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "fs/block_cache.h"
#include "fs/chunk_reads.h"

namespace mayfly {

Task<Result<ReadResult>> read_data(Client& client, FileState& file, uint64_t offset,
                                   uint64_t length, SizeSource size_source, RequestScope scope) {
  if (!client.cache.has_hold(file, Hold::kHeld)) {
    CO_RETURN_IF_ERROR(co_await hold_file(client, file, scope, size_source));
  } else if (offset + length > file.get_attributes().size &&
             !client.cache.has_hold(file, Hold::kDelegated)) {
    // Under a hold the size can only grow, so only a read at the end needs the current one.
    CO_RETURN_IF_ERROR(co_await fetch_inode(client, file, size_source, scope));
  }
  // Must not suspend after the fetch: the next reply may lack a size that a sole survivor measured.
  const uint64_t end = std::min(offset + length, file.get_attributes().size);
  if (offset >= end) co_return ReadResult{};
  if (BlockCache::is_cacheable(client, file)) {
    CO_ASSIGN_OR_RETURN(BlockList blocks,
                        co_await client.blocks.read_range(client, file, offset, end, scope));
    co_return ReadResult{end - offset, std::move(blocks)};
  }
  const bool was_held = file.hold != Hold::kNone;
  const uint64_t hold_serial = file.hold_serial;
  CO_ASSIGN_OR_RETURN(
      BlockList blocks,
      co_await read_chunks(client, file, {file.get_id(), offset, end}, std::nullopt, scope));

  // Missing data is a hole only if the file cannot have been truncated or freed meanwhile.
  const bool is_unchanged =
      (was_held && hold_serial == file.hold_serial && client.cache.has_hold(file, Hold::kHeld)) ||
      client.node.membership.is_sole_survivor() || is_bug_planted("trimmed_data_reads_as_hole");
  if (!is_unchanged && count_visible_bytes(blocks) < end - offset) co_return Error{kConflict};
  co_return ReadResult{end - offset, std::move(blocks)};
}

}  // namespace mayfly
