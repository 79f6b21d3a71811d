#pragma once

#include "metadata/protocol/attributes.h"

namespace mayfly {

/// Locks conflict only with locks of their own kind.
enum class LockKind : uint8_t {
  kPosix,         ///< `fcntl` locks.
  kFlock,         ///< `flock` locks.
  kSharedMemory,  ///< A node's reservation of a file whose mapping is shared memory.
};

enum class LockType : uint8_t { kUnlocked, kShared, kExclusive };

/// Locks of one owner on one node never conflict: a new one replaces the old one in its range.
struct LockOwner {
  LockKind kind = LockKind::kPosix;
  uint64_t id = 0;

  friend bool operator==(const LockOwner&, const LockOwner&) = default;
};

struct LockRange {
  LockType type = LockType::kUnlocked;
  uint64_t begin = 0;
  uint64_t end = kMaxFileSize + 1;  ///< Exclusive.

  bool is_valid() const { return begin < end; }
  bool overlaps(const LockRange& other) const { return begin < other.end && other.begin < end; }
};

struct FileLock {
  LockOwner owner;
  LockRange range;
  uint32_t process_id = 0;  ///< Reported to `F_GETLK`.

  bool is_flock(LockType type) const {
    return owner.kind == LockKind::kFlock && range.type == type;
  }
};

}  // namespace mayfly
