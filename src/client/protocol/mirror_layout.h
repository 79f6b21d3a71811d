#pragma once

// The mirror region: the sizes and versions of a node's delegated files, with which its clients
// read cached blocks without a request. Header-only.

#include <linux/futex.h>
#include <pthread.h>

#include "client/protocol/protocol.h"
#include "client/protocol/shared_table.h"

namespace mayfly::ipc {

/// The attributes of a file without a writer.
struct AttributeEntry {
  struct Key {
    FileId file;

    uint64_t get_hash() const { return hash_file_id(file); }
    friend bool operator==(const Key&, const Key&) = default;
  };

  FileId file;
  uint64_t size = 0;
  uint64_t version = 0;

  bool is_empty() const { return file == FileId(); }
  Key get_key() const { return {file}; }
  bool supersedes(const AttributeEntry& stored) const { return version != stored.version; }
};

struct MirroredLease {
  LeaseId id;
  TimePoint expiry;  ///< On CLOCK_BOOTTIME.
};

struct alignas(2 * kCacheLineSize) MirrorHeader {
  /// A robust mutex that a thread of the daemon holds for life. The node is evicted before its
  /// lease expires once the supervisor has seen the daemon exit, and the kernel marks the mutex
  /// before that.
  pthread_mutex_t daemon_mutex;
  SequenceLocked<MirroredLease> lease;

  /// Reads the mutex's futex word: no function of glibc works on a read-only mapping.
  bool is_daemon_alive() const {
    return (__atomic_load_n(&daemon_mutex.__data.__lock, __ATOMIC_SEQ_CST) & FUTEX_TID_MASK) != 0;
  }
};

/// The parts of a mapped mirror region.
struct MirrorLayout {
  MirrorLayout() = default;
  explicit MirrorLayout(std::span<std::byte> region)
      : header(reinterpret_cast<MirrorHeader*>(region.data())),
        attributes(region.subspan(sizeof(MirrorHeader))) {}

  MirrorHeader* header = nullptr;
  SharedTable<AttributeEntry> attributes;
};

}  // namespace mayfly::ipc
