#include "fs/namespace/sorted_listing.h"

#include <algorithm>
#include <cmath>

namespace mayfly {
namespace {

/// Bounds the replies that are in memory at once.
constexpr size_t kShardsPerRound = 8 * RequestBatch::kMaxSize;

/// Returns a count that one shard's part of `max_count` names, a Poisson variable, rarely reaches.
uint32_t compute_shard_limit(uint32_t max_count, size_t shard_count) {
  const double mean = max_count / static_cast<double>(std::max<size_t>(shard_count, 1));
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

Task<Result<DirectoryPage>> fetch_sorted_entries(Client& client, std::span<const ShardId> shards,
                                                 ListEntries request, RequestScope scope) {
  const uint32_t max_count = *request.max_count;
  request.max_count = compute_shard_limit(max_count, shards.size());
  const auto make_request = [&](size_t) { return request; };
  DirectoryPage page;
  while (!shards.empty()) {
    const auto round = shards.first(std::min(shards.size(), kShardsPerRound));
    shards = shards.subspan(round.size());
    CO_ASSIGN_OR_RETURN(auto pages, co_await client.shards.call_many(round, make_request, scope));
    merge_pages(page, std::move(pages), max_count);
  }
  page.entries.shrink_to_fit();
  co_return page;
}

Task<Result<DirectoryPage>> list_sorted_entries(Client& client, FileId directory,
                                                const std::string& after_name, uint32_t max_count,
                                                RequestScope scope) {
  if (max_count == 0) co_return Error{EINVAL};
  CO_ASSIGN_OR_RETURN(
      const GetDirectory::Reply inode,
      co_await client.shards.call(get_inode_shard(directory), GetDirectory{directory}, scope));
  const std::vector<ShardId> shards = inode.entry_shards.to_list(client.node.layout.shard_count);
  co_return co_await fetch_sorted_entries(client, shards, {directory, after_name, max_count},
                                          scope);
}

}  // namespace mayfly
