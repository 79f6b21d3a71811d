#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/attributes.h"

namespace mayfly {

struct ShardPosition {
  ShardId shard;
  std::string last_name;
};

/// The result of one round of a listing. The first round reads only the directory's entry shards.
struct ListingPage {
  std::vector<DirectoryEntry> entries;
  std::vector<ShardPosition> unfinished;
  bool is_spread = false;  ///< Set in the first round if any shard may hold entries.
};

/// The position of a listing. A new cursor has only `directory` set.
struct DirectoryCursor {
  FileId directory;
  /// Makes consecutive entries come from many nodes, at the cost of more messages.
  bool interleaves_nodes = false;
  bool has_started = false;
  uint64_t serial = 0;  ///< See `ListingCache`.
  std::vector<ShardPosition> remaining;
  /// The shards form as many groups as there are nodes. This group and the later ones are not yet
  /// in `remaining`.
  std::optional<uint32_t> next_group;
  std::shared_ptr<const ListingPage> page;
  size_t returned_count = 0;  ///< Of the entries of `page`.
};

}  // namespace mayfly
