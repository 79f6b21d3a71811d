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

uint64_t get_remaining_surplus(LocalSpace& space) {
  const StoreUsage& usage = space.get_estimate().usage;
  const uint64_t limit = usage.backup_data_bytes + usage.capacity.total_bytes / kSurplusDivisor;
  return limit - std::min(limit, usage.primary_data_bytes);
}

/// A prediction needs this many files with the same `WritePattern::bulk_offset`.
constexpr uint32_t kMinPatternFileCount = 2;

/// Returns where the local range begins if `range` is the first large write, after at most a
/// header. Array formats write a small header first, which stays beside the inode.
std::optional<uint64_t> find_bulk_offset(const Layout& layout, uint64_t written_end,
                                         FileRange range) {
  if (written_end > kBlockSize || range.end < layout.chunk_size / kMinWriteDivisor)
    return std::nullopt;
  return written_end == 0 ? 0 : kBlockSize;
}

/// The parts of one large call may arrive in any order.
bool is_sequential(const Layout& layout, uint64_t written_end, FileRange range) {
  return range.begin <= written_end + layout.chunk_size / 2;
}

bool is_primary_here(const Client& client, ShardId shard) {
  return client.node.get_view().get_assignment(shard).primary.node == client.node.get_self();
}

/// Shard `s` starts on node `s % node_count`. Files take turns, which loads the backups evenly.
LocalRange make_local_range(const Client& client, uint64_t begin, uint64_t end) {
  const uint32_t node_count = client.node.get_view().get_node_count();
  const uint32_t round = client.local_range_count % kShardsPerNode;
  const ShardId first_shard{(client.node.get_self().value + round * node_count) %
                            client.node.layout.shard_count};
  return {begin, end, first_shard, node_count};
}

/// Returns the offset from which the placement can change for a sequential write of `range`.
std::optional<uint64_t> find_extension_offset(const Layout& layout, const FileState& file,
                                              FileRange range) {
  const uint64_t written_end = file.activity->written_end;
  if (!is_sequential(layout, written_end, range)) return std::nullopt;
  if (const std::optional<LocalRange>& current = file.inode.local_range) {
    return written_end <= current->end ? std::optional(current->end) : std::nullopt;
  }
  if (const auto offset = find_bulk_offset(layout, written_end, range)) return offset;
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
    return is_primary_here(client, shard);
  };
  const uint64_t surplus = get_remaining_surplus(client.space);
  if (surplus == 0 || (!file.inode.local_range && is_on_this_node(std::nullopt)))
    return std::nullopt;

  LocalRange planned = file.inode.local_range.value_or(make_local_range(client, *offset, 0));
  const uint64_t step = std::min(range.begin, surplus / kStepDivisor) / layout.chunk_size;
  planned.end = (divide_rounding_up(range.end, layout.chunk_size) + step) * layout.chunk_size;

  // A node that was evicted has lost its shards.
  return is_on_this_node(planned) ? std::optional(planned) : std::nullopt;
}

void record_write_range(const Layout& layout, FileActivity& activity, FileRange range) {
  if (!activity.bulk_offset && is_sequential(layout, activity.written_end, range)) {
    activity.bulk_offset = find_bulk_offset(layout, activity.written_end, range);
    if (!activity.bulk_offset && range.end > layout.chunk_size)
      activity.bulk_offset = layout.chunk_size;
  }
  activity.written_end = std::max(activity.written_end, range.end);
}

std::optional<LocalRange> predict_local_range(Client& client, FileId directory, ShardId shard) {
  const WritePattern pattern =
      client.cache.get_file(directory)->get_activity().directory.write_pattern;
  if (pattern.file_count < kMinPatternFileCount || !client.locality.places_locally)
    return std::nullopt;
  const Layout& layout = client.node.layout;
  const uint64_t surplus = get_remaining_surplus(client.space);
  const uint64_t chunk_count =
      divide_rounding_up(std::min(pattern.size, surplus / kStepDivisor), layout.chunk_size);
  const LocalRange range = make_local_range(
      client, is_primary_here(client, shard) ? layout.chunk_size : pattern.bulk_offset,
      chunk_count * layout.chunk_size);
  // A node that was evicted has lost its shards.
  if (!range.is_valid() ||
      !is_primary_here(client, ChunkMap{layout, {}, range}.find_piece(range.begin).shard))
    return std::nullopt;
  ++client.local_range_count;
  return range;
}

void record_write_pattern(Client& client, const FileState& file) {
  const FileActivity& activity = *file.activity;
  if (activity.creation_directory == FileId()) return;
  const FileRef directory = client.cache.get_file(activity.creation_directory);
  if (!directory->activity) return;  // The node has created no file there for a while.
  WritePattern& pattern = directory->activity->directory.write_pattern;
  if (!activity.bulk_offset) {
    pattern = {};
    return;
  }
  const uint32_t earlier_count =
      pattern.bulk_offset == activity.bulk_offset ? pattern.file_count : 0;
  pattern = {*activity.bulk_offset, file.get_attributes().size,
             std::min(earlier_count + 1, kMinPatternFileCount)};
}

}  // namespace mayfly
