#include "fs/listing.h"

#include <algorithm>
#include <map>

namespace mayfly {
namespace {

using PagePointer = ListingCache::PagePointer;
using Round = std::vector<ShardPosition>;

constexpr size_t kShardsPerRound = 4 * RequestBatch::kMaxSize;
/// Each open directory copies this many entries of the page that it shares.
constexpr size_t kMaxEntriesPerCall = 256;

Task<Result<ListingPage>> fetch_entry_shards(Client& client, FileId directory, RequestScope scope) {
  CO_ASSIGN_OR_RETURN(
      const GetDirectory::Reply reply,
      co_await client.shards.call(get_inode_shard(directory), GetDirectory{directory}, scope));
  ListingPage page{.is_spread = reply.entry_shards.is_all};
  // Shards with the same first primary are likely to share a message.
  const uint32_t node_count = client.node.get_view().get_node_count();
  std::multimap<uint32_t, ShardId> shards_by_node;
  for (const ShardId shard : reply.entry_shards.shards) {
    shards_by_node.emplace(shard.value % node_count, shard);
  }
  for (const auto& [node, shard] : shards_by_node) page.unfinished.push_back({shard});
  co_return page;
}

Task<Result<ListingPage>> fetch_entries(Client& client, FileId directory, const Round& round,
                                        RequestScope scope) {
  std::vector<ShardId> shards(round.size());
  std::ranges::transform(round, shards.begin(), &ShardPosition::shard);
  const auto make_request = [&](size_t index) {
    return ListEntries{directory, round[index].last_name};
  };
  CO_ASSIGN_OR_RETURN(auto replies, co_await client.shards.call_many(shards, make_request, scope));
  ListingPage page;
  for (size_t index = 0; index < shards.size(); ++index) {
    auto& [entries, resume_after] = replies[index];
    std::ranges::move(entries, std::back_inserter(page.entries));
    if (resume_after) page.unfinished.push_back({shards[index], *std::move(resume_after)});
  }
  page.entries.shrink_to_fit();
  co_return page;
}

/// Returns the page of `round`, or the first page if `round` is empty.
Task<Result<PagePointer>> get_page(Client& client, const DirectoryCursor& cursor,
                                   const Round& round, RequestScope scope) {
  const FileId directory = cursor.directory;
  const std::string key = encode(directory, round).bytes;
  PagePointer page;
  const auto has_page = [&] {
    if (!page) page = client.listings.find_page(key, cursor.serial);
    return page != nullptr;
  };
  const auto fetch_page = [&]() -> Task<Status> {
    if (has_page()) co_return {};
    const uint64_t serial = client.listings.allocate_serial();
    auto fetch = round.empty() ? fetch_entry_shards(client, directory, scope)
                               : fetch_entries(client, directory, round, scope);
    CO_ASSIGN_OR_RETURN(ListingPage fetched, co_await fetch);
    page = std::make_shared<const ListingPage>(std::move(fetched));
    client.listings.insert_page(key, serial, page);
    co_return {};
  };
  while (!has_page()) {
    CO_RETURN_IF_ERROR(co_await client.coalescer.share_request(
        RequestCoalescer::make_key<ListEntries>(directory, key), scope.deadline, fetch_page));
  }
  co_return page;
}

/// Adds the shards of the next groups to `cursor.remaining`. A cursor with all shards of 1,000
/// nodes would take megabytes.
void add_next_shards(const View& view, DirectoryCursor& cursor) {
  const uint32_t node_count = view.get_node_count();
  const size_t target_size = cursor.remaining.size() + kShardsPerRound;
  uint32_t& group = *cursor.next_group;
  const uint64_t shard_count = view.get_shard_count();
  for (; group < node_count && cursor.remaining.size() < target_size; ++group) {
    // The first primary of a shard is its index modulo the node count.
    const bool is_range = cursor.interleaves_nodes;
    const uint64_t begin = is_range ? group * shard_count / node_count : group;
    const uint64_t end = is_range ? (group + 1) * shard_count / node_count : shard_count;
    for (uint64_t index = begin; index < end; index += is_range ? 1 : node_count) {
      cursor.remaining.push_back({ShardId{static_cast<uint32_t>(index)}});
    }
  }
  if (group == node_count) cursor.next_group.reset();
}

/// Moves the shards for the next round to the end of `cursor.remaining`, and returns them.
Round select_round(const View& view, DirectoryCursor& cursor) {
  const auto is_unavailable = [&](const ShardPosition& position) {
    return !view.get_assignment(position.shard).is_served();
  };
  while (cursor.next_group && std::ranges::all_of(cursor.remaining, is_unavailable)) {
    add_next_shards(view, cursor);
  }
  const size_t served_count = std::ranges::partition(cursor.remaining, is_unavailable).size();
  const auto round =
      std::span(cursor.remaining).last(std::clamp<size_t>(served_count, 1, kShardsPerRound));
  return {round.begin(), round.end()};
}

Task<Status> run_round(Client& client, DirectoryCursor& cursor, RequestScope scope) {
  Round round;
  if (cursor.has_started) {
    round = select_round(client.node.get_view(), cursor);
  } else {
    cursor.serial = client.listings.allocate_serial();
  }
  // A shard that fails during the round must not hide the entries of the others, so time remains
  // for selecting the round again.
  const bool is_divisible = round.size() > 1;
  if (is_divisible) {
    scope.deadline = client.shards.make_deadline(scope.deadline.get_remaining_time() / 2);
  }
  Result<PagePointer> page = co_await get_page(client, cursor, round, scope);
  if (is_divisible && (page.get_code() == ETIMEDOUT || page.get_code() == ENODATA)) {
    co_return Error{kConflict, page.get_error().message};
  }
  CO_ASSIGN_OR_RETURN(cursor.page, std::move(page));
  cursor.returned_count = 0;
  cursor.has_started = true;
  cursor.remaining.resize(cursor.remaining.size() - round.size());
  std::ranges::copy(cursor.page->unfinished, std::back_inserter(cursor.remaining));
  if (cursor.page->is_spread) cursor.next_group = 0;
  co_return {};
}

}  // namespace

Task<Result<std::vector<DirectoryEntry>>> list_entries(Client& client, DirectoryCursor& cursor,
                                                       RequestScope scope) {
  while (!cursor.page || cursor.returned_count == cursor.page->entries.size()) {
    if (cursor.has_started && cursor.remaining.empty() && !cursor.next_group) {
      cursor.page = nullptr;
      co_return std::vector<DirectoryEntry>();
    }
    CO_RETURN_IF_ERROR(co_await run_round(client, cursor, scope));
  }
  auto entries = std::span(cursor.page->entries).subspan(cursor.returned_count);
  entries = entries.first(std::min(entries.size(), kMaxEntriesPerCall));
  cursor.returned_count += entries.size();
  co_return std::vector(entries.begin(), entries.end());
}

}  // namespace mayfly
