#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include "base/executor.h"
#include "base/ids.h"
#include "frontend/fuse/page_cache/page_merge.h"

namespace mayfly {

/// Copies of pages, by checksum. Each is charged to one of the files that have used it, so that a
/// scan of a large file evicts that file's copies, and not those of a smaller one.
class PageCopies {
 public:
  /// Adds a copy, or makes it the most recently used one.
  void add_copy(FileId file, uint64_t checksum, PageView contents);

  const Page* find_contents(uint64_t checksum) const;
  size_t get_count() const { return copies_.size(); }

  /// Makes the copies of `file` the first to be evicted. Other files may still need them.
  void release_file(FileId file);

  /// Removes the least recently used copy of the file that has the most.
  void evict_copy();

 private:
  struct Copy : ListHook {
    uint64_t checksum = 0;
    std::optional<FileId> owner;  ///< None once that file is released.
    Page contents;
  };
  struct Owner {
    IntrusiveList<Copy> order;
    size_t copy_count = 0;
  };

  size_t get_copy_count(FileId file) const;
  void charge_copy(Copy& copy, FileId file);
  void uncharge_copy(Copy& copy);

  IntrusiveList<Copy> released_order_;
  absl::node_hash_map<FileId, Owner> owners_;  ///< Those with a copy.
  absl::btree_set<std::pair<size_t, FileId>> owners_by_count_;
  absl::node_hash_map<uint64_t, Copy> copies_;
};

}  // namespace mayfly
