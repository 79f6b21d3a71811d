#include "fs/namespace/listing.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "fs/namespace/sorted_listing.h"

namespace mayfly {
namespace {

using PagePointer = ListingCache::PagePointer;

constexpr size_t kShardsPerRange = 4 * RequestBatch::kMaxSize;
constexpr uint32_t kMaxEntriesPerCall = 256;
/// The shards' own limit on the bytes of a reply usually ends a page earlier.
constexpr uint32_t kMaxEntriesPerPage = 1 << 16;
/// Bound the ranges that a listing fetches ahead, and the entries that it expects in them.
constexpr size_t kMaxReadaheadRanges = 16;
constexpr size_t kMaxReadaheadEntries = 8192;

/// Returns the cached page at `position`, or else the result of `fetch() -> Result<ListingPage>`.
template <typename Fetch>
Task<Result<PagePointer>> get_page(Client& client, const DirectoryCursor& cursor,
                                   const ListingCache::Position& position, Deadline deadline,
                                   Fetch fetch) {
  PagePointer page;
  const auto has_page = [&] {
    if (!page) page = client.listings.find_page(position, cursor.serial);
    return page != nullptr;
  };
  const auto fetch_page = [&]() -> Task<Status> {
    if (has_page()) co_return {};
    const uint64_t serial = client.listings.allocate_serial();
    CO_ASSIGN_OR_RETURN(ListingPage fetched, co_await fetch());
    page = std::make_shared<const ListingPage>(std::move(fetched));
    client.listings.insert_page(position, serial, page);
    co_return {};
  };
  while (!has_page()) {
    CO_RETURN_IF_ERROR(co_await client.coalescer.share_request(
        RequestCoalescer::make_key<ListEntries>(cursor.directory, encode(position).bytes), deadline,
        fetch_page));
  }
  co_return page;
}

Task<Status> start_listing(Client& client, DirectoryCursor& cursor, RequestScope scope) {
  const FileId directory = cursor.directory;
  const auto fetch_shards = [&]() -> Task<Result<ListingPage>> {
    CO_ASSIGN_OR_RETURN(EntryShards shards, co_await get_entry_shards(client, directory, scope));
    co_return ListingPage{.entry_shards = std::move(shards)};
  };
  cursor.serial = client.listings.allocate_serial();
  const ListingCache::Position position{encode(directory).bytes};
  CO_ASSIGN_OR_RETURN(const PagePointer page,
                      co_await get_page(client, cursor, position, scope.deadline, fetch_shards));
  cursor.has_started = true;
  // A full page would probably be evicted before its end.
  if (!client.client_memory.has_spare_space(0)) cursor.page_entry_limit = kMaxEntriesPerCall;
  if (page->entry_shards.is_all) cursor.remaining.push_back({.first_group = 0});
  // Shards with the same first primary are likely to share a message.
  std::vector<ShardId> shards = page->entry_shards.shards;
  const uint32_t node_count = client.node.get_view().get_node_count();
  std::ranges::sort(shards, {},
                    [&](ShardId shard) { return std::pair(shard.value % node_count, shard); });
  for (size_t index = 0; index < shards.size(); index += kShardsPerRange) {
    const auto part =
        std::span(shards).subspan(index, std::min(kShardsPerRange, shards.size() - index));
    cursor.remaining.push_back({{part.begin(), part.end()}});
  }
  co_return {};
}

struct RangeShards {
  std::vector<ShardId> shards;
  std::optional<uint32_t> next_group;
};

RangeShards list_range_shards(const View& view, const ListingRange& range,
                              uint32_t shards_per_visit) {
  if (!range.first_group) return {range.shards};
  const uint32_t node_count = view.get_node_count();
  const uint64_t shard_count = view.get_shard_count();
  const uint64_t shards_per_node = divide_rounding_up(shard_count, node_count);
  const uint64_t visit_size = std::min<uint64_t>(shards_per_visit, shards_per_node);
  const uint64_t visits_per_group = divide_rounding_up(shards_per_node, visit_size);
  std::vector<ShardId> shards;
  uint32_t group = *range.first_group;
  for (; group < node_count && shards.size() < kShardsPerRange; ++group) {
    for (uint64_t visit = group * visits_per_group; visit < (group + 1) * visits_per_group;
         ++visit) {
      // The first primary of a shard is its index modulo the node count.
      const uint64_t round_begin = visit / node_count * visit_size * node_count;
      const uint64_t end = std::min(round_begin + visit_size * node_count, shard_count);
      for (uint64_t index = round_begin + visit % node_count; index < end; index += node_count)
        shards.push_back({static_cast<uint32_t>(index)});
    }
  }
  return {std::move(shards), group < node_count ? std::optional(group) : std::nullopt};
}

void finish_range(DirectoryCursor& cursor, std::optional<uint32_t> next_group) {
  cursor.remaining.pop_back();
  if (next_group) cursor.remaining.push_back({.first_group = next_group});
}

/// Makes the current range one whose shards are all served, or else a single unavailable shard.
RangeShards select_range(const View& view, DirectoryCursor& cursor) {
  const auto is_served = [&](ShardId shard) { return view.get_assignment(shard).is_served(); };
  const auto may_have_served_shard = [&](const ListingRange& range) {
    return range.first_group || std::ranges::any_of(range.shards, is_served);
  };
  std::vector<ListingRange>& ranges = cursor.remaining;
  while (true) {
    const auto selected = std::find_if(ranges.rbegin(), ranges.rend(), may_have_served_shard);
    const bool is_any_served = selected != ranges.rend();
    if (is_any_served) std::iter_swap(selected, ranges.rbegin());
    RangeShards current = list_range_shards(view, ranges.back(), cursor.shards_per_visit);
    std::vector<ShardId>& shards = current.shards;
    const auto deferred =
        is_any_served ? std::ranges::partition(shards, is_served).begin() : ++shards.begin();
    if (deferred == shards.end()) return current;
    const std::string last_name = ranges.back().last_name;
    finish_range(cursor, current.next_group);
    const bool keeps_position = !is_bug_planted("deferred_shards_listed_again");
    ranges.insert(ranges.begin(), {.shards = {deferred, shards.end()},
                                   .last_name = keeps_position ? last_name : ""});
    if (deferred == shards.begin()) continue;
    ranges.push_back({.shards = {shards.begin(), deferred}, .last_name = last_name});
  }
}

Task<Result<PagePointer>> get_range_page(Client& client, DirectoryCursor& cursor,
                                         const std::vector<ShardId>& shards, RequestScope scope) {
  const ListingCache::Position position{encode(cursor.directory, shards).bytes,
                                        cursor.remaining.back().last_name};
  // A shard that fails during the request must not hide the entries of the others, so time remains
  // for selecting the range again.
  const bool is_divisible = shards.size() > 1;
  if (is_divisible) {
    scope.deadline = client.shards.make_deadline(scope.deadline.get_remaining_time() / 2);
  }
  const auto fetch_entries = [&]() -> Task<Result<ListingPage>> {
    if (cursor.is_within_page) cursor.page_entry_limit = kMaxEntriesPerCall;
    const Credit credit = co_await client.listings.acquire_fetch_memory(shards.size());
    const ListEntries request{cursor.directory, position.after_name,
                              cursor.page_entry_limit.value_or(kMaxEntriesPerPage)};
    const ListingPrefetch prefetch{cursor.is_from_program ? client.attribute_readahead.get_credit()
                                                          : 0};
    CO_ASSIGN_OR_RETURN(DirectoryPage page,
                        co_await fetch_sorted_entries(client, shards, request, scope, prefetch));
    co_return ListingPage{std::move(page)};
  };
  Result<PagePointer> page =
      co_await get_page(client, cursor, position, scope.deadline, fetch_entries);
  if (is_divisible && (page.get_code() == ETIMEDOUT || page.get_code() == ENODATA)) {
    co_return Error{kConflict, page.get_error().message};
  }
  co_return page;
}

/// Leaves the first page of the last range of `cursor` in the cache.
Task<> fetch_range_ahead(Client& client, DirectoryCursor cursor, std::vector<ShardId> shards,
                         RequestScope scope) {
  std::ignore = co_await get_range_page(client, cursor, shards, scope);
}

/// Starts the requests for the `range_count` ranges from `first_group` on, unless they have begun.
void start_readahead(Client& client, DirectoryCursor& cursor, std::optional<uint32_t> first_group,
                     size_t range_count, RequestScope scope) {
  if (cursor.page_entry_limit) return;  // The cache is short of memory.
  if (cursor.is_within_page) return;
  const View& view = client.node.get_view();
  for (std::optional<uint32_t> group = first_group; group && range_count > 0; --range_count) {
    const ListingRange range{.first_group = group};
    RangeShards next = list_range_shards(view, range, cursor.shards_per_visit);
    group = next.next_group;
    if (range.first_group < cursor.readahead_end_group) continue;
    cursor.readahead_end_group = group.value_or(UINT32_MAX);
    const auto is_served = [&](ShardId shard) { return view.get_assignment(shard).is_served(); };
    if (!std::ranges::all_of(next.shards, is_served)) continue;
    client.node.executor.spawn(fetch_range_ahead(client,
                                                 {.directory = cursor.directory,
                                                  .is_from_program = cursor.is_from_program,
                                                  .serial = cursor.serial,
                                                  .remaining = {range}},
                                                 std::move(next.shards), scope));
  }
}

/// Returns the next entries of `page`, and advances `cursor` past them.
std::vector<DirectoryEntry> take_entries(DirectoryCursor& cursor, const ListingPage& page,
                                         std::optional<uint32_t> next_group) {
  std::string& last_name = cursor.remaining.back().last_name;
  const auto begin = std::ranges::upper_bound(page.entries, last_name, {}, &DirectoryEntry::name);
  auto end = begin;
  for (size_t bytes = 0; end != page.entries.end() && end - begin < kMaxEntriesPerCall; ++end) {
    bytes += kListedEntryBytes + end->name.size();
    if (bytes > cursor.max_bytes && end != begin) break;
  }
  cursor.is_within_page = end != page.entries.end();
  if (cursor.is_within_page) {
    last_name = std::prev(end)->name;
    return {begin, end};
  }
  if (std::optional<uint32_t>& limit = cursor.page_entry_limit) {
    limit = std::min(2 * *limit, kMaxEntriesPerPage);
  }
  if (page.resume_after) {
    last_name = *page.resume_after;
  } else {
    finish_range(cursor, next_group);
  }
  return {begin, end};
}

}  // namespace

Task<Result<std::vector<DirectoryEntry>>> list_entries(Client& client, DirectoryCursor& cursor,
                                                       RequestScope scope) {
  if (!cursor.has_started) CO_RETURN_IF_ERROR(co_await start_listing(client, cursor, scope));
  std::vector<DirectoryEntry> entries;
  while (entries.empty() && !cursor.remaining.empty()) {
    const RangeShards range = select_range(client.node.get_view(), cursor);
    start_readahead(client, cursor, range.next_group, 1, scope);
    CO_ASSIGN_OR_RETURN(const PagePointer page,
                        co_await get_range_page(client, cursor, range.shards, scope));
    // Large pages amortize their round trips.
    const size_t range_count =
        page->resume_after ? 0 : kMaxReadaheadEntries / (page->entries.size() + 1);
    start_readahead(client, cursor, range.next_group, std::min(range_count, kMaxReadaheadRanges),
                    scope);
    entries = take_entries(cursor, *page, range.next_group);
    if (cursor.is_from_program && !entries.empty()) {
      client.attribute_readahead.record_listing(cursor.directory, page, entries);
    }
  }
  co_return entries;
}

}  // namespace mayfly
