#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/protocol/attributes.h"

namespace mayfly {

/// What an entry counts for in `DirectoryCursor::max_bytes`, besides its name.
inline constexpr size_t kListedEntryBytes = 32;

/// Shards whose entries are listed together, in the order of their names.
struct ListingRange {
  std::vector<ShardId> shards;
  /// The shards of a spread directory form as many groups as there are nodes. If this is set, it
  /// replaces `shards`: the range has the next few groups, and the later ones follow it.
  std::optional<uint32_t> first_group;
  std::string last_name;  ///< The names up to this one have been returned.
};

/// The position of a listing. It holds no entries, so its size does not depend on the directory. A
/// new cursor has at most the first four fields set.
struct DirectoryCursor {
  FileId directory;
  /// The listing goes round the nodes, and takes this many shards from each, at least 1. With few,
  /// consecutive entries come from many nodes, at the cost of more messages.
  uint32_t shards_per_visit = UINT32_MAX;
  size_t max_bytes = SIZE_MAX;   ///< Bounds the result of a call, which has at least one entry.
  bool is_from_program = false;  ///< See `AttributeReadahead`.
  bool has_started = false;
  bool is_within_page = false;
  /// Is set once a page was evicted before its end, and then doubles with each finished page.
  std::optional<uint32_t> page_entry_limit;
  uint32_t readahead_end_group = 0;     ///< The ranges before this group have been fetched ahead.
  uint64_t serial = 0;                  ///< See `ListingCache`.
  std::vector<ListingRange> remaining;  ///< The last is the current one.
};

}  // namespace mayfly
