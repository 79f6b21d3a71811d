#pragma once

#include <map>
#include <optional>

#include <absl/container/btree_set.h>

#include "base/executor.h"
#include "base/ids.h"
#include "frontend/fuse/page_cache/page_merge.h"
#include "fs/api/client_memory.h"

namespace mayfly {

/// Copies of the bases (see page_merge.h) of the files that other nodes write too. Only a merge of
/// such a file can need one, so only they take `ClientMemory`: as much as they leave free, which is
/// at most a quarter of the RAM tier. Beyond that the oldest go. Methods run on the executor.
class SharedBases {
 public:
  explicit SharedBases(Executor& executor) : executor_(executor) {}

  /// Without it there are no copies.
  void set_client_memory(ClientMemory& memory) { charge_.emplace(memory); }

  void add_file(FileId file);
  void remove_file(FileId file);
  bool contains_file(FileId file) const { return files_.contains(file); }

  /// Returns whether the next new copy would replace the oldest.
  bool is_full() const { return bases_.size() >= capacity_ && (!charge_ || !may_grow_); }

  /// Replaces the copy of the page at `offset` of an added `file`.
  void update_base(FileId file, uint64_t offset, uint64_t checksum, PageView contents);

  const Page* find_base(FileId file, uint64_t offset, uint64_t checksum) const;

 private:
  using Key = std::pair<FileId, uint64_t>;

  struct Base : ListHook {
    Key key;
    uint64_t checksum = 0;
    Page contents;
  };

  bool try_grow();
  void set_capacity(size_t count);
  bool remove_excess_bases();
  Task<> return_memory();

  Executor& executor_;
  std::optional<ClientCharge> charge_;
  size_t capacity_ = 0;   ///< The number of copies that `charge_` covers.
  bool may_grow_ = true;  ///< A refusal holds until the next poll of `return_memory`.
  bool is_polling_ = false;
  absl::btree_set<FileId> files_;
  absl::btree_set<FileId> removed_files_;  ///< Their copies have yet to be freed.
  IntrusiveList<Base> order_;
  std::map<Key, Base> bases_;
};

}  // namespace mayfly
