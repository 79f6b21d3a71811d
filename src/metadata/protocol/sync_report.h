#pragma once

#include <cstdint>

#include "base/ids.h"

namespace mayfly {

/// The `announced_serial` of a create, which any sync covers.
inline constexpr uint64_t kCreationSerial = 1;

/// The `first_lease` of a node that has neither created the file nor asked to write it.
inline constexpr LeaseId kNeverRegistered{UINT32_MAX};

/// Whether a node's writable handles of a file are open.
enum class OpenState : uint8_t {
  kUnknown,  ///< An unmodified one is, or a descriptor that may have a duplicate has been closed.
  kOpen,     ///< One that has modified the file is, and an fsync has followed its modifications.
  kClosed,
  kOpenUnsynced,  ///< As `kOpen` without the fsync. The close of a duplicate may have followed.
};

inline bool is_open(OpenState state) {
  return state == OpenState::kOpen || state == OpenState::kOpenUnsynced;
}

/// What a writer's node knows about its modifications of one file and the closes and fsyncs that
/// followed them. The serial numbers increase on each node, so reports may arrive in any order.
struct SyncReport {
  /// The last modification that a sync has followed; 0 if the primary knows of that sync.
  uint64_t synced_serial = 0;
  /// Exceeds the serial of the last sync if modifications are unsynced or in flight, else 0.
  uint64_t announced_serial = 0;
  bool has_unsynced_writes = false;
  bool has_unclosed_writes = false;  ///< A handle that has modified the file is unreleased.
  bool has_open_writes = false;      ///< No close of a descriptor has followed those either.
  uint64_t open_serial = 0;          ///< Of the last change of `open_state`, or 0.
  OpenState open_state = OpenState::kUnknown;
  /// If all unclosed writes are appends, the offset of the first, and otherwise 0.
  uint64_t closed_size = 0;
  uint64_t generation = 0;  ///< Of the inode, at that append.
  /// The report covers the node's handles from this lease id on. It cannot vouch for those of an
  /// earlier one, such as the handles of the daemon that this one has replaced.
  LeaseId first_lease = kNeverRegistered;
};

}  // namespace mayfly
