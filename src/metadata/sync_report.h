#pragma once

#include <cstdint>

namespace mayfly {

/// What a writer's node knows about its modifications of one file and the closes and fsyncs that
/// followed them. The serial numbers increase on each node, so reports may arrive in any order.
struct SyncReport {
  /// The last modification that a sync has followed; 0 if the primary knows of that sync.
  uint64_t synced_serial = 0;
  /// An unsynced modification, or 0. The sync that follows it returns only once it is reported.
  uint64_t announced_serial = 0;
  bool has_unsynced_writes = false;  ///< Announced or not.
  bool has_unclosed_writes = false;  ///< A handle that has modified the file is unreleased.
  uint64_t open_serial = 0;          ///< Of the last change of `is_open`, or 0.
  /// A handle that has modified the file stays open. Its close returns only once it is reported.
  bool is_open = false;
  /// If all unclosed writes are appends, the offset of the first, and otherwise 0.
  uint64_t closed_size = 0;
  uint64_t generation = 0;  ///< Of the inode, at that append.
};

}  // namespace mayfly
