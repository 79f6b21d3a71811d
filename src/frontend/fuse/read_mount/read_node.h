#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/condition.h"
#include "fs/api/file_system.h"

namespace mayfly {

/// One inode of the read mount. It lasts from its only LOOKUP by a client to its FORGET.
struct ReadNode {
  /// What `NodePages` needs once the file has changed.
  struct Changes {
    CreditPool update_mutex{1};
    CreditPool size_mutex{1};         ///< Its holder waits for no page lock.
    CreditPool short_read_mutex{1};   ///< Of `NodePages::lower_size_for_read`.
    bool is_probe_pending = false;    ///< Without that mutex, it shows an eviction of the inode.
    size_t pending_resize_count = 0;  ///< The kernel may still truncate pages for these.
    bool is_outdated = false;         ///< Whatever `validated` says.
    bool has_mapped_last_page = false;
    Condition resize_finished;
  };

  ReadNode(uint64_t node_id, const OpenedFile& opened, TimePoint time)
      : id{node_id},
        file(opened.attributes.id),
        name_version(opened.attributes.version),
        handle(opened.handle),
        lookup_time(time),
        validated(opened.attributes),
        size(opened.attributes.size) {}

  const FileId id;  ///< The kernel's node id, in the type that `Notifier` takes.
  const FileId file;
  const uint64_t name_version;
  const FileHandle handle;
  const TimePoint lookup_time;
  /// Holds the locks. A revoked one fails its reads, which the descriptors must not share.
  std::optional<FileHandle> lock_handle;
  /// Those that have requested a lock and have not released all. Of `flock`, they are descriptions.
  std::vector<LockOwner> lock_owners;
  /// Its name is being dropped, so that FORGET follows the last descriptor or mapping.
  bool is_retired = false;
  bool is_name_dropped = false;
  bool is_forgotten = false;

  Attributes validated;  ///< The kernel has no page older than this state of the inode.
  uint64_t size;         ///< The kernel's size, or what a pending resize makes of it.
  bool has_pages = false;
  bool has_failed_read = false;  ///< The kernel may have returned a short count instead.
  uint64_t short_read_count = 0;
  std::vector<ByteRange> pending_reads;
  std::unique_ptr<Changes> changes;  ///< If set, the kernel ignores the attributes in replies.
};

using NodePointer = std::shared_ptr<ReadNode>;

}  // namespace mayfly
