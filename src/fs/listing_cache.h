#pragma once

#include <list>
#include <memory>

#include <absl/container/flat_hash_map.h>

#include "fs/directory_cursor.h"

namespace mayfly {

/// The recent pages of a node's listings, so that concurrent listings of a directory share them.
///
/// No primary recalls a page. A listing may use only those that were requested after it began,
/// because they hold what its own requests could have returned. Methods run on the executor.
class ListingCache {
 public:
  using PagePointer = std::shared_ptr<const ListingPage>;

  /// Only pages that cursors refer to can exceed `capacity_bytes`.
  explicit ListingCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// Returns an increasing number, which orders the starts of listings and of requests.
  uint64_t allocate_serial() { return ++last_serial_; }

  /// Returns null unless the page of `key` was requested after `listing_serial`.
  PagePointer find_page(std::string_view key, uint64_t listing_serial) const;

  /// Replaces the page of `key`, and evicts the oldest pages beyond the capacity.
  void insert_page(std::string key, uint64_t request_serial, PagePointer page);

  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  struct CachedPage {
    std::string key;
    uint64_t request_serial = 0;
    uint64_t size_bytes = 0;
    PagePointer page;
  };
  using PageList = std::list<CachedPage>;

  PageList::iterator erase_page(PageList::iterator position);

  const uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  uint64_t last_serial_ = 0;
  PageList pages_;  ///< Oldest first.
  absl::flat_hash_map<std::string_view, PageList::iterator> pages_by_key_;
};

}  // namespace mayfly
