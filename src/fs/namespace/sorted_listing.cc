#include "fs/namespace/sorted_listing.h"

#include <algorithm>
#include <cmath>

#include "base/task_group.h"

namespace mayfly {
namespace {

/// Bounds the replies that are in memory at once.
constexpr size_t kShardsPerRound = 8 * RequestBatch::kMaxSize;
constexpr size_t kCallConcurrency = 16;

/// Returns a count that one shard's part of `max_count` names, a Poisson variable, rarely reaches.
uint32_t compute_shard_limit(uint32_t max_count, size_t shard_count) {
  const double mean = max_count / static_cast<double>(std::max<size_t>(shard_count, 1));
  return std::min(static_cast<uint32_t>(mean + 4 * std::sqrt(mean)) + 3, max_count + 1);
}

/// Returns one request for each node that serves some of `shards`, and adds the rest to `unserved`.
std::vector<std::pair<NodeId, ListShards>> group_by_primary(const View& view,
                                                            std::span<const ShardId> shards,
                                                            const ListShards& empty_listing,
                                                            std::vector<ShardId>& unserved) {
  std::vector<std::pair<NodeId, ListShards>> listings;
  absl::flat_hash_map<NodeId, size_t> open_listings;
  for (const ShardId shard : shards) {
    const ShardAssignment& assignment = view.get_assignment(shard);
    if (!assignment.is_served()) {
      unserved.push_back(shard);
      continue;
    }
    const auto [open, is_new] = open_listings.try_emplace(assignment.primary.node, listings.size());
    if (is_new) listings.emplace_back(assignment.primary.node, empty_listing);
    std::vector<ShardId>& listed_shards = listings[open->second].second.shards;
    listed_shards.push_back(shard);
    if (listed_shards.size() == RequestBatch::kMaxSize) open_listings.erase(open);
  }
  return listings;
}

/// Appends the entries of the idle ones of `shards` to `page`, and returns the other shards.
/// `prefetch` applies to `total_shard_count` shards.
Task<std::vector<ShardId>> list_idle_shards(Client& client, std::span<const ShardId> shards,
                                            const ListEntries& request, ListingPrefetch prefetch,
                                            size_t total_shard_count, RequestScope scope,
                                            DirectoryPage& page) {
  const NodeContext& node = client.node;
  if (node.membership.is_sole_survivor()) co_return {shards.begin(), shards.end()};
  std::vector<ShardId> omitted;
  const auto listings =
      group_by_primary(node.get_view(), shards, {node.get_epoch(), {}, request}, omitted);
  const auto call_node = [&](size_t index) -> Task<Status> {
    const auto& [primary, listing] = listings[index];
    ListingPrefetch part = prefetch;
    if (part.max_entry_count > 0) {
      part.max_entry_count =
          compute_shard_limit(prefetch.max_entry_count, total_shard_count / listing.shards.size());
    }
    Result<ListShards::Reply> reply =
        co_await list_with_grants(client, primary, listing, part, scope);
    std::ranges::copy(reply ? reply->omitted_shards : listing.shards, std::back_inserter(omitted));
    if (reply) append_page(page, std::move(reply->page));
    co_return {};
  };
  std::ignore = co_await run_concurrently(listings.size(), kCallConcurrency, call_node);
  co_return omitted;
}

/// Keeps the first `max_count` names of those that every shard's reply covers.
void sort_page(DirectoryPage& page, uint32_t max_count) {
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
                                                 ListEntries request, RequestScope scope,
                                                 ListingPrefetch prefetch) {
  const size_t shard_count = shards.size();
  const uint32_t max_count = *request.max_count;
  request.max_count = compute_shard_limit(max_count, shards.size());
  const auto make_request = [&](size_t) { return request; };
  DirectoryPage page;
  while (!shards.empty()) {
    const auto round = shards.first(std::min(shards.size(), kShardsPerRound));
    shards = shards.subspan(round.size());
    const std::vector<ShardId> omitted =
        co_await list_idle_shards(client, round, request, prefetch, shard_count, scope, page);
    CO_ASSIGN_OR_RETURN(auto parts, co_await client.shards.call_many(omitted, make_request, scope));
    for (DirectoryPage& part : parts) append_page(page, std::move(part));
    sort_page(page, max_count);
  }
  page.entries.shrink_to_fit();
  co_return page;
}

Task<Result<DirectoryPage>> list_sorted_entries(Client& client, FileId directory,
                                                const std::string& after_name, uint32_t max_count,
                                                RequestScope scope, ListingPrefetch prefetch) {
  if (max_count == 0) co_return Error{EINVAL};
  CO_ASSIGN_OR_RETURN(const EntryShards entry_shards,
                      co_await get_entry_shards(client, directory, scope));
  const std::vector<ShardId> shards = entry_shards.to_list(client.node.layout.shard_count);
  co_return co_await fetch_sorted_entries(client, shards, {directory, after_name, max_count}, scope,
                                          prefetch);
}

Task<Result<EntryShards>> get_entry_shards(Client& client, FileId directory, RequestScope scope) {
  // An `rmdir` drains the holders.
  if (const FileRef known = client.cache.get_file(directory);
      known->inode.is_spread && client.cache.has_hold(*known, Hold::kHeld)) {
    co_return EntryShards{.is_all = true};
  }
  CO_ASSIGN_OR_RETURN(
      GetDirectory::Reply reply,
      co_await client.shards.call(get_inode_shard(directory), GetDirectory{directory}, scope));
  co_return std::move(reply.entry_shards);
}

}  // namespace mayfly
