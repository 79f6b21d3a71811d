#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "replication/stream/mutation.h"

namespace mayfly {

/// The union of footprints.
class ChangeSet {
 public:
  using KeySet = absl::btree_set<std::string, std::less<>>;

  void add_footprint(const Footprint& footprint);
  Footprint to_footprint() const;

  const KeySet& get_keys() const { return keys_; }

  /// Returns the first changed range at or after (`file`, `offset`), narrowed to start there.
  std::optional<FileRange> find_next_range(FileId file, uint64_t offset) const;

  /// Returns the changed parts of `range`, in ascending order.
  std::vector<FileRange> intersect_range(FileRange range) const;

  /// Returns the parts of `mutation` that affect no changed key or range.
  Mutation subtract_from(Mutation mutation) const;

  uint64_t estimate_memory_bytes() const;

 private:
  void add_range(FileRange range);

  KeySet keys_;
  uint64_t key_bytes_ = 0;
  /// Maps the file and end of each range to its begin. Ranges neither overlap nor touch.
  absl::btree_map<std::pair<FileId, uint64_t>, uint64_t> ranges_;
};

}  // namespace mayfly
