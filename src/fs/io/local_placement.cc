#include "fs/io/local_placement.h"

#include <algorithm>

namespace mayfly {
namespace {

/// A file's first write must have this part of a chunk, as a divisor, to be worth a further
/// request.
constexpr uint64_t kMinWriteDivisor = 16;

/// A node's primary copies may exceed its backup copies by this part of its capacity, as a divisor.
/// Its backup copies come from many nodes, so they stand for the mean of all.
constexpr uint64_t kSurplusDivisor = 48;

/// Several files grow at once, so one takes only this part of the remaining surplus at a time.
constexpr uint64_t kStepDivisor = 4;

uint64_t get_remaining_surplus(const Store& store) {
  const StoreUsage usage = store.get_usage();
  const uint64_t limit = usage.backup_data_bytes + usage.capacity.total_bytes / kSurplusDivisor;
  return limit - std::min(limit, usage.primary_data_bytes);
}

/// Returns the offset from which the placement can change for a sequential write of `range`.
std::optional<uint64_t> find_extension_offset(const Layout& layout, const FileState& file,
                                              FileRange range) {
  const uint64_t written_end = file.activity->written_end;
  // The parts of one large call may arrive in any order.
  if (range.begin > written_end + layout.chunk_size / 2) return std::nullopt;
  if (const std::optional<LocalRange>& current = file.inode.local_range) {
    return written_end <= current->end ? std::optional(current->end) : std::nullopt;
  }
  // Array formats write a small header first, which stays beside the inode.
  if (written_end <= kBlockSize && range.end >= layout.chunk_size / kMinWriteDivisor) {
    return written_end == 0 ? 0 : kBlockSize;
  }
  return std::max<uint64_t>(divide_rounding_up(written_end, layout.chunk_size), 1) *
         layout.chunk_size;
}

}  // namespace

std::optional<LocalRange> plan_local_range(const Client& client, const FileState& file,
                                           FileRange range) {
  const FileActivity& activity = *file.activity;
  if (!client.locality.places_locally || !activity.was_created_here ||
      activity.is_placement_unknown || file.inode.is_placement_final) {
    return std::nullopt;
  }
  const Layout& layout = client.node.layout;
  const std::optional<uint64_t> offset = find_extension_offset(layout, file, range);
  if (!offset || range.end <= *offset) return std::nullopt;
  const auto is_on_this_node = [&](const std::optional<LocalRange>& local_range) {
    const ShardId shard = ChunkMap{layout, file.get_id(), local_range}.find_piece(*offset).shard;
    return client.node.get_view().get_assignment(shard).primary.node == client.node.get_self();
  };
  const uint64_t surplus = get_remaining_surplus(client.node.store);
  if (surplus == 0 || (!file.inode.local_range && is_on_this_node(std::nullopt)))
    return std::nullopt;

  // Shard `s` starts on node `s % node_count`. Files take turns, which loads the backups evenly.
  const uint32_t node_count = client.node.get_view().get_node_count();
  const uint32_t round = client.local_range_count % kShardsPerNode;
  const ShardId first_shard{(client.node.get_self().value + round * node_count) %
                            layout.shard_count};
  LocalRange planned =
      file.inode.local_range.value_or(LocalRange{*offset, 0, first_shard, node_count});
  const uint64_t step = std::min(range.begin, surplus / kStepDivisor) / layout.chunk_size;
  planned.end = (divide_rounding_up(range.end, layout.chunk_size) + step) * layout.chunk_size;

  // A node that was evicted has lost its shards.
  return is_on_this_node(planned) ? std::optional(planned) : std::nullopt;
}

}  // namespace mayfly
