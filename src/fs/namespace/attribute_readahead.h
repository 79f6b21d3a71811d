#pragma once

#include <deque>
#include <span>

#include "fs/cache/listing_cache.h"

namespace mayfly {

struct Client;

/// Looks up listed names in batches, once a program has begun to look them up in the listing's
/// order, as `find`, `ls -l` and `rm -r` do.
///
/// A listing alone fetches nothing: each delegation costs a later change of its file a recall.
class AttributeReadahead {
 public:
  explicit AttributeReadahead(Client& client) : client_(client) {}

  /// Call it when a program gets `entries`, which are consecutive ones of `page` and not empty.
  void record_listing(FileId directory, const ListingCache::PagePointer& page,
                      std::span<const DirectoryEntry> entries);

  /// Call it before a program's lookup of `name`.
  void record_lookup(const EntryName& name);

  /// Returns how many entries a program's listing may bring with their attributes.
  uint32_t get_credit() const;

 private:
  struct ListedPage {
    FileId directory;
    std::weak_ptr<const ListingPage> page;
    std::optional<size_t> last_miss_index;
    size_t fetched_end_index = 0;
    size_t window_size = 0;
  };

  void record_miss(ListedPage& listed, const ListingPage& page, size_t index);

  /// Starts the lookups of the entries in that range that it has not started yet, and returns their
  /// count.
  size_t fetch_entries(ListedPage& listed, const ListingPage& page, size_t begin_index,
                       size_t end_index);
  Task<> fetch_entry(EntryName name);

  Client& client_;
  std::deque<ListedPage> pages_;  ///< Oldest first.
  /// How many further entries are fetched as soon as they are listed. Hits in the mirror are
  /// invisible here, so only misses can renew it.
  size_t credit_ = 0;
  size_t running_count_ = 0;
};

}  // namespace mayfly
