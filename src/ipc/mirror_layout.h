#pragma once

// The mirror region: the delegated names and attributes of a node, which its clients read without
// a request. Header-only.

#include <linux/futex.h>
#include <pthread.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "ipc/protocol.h"
#include "ipc/shared_table.h"
#include "ipc/watch_table.h"

namespace mayfly::ipc {

struct NameEntry {
  struct Key {
    FileId directory;
    std::string_view name;

    uint64_t get_hash() const {
      return XXH3_64bits_withSeed(name.data(), name.size(), directory.value);
    }
    friend bool operator==(const Key&, const Key&) = default;
  };

  FileId directory;
  FileId file;
  uint8_t name_length = 0;
  std::array<char, 103> name = {};  ///< Fills two cache lines. Longer names are not mirrored.

  bool is_empty() const { return name_length == 0; }
  Key get_key() const { return {directory, {name.data(), name_length}}; }
  bool supersedes(const NameEntry& stored) const { return file != stored.file; }
};

/// The attributes of a file without a writer.
struct AttributeEntry {
  struct Key {
    FileId file;

    uint64_t get_hash() const { return hash_file_id(file); }
    friend bool operator==(const Key&, const Key&) = default;
  };

  Attributes attributes;
  TimePoint times_expiry;  ///< See `CacheObserver::publish_attributes`.

  bool is_empty() const { return attributes.id == FileId(); }
  Key get_key() const { return {attributes.id}; }
  bool supersedes(const AttributeEntry& stored) const {
    return times_expiry != stored.times_expiry || attributes.ctime_ns != stored.attributes.ctime_ns;
  }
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
  WatchTable watches;

  /// Reads the mutex's futex word: no function of glibc works on a read-only mapping.
  bool is_daemon_alive() const {
    return (__atomic_load_n(&daemon_mutex.__data.__lock, __ATOMIC_SEQ_CST) & FUTEX_TID_MASK) != 0;
  }
};

/// The parts of a mapped mirror region.
struct MirrorLayout {
  MirrorLayout() = default;
  explicit MirrorLayout(std::span<std::byte> region)
      : header(reinterpret_cast<MirrorHeader*>(region.data())) {
    const std::span<std::byte> tables = region.subspan(sizeof(MirrorHeader));
    constexpr size_t kNameSize = sizeof(SequenceLocked<NameEntry>);
    const size_t file_count = tables.size() / (kNameSize + sizeof(SequenceLocked<AttributeEntry>));
    names = SharedTable<NameEntry>(tables.first(file_count * kNameSize));
    attributes = SharedTable<AttributeEntry>(tables.subspan(file_count * kNameSize));
  }

  MirrorHeader* header = nullptr;
  SharedTable<NameEntry> names;
  SharedTable<AttributeEntry> attributes;
};

}  // namespace mayfly::ipc
