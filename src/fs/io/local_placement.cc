#include "fs/io/local_placement.h"

#include <algorithm>
#include <array>
#include <bitset>

#include "base/planted_bug.h"
#include "fs/io/transfer_monitor.h"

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

/// The divisors of `kShardsPerNode` with which a long file still has four shards.
constexpr std::array<uint32_t, 5> kRoundSteps = {1, 2, 4, 8, 16};

/// The space of another node is unknown here, so a range on it is short.
constexpr uint64_t kMaxRemoteChunkCount = 4;
constexpr int kRemoteDrawCount = 4;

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

/// Shard `s` starts on node `s % node_count`, in *round* `s / node_count`.
ShardId get_node_shard(const Client& client, NodeId node, uint32_t round) {
  const uint32_t node_count = client.node.get_view().get_node_count();
  return {(node.value + round % kShardsPerNode * node_count) % client.node.layout.shard_count};
}

/// Chunk `i` of a local range is in round `first_round + i * step`.
struct RoundWalk {
  uint32_t first_round = 0;
  uint32_t step = 1;
};

/// A store that is filling up needs the space of all nodes.
bool must_avoid_nodes(const Client& client) {
  if (client.transfers->are_all_peers_normal() || is_bug_planted("slow_backup_gets_new_data"))
    return false;
  const StoreUsage& usage = client.space.get_estimate().usage;
  return 2 * usage.used.total_bytes <= usage.capacity.total_bytes;
}

bool is_normal(const Client& client, NodeId node) {
  return client.transfers->get_peer_state(node) == PeerState::kNormal;
}

/// Returns the rounds of `node` whose backup should get no new data.
std::bitset<kShardsPerNode> find_slow_rounds(const Client& client, NodeId node) {
  std::bitset<kShardsPerNode> slow_rounds;
  if (!must_avoid_nodes(client)) return slow_rounds;
  for (uint32_t round = 0; round < kShardsPerNode; ++round) {
    const ShardId shard = get_node_shard(client, node, round);
    slow_rounds[round] =
        !is_normal(client, client.node.get_view().get_assignment(shard).backup.node);
  }
  return slow_rounds;
}

/// Files take turns, which loads the backups evenly. If some are slow, `first_chunk` goes to
/// another one, and the step is the shortest with which the smallest part of a long file goes to
/// them.
RoundWalk select_round_walk(const Client& client, NodeId node, uint32_t first_chunk) {
  const std::bitset<kShardsPerNode> slow_rounds = find_slow_rounds(client, node);
  if (slow_rounds.none() || slow_rounds.all()) return {client.local_range_count % kShardsPerNode};
  uint32_t round = 0;
  for (size_t turn = client.local_range_count % (kShardsPerNode - slow_rounds.count());
       slow_rounds[round] || turn-- > 0;) {
    ++round;
  }
  const auto get_slow_share = [&](uint32_t step) {
    uint32_t share = 0;
    for (uint32_t index = round % step; index < kShardsPerNode; index += step)
      share += slow_rounds[index] ? step : 0;
    return share;
  };
  const uint32_t step = std::ranges::min(kRoundSteps, {}, get_slow_share);
  return {(round - first_chunk * step) % kShardsPerNode, step};
}

LocalRange make_local_range(const Client& client, NodeId node, uint64_t begin, uint64_t end) {
  const RoundWalk walk = select_round_walk(client, node, begin / client.node.layout.chunk_size);
  return {begin, end, get_node_shard(client, node, walk.first_round),
          walk.step * client.node.get_view().get_node_count()};
}

/// A slow node gets few backups, and so has no surplus. Hashing would then put its data on the
/// other slow nodes too. Returns a range on a random node that is not slow, for the start of a
/// file.
std::optional<LocalRange> select_remote_range(const Client& client, WritePattern pattern) {
  const View& view = client.node.get_view();
  const uint64_t chunk_size = client.node.layout.chunk_size;
  const uint64_t end =
      std::min(divide_rounding_up(pattern.size, chunk_size), kMaxRemoteChunkCount) * chunk_size;
  for (int count = 0; count < kRemoteDrawCount && pattern.bulk_offset < end; ++count) {
    const NodeId node{
        static_cast<uint32_t>(client.node.executor.get_random() % view.get_node_count())};
    if (view.is_storage_member(node) && is_normal(client, node))
      return make_local_range(client, node, pattern.bulk_offset, end);
  }
  return std::nullopt;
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

  LocalRange planned = file.inode.local_range
                           ? *file.inode.local_range
                           : make_local_range(client, client.node.get_self(), *offset, 0);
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
  if (surplus == 0 && !is_normal(client, client.node.get_self()) && must_avoid_nodes(client) &&
      !is_bug_planted("slow_node_hashes_its_data")) {
    ++client.local_range_count;
    return select_remote_range(client, pattern);
  }
  const uint64_t chunk_count =
      divide_rounding_up(std::min(pattern.size, surplus / kStepDivisor), layout.chunk_size);
  const LocalRange range =
      make_local_range(client, client.node.get_self(),
                       is_primary_here(client, shard) ? layout.chunk_size : pattern.bulk_offset,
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
