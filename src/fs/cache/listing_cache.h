#pragma once

#include <list>
#include <memory>

#include <absl/container/btree_map.h>

#include "base/credit_pool.h"
#include "fs/api/client_memory.h"
#include "metadata/protocol/records.h"
#include "replication/node_context.h"

namespace mayfly {

/// Either the entries of some shards, or the shards that a directory's listing must visit.
struct ListingPage : DirectoryPage {
  EntryShards entry_shards;
};

/// The recent pages of a node's listings. Cursors find their page by name at each call, so any page
/// can be evicted, and concurrent listings of a directory share them.
///
/// No primary recalls a page. A listing may use only those that were requested after it began,
/// because they hold what its own requests could have returned. Methods run on the executor.
class ListingCache {
 public:
  using PagePointer = std::shared_ptr<const ListingPage>;

  struct Position {
    std::string range;  ///< Identifies the directory and the shards.
    std::string after_name;

    friend auto operator<=>(const Position&, const Position&) = default;
  };

  /// Beyond its part of the budget the cache borrows spare `memory`, for pages that are in use. It
  /// keeps the latest page even if that does not fit.
  ListingCache(const NodeContext& context, ClientMemory& memory);

  /// Returns an increasing number, which orders the starts of listings and of requests.
  uint64_t allocate_serial() { return ++last_serial_; }

  /// Returns a page that covers the names right after `position`, or null unless one was requested
  /// after `listing_serial`.
  PagePointer find_page(const Position& position, uint64_t listing_serial);

  /// Replaces the pages that begin within `page`, and evicts the least recently used ones.
  void insert_page(Position position, uint64_t request_serial, PagePointer page);

  /// Waits until the replies of `shard_count` shards fit into the memory for pages in flight.
  Task<Credit> acquire_fetch_memory(size_t shard_count);

 private:
  struct CachedPage {
    Position position;
    uint64_t request_serial = 0;
    uint64_t size_bytes = 0;
    TimePoint use_time;
    PagePointer page;
  };
  using PageList = std::list<CachedPage>;

  uint64_t get_excess_bytes() const { return used_bytes_ - std::min(used_bytes_, capacity_bytes_); }
  void erase_page(PageList::iterator page);
  Task<> evict_idle_pages();

  Executor& executor_;
  ClientMemory& memory_;
  const uint64_t capacity_bytes_;
  CreditPool fetch_memory_;
  ClientCharge excess_charge_{memory_};
  uint64_t used_bytes_ = 0;
  uint64_t last_serial_ = 0;
  bool is_evicting_idle_pages_ = false;
  PageList pages_;  ///< Least recently used first.
  absl::btree_map<Position, PageList::iterator> pages_by_position_;
};

}  // namespace mayfly
