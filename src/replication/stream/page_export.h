#pragma once

// Reads a copy's contents as a sequence of bounded mutations, called pages.

#include <functional>

#include "replication/stream/change_set.h"

namespace mayfly {

/// The most file data in one page.
inline constexpr uint64_t kMaxPageBytes = kMiB;

/// The position of an export. Records come before file data.
struct ExportCursor {
  std::optional<std::string> next_key = "";  ///< Nothing once all records are exported.
  FileId file;
  uint64_t offset = 0;

  bool is_at_start() const { return next_key && next_key->empty(); }
  bool is_before(const ExportCursor& other) const;
};

struct ExportOptions {
  const ChangeSet* excluded =
      nullptr;                     ///< Ranges to leave out. Only for an export without changes.
  bool has_disk_priority = false;  ///< See `ShardStore::read_blocks_with_priority`.
};

using BlockReader = std::function<Task<Result<BlockList>>(FileRange)>;

/// Returns the page at `cursor` and advances `cursor`; an empty page is the end. With `changes`,
/// it exports only those keys and ranges, absent records and holes included. After a disk error
/// `cursor` is unchanged. `reread_range`, if set, repeats the reads of corrupt or unreadable
/// ranges.
Task<Result<Mutation>> export_page(ShardStore& store, const ChangeSet* changes,
                                   ExportCursor& cursor, BlockReader reread_range = {},
                                   ExportOptions options = {});

/// Advances `cursor` over one page without reading its file data, and returns false at the end.
/// `export_page` may need several pages for the same distance.
bool skip_page(const ShardStore& store, const ChangeSet* excluded, ExportCursor& cursor);

}  // namespace mayfly
