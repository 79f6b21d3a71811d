#include "fs/io/data_search.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "cluster/placement/chunk_map.h"
#include "metadata/files/data_search.h"

namespace mayfly {
namespace {

/// Reading the holes of fewer chunks costs about as much as searching them.
constexpr uint64_t kMinChunkCount = 16;
/// The replies of one search hold this many indexes, unless that leaves a shard too few.
constexpr size_t kIndexCountPerSearch = 16384;
constexpr size_t kMinIndexCountPerShard = 8;

/// Ends the map where the first of the full `replies` ends, since that shard may have more.
DataMap merge_replies(const std::vector<FindDataChunks::Reply>& replies,
                      const FindDataChunks& request, uint64_t chunk_size) {
  DataMap map{.end = request.range.end};
  std::vector<uint64_t> indexes;
  for (const FindDataChunks::Reply& reply : replies) {
    if (reply.size() == request.max_count && !is_bug_planted("search_ignores_full_reply")) {
      map.end = std::min(map.end, (reply.back() + 1) * chunk_size);
    }
    indexes.insert(indexes.end(), reply.begin(), reply.end());
  }
  std::ranges::sort(indexes);
  for (const uint64_t index : indexes) {
    const uint64_t begin = std::max(index * chunk_size, request.range.begin);
    if (begin >= map.end) break;
    if (map.ranges.empty() || map.ranges.back().end < begin) map.ranges.push_back({begin});
    map.ranges.back().end = std::min((index + 1) * chunk_size, map.end);
  }
  return map;
}

}  // namespace

Task<Result<DataMap>> search_data(Client& client, FileState& file, ByteRange range,
                                  RequestScope scope) {
  if (range.begin >= range.end || range.end > kMaxFileSize) co_return Error{EINVAL};
  const Layout& layout = client.node.layout;
  const DataMap whole_range{{range}, range.end};
  if (range.get_length() < kMinChunkCount * layout.chunk_size) co_return whole_range;
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await get_current_attributes(client, file, scope));
  // The shards do not know of the data that has yet to arrive.
  if (attributes.is_importing && !is_bug_planted("search_ignores_import")) co_return whole_range;

  ChunkMap map{layout, file.get_id(), file.inode.local_range};
  if (is_bug_planted("search_ignores_local_range")) map.local_range.reset();
  const std::vector<ShardId> shards =
      map.list_shards(range.begin, divide_rounding_up(range.end, layout.chunk_size));
  const auto max_count = static_cast<uint32_t>(std::clamp<size_t>(
      kIndexCountPerSearch / shards.size(), kMinIndexCountPerShard, FindDataChunks::kMaxCount));
  const FindDataChunks request{{file.get_id(), range.begin, range.end}, max_count};
  CO_ASSIGN_OR_RETURN(const auto replies, co_await client.shards.call_many(
                                              shards, [&](size_t) { return request; }, scope));
  co_return merge_replies(replies, request, layout.chunk_size);
}

}  // namespace mayfly
