#pragma once

#include <optional>
#include <vector>

#include "base/byte_range.h"
#include "metadata/protocol/attributes.h"
#include "metadata/protocol/mount_action.h"

namespace mayfly {

/// A mount drops the pages of writable mappings this long after its lease has expired. A late
/// renewal, as after a suspension of the job, must not drop them: transfers may have pinned them.
inline constexpr Duration kMappedPageDropDelay = 250ms;

/// The argument of `MountAction::kApplyChanges`.
struct FileChanges {
  std::vector<ByteRange> ranges;
  uint32_t truncate_count = 0;  ///< See `Attributes`.
  uint64_t min_size = 0;        ///< Is void once `truncate_count` has changed.
};

/// What a mount is asked to do.
struct MountUpdate {
  FileId file;
  MountAction action = MountAction::kWriteBack;
  FileChanges changes;
  bool may_be_inode_locked = false;  ///< The holder of the kernel's inode lock awaits this update.
};

/// A mount's reply to a `MountUpdate`.
struct MountState {
  bool has_readers = false;
  /// If set, the mount has applied the changes, and its kernel gets no page outside this range
  /// before the primary has served a `MountAction::kAnnouncePages`.
  std::optional<ByteRange> page_extent;
  /// Until that announcement, it needs no call for a new size while its node only writes the file.
  bool ignores_size = false;
};

}  // namespace mayfly
