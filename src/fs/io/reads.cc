#include "fs/io/reads.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "fs/cache/block_cache.h"
#include "fs/io/chunk_reads.h"
#include "fs/io/damage.h"
#include "fs/io/following.h"
#include "fs/prefetch/prefetcher.h"

namespace mayfly {
namespace {

/// Identifies the present sole survival, if there is one, by the expiry of the last lease.
std::optional<TimePoint> find_sole_survival(const Client& client) {
  const Membership& membership = client.node.membership;
  if (!membership.is_sole_survivor()) return std::nullopt;
  return membership.get_lease_expiry();
}

/// Returns whether the sole survival `survival` lasts, and `file` still has `generation`. A peer
/// that returns can complete a truncate before the survival ends. The survivor's copy of the inode
/// has the new generation before any of its copies loses data.
Task<Result<bool>> is_unchanged_on_survivor(Client& client, FileState& file, uint64_t generation,
                                            std::optional<TimePoint> survival, RequestScope scope) {
  if (!survival) co_return false;
  if (is_bug_planted("survivor_misses_truncate")) co_return survival == find_sole_survival(client);
  CO_RETURN_IF_ERROR(co_await fetch_inode(client, file, SizeSource::kInode, scope));
  co_return file.inode.generation == generation&& survival == find_sole_survival(client);
}

/// `survival` is from before the request for the size.
Task<Result<BlockList>> read_uncached(Client& client, FileState& file, FileRange range,
                                      std::optional<TimePoint> survival, RequestScope scope) {
  const bool was_held = file.hold != Hold::kNone;
  const uint64_t hold_serial = file.hold_serial;
  const uint64_t generation = file.inode.generation;
  bool may_be_unfilled = may_have_unfilled_range(client, file, range.end);
  while (true) {
    CO_ASSIGN_OR_RETURN(BlockList blocks,
                        co_await read_chunks(client, file, range, std::nullopt, scope));
    if (count_visible_bytes(blocks) == range.end - range.begin) co_return blocks;
    // Missing data is a hole only if the file cannot have been truncated or freed meanwhile.
    const bool is_still_held =
        (was_held && hold_serial == file.hold_serial && client.cache.has_hold(file, Hold::kHeld)) ||
        is_bug_planted("trimmed_data_reads_as_hole");
    if (!is_still_held) {
      CO_ASSIGN_OR_RETURN(const bool is_unchanged, co_await is_unchanged_on_survivor(
                                                       client, file, generation, survival, scope));
      if (!is_unchanged) co_return Error{kConflict};
    }
    if (!std::exchange(may_be_unfilled, false)) co_return blocks;
    blocks.clear();
    CO_RETURN_IF_ERROR(co_await wait_for_writes(client, file, scope));
  }
}

}  // namespace

Task<Result<ReadResult>> read_data(Client& client, FileState& file, uint64_t offset,
                                   uint64_t length, RequestScope scope, bool stays_in_chunk) {
  const CallingProcess process = co_await CurrentProcess();
  // A process in another PID namespace has no id.
  const bool is_application = process.get_session_id != nullptr;
  if (is_application && client.prefetcher->is_range_pending(file, offset))
    co_await client.prefetcher->wait_for_range(file, offset);
  const std::optional<TimePoint> survival = find_sole_survival(client);
  if (!client.cache.has_hold(file, Hold::kHeld)) {
    CO_RETURN_IF_ERROR(co_await hold_file(client, file, scope, SizeSource::kProgress));
  } else if (offset + length > file.get_attributes().size &&
             !client.cache.has_hold(file, Hold::kDelegated)) {
    // Under a hold the size can only grow, so only a read at the end needs the current one.
    CO_RETURN_IF_ERROR(co_await fetch_inode(client, file, SizeSource::kProgress, scope));
  }
  CO_RETURN_IF_ERROR(check_damage(file));
  if (is_application) client.prefetcher->record_read(process.id, file, {offset, offset + length});
  if (is_application && offset == 0) client.first_reads.record_read(file.inode.attributes.size);
  // Must not suspend after the fetch: the next reply may lack a size that a sole survivor measured.
  const uint64_t end = std::min(offset + length, file.get_attributes().size);
  if (offset >= end) co_return ReadResult{};
  const uint64_t chunk_size = client.node.layout.chunk_size;
  const uint64_t read_limit =
      stays_in_chunk ? divide_rounding_up(end, chunk_size) * chunk_size : UINT64_MAX;
  Task<Result<BlockList>> read =
      BlockCache::is_cacheable(client, file)
          ? client.blocks.read_range(client, file, offset, end, scope, read_limit)
          : read_uncached(client, file, {file.get_id(), offset, end}, survival, scope);
  CO_ASSIGN_OR_RETURN(BlockList blocks, co_await read);
  co_return ReadResult{end - offset, std::move(blocks)};
}

}  // namespace mayfly
