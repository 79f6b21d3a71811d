#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "metadata/namespace/entry_changes.h"

namespace mayfly {

/// How a node has written the last files that it created in a directory. See local_placement.h.
struct WritePattern {
  uint64_t bulk_offset = 0;  ///< Where their local range begins, or would begin.
  uint64_t size = 0;         ///< Of the last one.
  uint32_t file_count = 0;   ///< Of the consecutive ones that had this `bulk_offset`.
};

/// What a node tracks for a directory whose entries it changes. See directory_changes.h.
struct DirectoryActivity {
  struct Registration {
    uint64_t hold_serial = 0;
    uint64_t generation = 0;

    friend bool operator==(const Registration&, const Registration&) = default;
  };

  uint32_t change_count = 0;  ///< Of the existing `DirectoryChange` objects.
  bool has_publisher = false;
  bool is_listed = false;  ///< The inode may list this node as an entry writer.
  std::optional<Registration> registration;
  std::vector<ShardId> missing_shards;  ///< For the next `AddEntryShard`.
  std::optional<EntryChanges> unpublished;
  TimePoint last_change_time;
  WritePattern write_pattern;
};

}  // namespace mayfly
