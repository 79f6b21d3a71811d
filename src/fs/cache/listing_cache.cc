#include "fs/cache/listing_cache.h"

#include "base/page_arena.h"
#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// The page's own allocation, its list node and its tree slot.
constexpr uint64_t kPageOverheadBytes = 512;
/// A shard's full reply, encoded and decoded.
constexpr uint64_t kFetchBytesPerShard = 8 * kKiB;
constexpr uint64_t kMinFetchMemoryBytes = 4 * kMiB;
constexpr Duration kPageIdleTimeout = 2s;

uint64_t estimate_page_bytes(const ListingCache::Position& position, const ListingPage& page) {
  uint64_t total_bytes = kPageOverheadBytes + page.entry_shards.shards.size() * sizeof(ShardId) +
                         2 * (position.range.size() + position.after_name.size());
  for (const DirectoryEntry& entry : page.entries) {
    const bool has_allocation = entry.name.size() > std::string().capacity();
    total_bytes += sizeof entry + (has_allocation ? get_heap_footprint(entry.name.size() + 1) : 0);
  }
  return total_bytes;
}

bool covers_next_names(const ListingPage& page, const std::string& after_name) {
  return !page.resume_after || after_name < *page.resume_after;
}

}  // namespace

ListingCache::ListingCache(const NodeContext& context, ClientMemory& memory)
    : executor_(context.executor),
      memory_(memory),
      capacity_bytes_(context.budget.metadata_cache_bytes / 8),
      fetch_memory_(std::max(kMinFetchMemoryBytes, context.budget.metadata_cache_bytes / 2)) {}

ListingCache::PagePointer ListingCache::find_page(const Position& position,
                                                  uint64_t listing_serial) {
  const auto next = pages_by_position_.upper_bound(position);
  if (next == pages_by_position_.begin()) return nullptr;
  const PageList::iterator found = std::prev(next)->second;
  const bool is_current =
      found->request_serial > listing_serial || is_bug_planted("earlier_page_listed");
  if (!is_current || found->position.range != position.range) return nullptr;
  if (!covers_next_names(*found->page, position.after_name)) return nullptr;
  found->use_time = executor_.get_time();
  pages_.splice(pages_.end(), pages_, found);
  return found->page;
}

void ListingCache::insert_page(Position position, uint64_t request_serial, PagePointer page) {
  while (true) {
    const auto next = pages_by_position_.lower_bound(position);
    if (next == pages_by_position_.end() || next->first.range != position.range ||
        !covers_next_names(*page, next->first.after_name)) {
      break;
    }
    erase_page(next->second);
  }
  const uint64_t size_bytes = estimate_page_bytes(position, *page);
  while (!pages_.empty() && used_bytes_ + size_bytes > capacity_bytes_ &&
         !memory_.has_spare_space(size_bytes)) {
    erase_page(pages_.begin());
  }
  pages_.push_back({position, request_serial, size_bytes, executor_.get_time(), std::move(page)});
  pages_by_position_[std::move(position)] = std::prev(pages_.end());
  used_bytes_ += size_bytes;
  excess_charge_.set_bytes(get_excess_bytes());
  if (get_excess_bytes() > 0 && !std::exchange(is_evicting_idle_pages_, true)) {
    executor_.spawn(evict_idle_pages());
  }
}

Task<Credit> ListingCache::acquire_fetch_memory(size_t shard_count) {
  // One fetch that waits for a failed node must not block all others.
  const uint64_t max_bytes = fetch_memory_.get_capacity() / 4;
  return fetch_memory_.acquire(std::min(shard_count * kFetchBytesPerShard, max_bytes));
}

void ListingCache::erase_page(PageList::iterator page) {
  used_bytes_ -= page->size_bytes;
  excess_charge_.set_bytes(get_excess_bytes());
  pages_by_position_.erase(page->position);
  pages_.erase(page);
}

Task<> ListingCache::evict_idle_pages() {
  while (get_excess_bytes() > 0) {
    const Duration idle_time = executor_.get_time() - pages_.front().use_time;
    if (idle_time >= kPageIdleTimeout) {
      erase_page(pages_.begin());
    } else {
      co_await sleep_for(kPageIdleTimeout - idle_time);
    }
  }
  is_evicting_idle_pages_ = false;
}

}  // namespace mayfly
