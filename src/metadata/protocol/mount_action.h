#pragma once

#include <cstdint>

namespace mayfly {

/// See metadata/files/mount_updates.h.
enum class MountAction : uint8_t {
  kWriteBack,       ///< Store the pages whose writeback `munmap` has only queued.
  kRevalidate,      ///< Bring the kernel's size and all its pages up to date.
  kFindReaders,     ///< Change nothing, but fail with EBUSY if a mount has a readable descriptor.
  kResize,          ///< Follow a truncate or `fallocate`, on the mounts with a readable descriptor.
  kApplyChanges,    ///< Follow the sender's synced changes: raise the size, and drop their pages.
  kAnnouncePages,   ///< Call no mount, and void the sender's `MountState::page_extent`.
  kAnnounceWriter,  ///< Keep copies of the mapped pages for merges. `kWriteBack` includes this.
};

}  // namespace mayfly
