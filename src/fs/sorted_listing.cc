#include "fs/sorted_listing.h"

#include <algorithm>
#include <cmath>

namespace mayfly {
namespace {

/// Bounds the replies that are in memory at once.
constexpr size_t kShardsPerRound = 8 * RequestBatch::kMaxSize;

/// Returns a count that one shard's part of `max_count` names, a Poisson variable, rarely reaches.
uint32_t compute_shard_limit(uint32_t max_count, size_t shard_count) {
  const double mean = max_count / static_cast<double>(shard_count);
  return std::min(static_cast<uint32_t>(mean + 4 * std::sqrt(mean)) + 3, max_count + 1);
}

void merge_pages(DirectoryPage& page, std::vector<DirectoryPage> shard_pages, uint32_t max_count) {
  for (DirectoryPage& shard_page : shard_pages) {
    const std::optional<std::string>& end = shard_page.resume_after;
    if (end && (!page.resume_after || *end < *page.resume_after)) page.resume_after = end;
    std::ranges::move(shard_page.entries, std::back_inserter(page.entries));
  }
  std::erase_if(page.entries, [&](const DirectoryEntry& entry) {
    return page.resume_after && entry.name > *page.resume_after;
  });
  std::ranges::sort(page.entries, {}, &DirectoryEntry::name);
  if (page.entries.size() <= max_count) return;
  page.entries.resize(max_count);
  page.resume_after = page.entries.back().name;
}

}  // namespace

Task<Result<DirectoryPage>> list_sorted_entries(Client& client, FileId directory,
                                                const std::string& after_name, uint32_t max_count,
                                                RequestScope scope) {
  if (max_count == 0) co_return Error{EINVAL};
  CO_ASSIGN_OR_RETURN(
      const GetDirectory::Reply inode,
      co_await client.shards.call(get_inode_shard(directory), GetDirectory{directory}, scope));
  const std::vector<ShardId> shards = inode.entry_shards.to_list(client.node.layout.shard_count);
  const auto make_request = [&](size_t) {
    return ListEntries{.directory = directory,
                       .after_name = after_name,
                       .max_count = compute_shard_limit(max_count, shards.size())};
  };
  DirectoryPage page;
  for (std::span<const ShardId> remaining = shards; !remaining.empty();) {
    const auto round = remaining.first(std::min(remaining.size(), kShardsPerRound));
    remaining = remaining.subspan(round.size());
    CO_ASSIGN_OR_RETURN(auto pages, co_await client.shards.call_many(round, make_request, scope));
    merge_pages(page, std::move(pages), max_count);
  }
  page.entries.shrink_to_fit();
  co_return page;
}

}  // namespace mayfly
