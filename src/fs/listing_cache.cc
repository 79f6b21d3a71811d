#include "fs/listing_cache.h"

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// The page's own allocation, its list node and its hash table slot.
constexpr uint64_t kPageOverheadBytes = 256;

uint64_t estimate_page_bytes(const ListingPage& page) {
  uint64_t total_bytes = kPageOverheadBytes;
  for (const DirectoryEntry& entry : page.entries) total_bytes += sizeof entry + entry.name.size();
  for (const ShardPosition& position : page.unfinished) {
    total_bytes += sizeof position + position.last_name.size();
  }
  return total_bytes;
}

}  // namespace

ListingCache::PagePointer ListingCache::find_page(std::string_view key,
                                                  uint64_t listing_serial) const {
  const auto found = pages_by_key_.find(key);
  if (found == pages_by_key_.end()) return nullptr;
  const bool is_current =
      found->second->request_serial > listing_serial || is_bug_planted("earlier_page_listed");
  return is_current ? found->second->page : nullptr;
}

void ListingCache::insert_page(std::string key, uint64_t request_serial, PagePointer page) {
  if (const auto found = pages_by_key_.find(key); found != pages_by_key_.end()) {
    erase_page(found->second);
  }
  const uint64_t size_bytes = key.size() + estimate_page_bytes(*page);
  used_bytes_ += size_bytes;
  for (auto oldest = pages_.begin(); used_bytes_ > capacity_bytes_ && oldest != pages_.end();) {
    oldest = oldest->page.use_count() == 1 ? erase_page(oldest) : std::next(oldest);
  }
  const auto position =
      pages_.insert(pages_.end(), {std::move(key), request_serial, size_bytes, std::move(page)});
  pages_by_key_[position->key] = position;
}

ListingCache::PageList::iterator ListingCache::erase_page(PageList::iterator position) {
  used_bytes_ -= position->size_bytes;
  pages_by_key_.erase(position->key);
  return pages_.erase(position);
}

}  // namespace mayfly
