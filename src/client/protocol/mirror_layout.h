#pragma once

// The mirror region: a node's delegated names and attributes, with which its clients resolve paths
// and read cached blocks without a request. Header-only.

#include <linux/futex.h>
#include <pthread.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "client/protocol/protocol.h"
#include "client/protocol/shared_table.h"
#include "fs/api/posix_attributes.h"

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
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
  int64_t atime_ns = 0;
  TimePoint times_expiry;  ///< See `FileState::times_expiry`.
  uint32_t link_count = 0;
  uint16_t mode = 0;
  FileType type = FileType::kRegular;
  /// A process of the node may have a lock that its close of any descriptor of the file releases.
  bool has_record_locks = false;

  Attributes to_attributes() const {
    return {.id = file,
            .type = type,
            .has_atime = true,
            .mode = mode,
            .size = size,
            .mtime_ns = mtime_ns,
            .ctime_ns = ctime_ns,
            .atime_ns = atime_ns,
            .link_count = link_count};
  }

  bool is_empty() const { return file == FileId(); }
  Key get_key() const { return {file}; }
  friend bool operator==(const AttributeEntry&, const AttributeEntry&) = default;
};

/// A directory entry. Its name is represented by a hash of 128 bits.
struct NameEntry {
  struct Key {
    FileId directory;
    std::array<uint64_t, 2> name_hash = {};

    uint64_t get_hash() const { return name_hash[0] ^ hash_file_id(directory); }
    friend bool operator==(const Key&, const Key&) = default;
  };

  static Key make_key(FileId directory, std::string_view name) {
    const XXH128_hash_t hash = ::XXH3_128bits(name.data(), name.size());
    return {directory, {hash.low64, hash.high64}};
  }

  Key key;
  FileId file;

  bool is_empty() const { return file == FileId(); }
  Key get_key() const { return key; }
  friend bool operator==(const NameEntry&, const NameEntry&) = default;
};

struct MirroredLease {
  TimePoint expiry;  ///< On CLOCK_BOOTTIME.
};

struct alignas(2 * kCacheLineSize) MirrorHeader {
  /// A robust mutex that a thread of the daemon holds for life. The node is evicted before its
  /// lease expires once the supervisor has seen the daemon exit, and the kernel marks the mutex
  /// before that.
  pthread_mutex_t daemon_mutex;
  SequenceLocked<MirroredLease> lease;
  uid_t owner;  ///< The user of every file, and of every process that the mount admits.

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
    constexpr size_t kAttributeBytes = sizeof(SequenceLocked<AttributeEntry>);
    region = region.subspan(sizeof(MirrorHeader));
    const size_t file_count = region.size() / (kAttributeBytes + sizeof(SequenceLocked<NameEntry>));
    attributes = SharedTable<AttributeEntry>(region.first(file_count * kAttributeBytes));
    names = SharedTable<NameEntry>(region.subspan(file_count * kAttributeBytes));
  }

  MirrorHeader* header = nullptr;
  SharedTable<AttributeEntry> attributes;
  SharedTable<NameEntry> names;
};

}  // namespace mayfly::ipc
