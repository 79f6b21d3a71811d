#pragma once

#include <vector>

#include <absl/container/btree_map.h>

#include "fs/api/file_system.h"

namespace mayfly {

/// The ranges that one owner of `fcntl` locks has locked through each handle of a file.
///
/// The id of an F_OFD_SETLK owner is the kernel's address of its open file, which the next open may
/// reuse before the RELEASE of the first is served. The two then look like one process with two
/// descriptors. But a process ends all its locks with a FLUSH before any RELEASE. So the ranges
/// that a released handle still has belong to an owner that no longer exists.
class OwnerRanges {
 public:
  /// `end_request` must follow. An unlock takes effect here, and a lock there.
  void begin_request(FileHandle handle, LockRange range);
  void end_request(FileHandle handle, LockRange range, bool is_granted);

  /// Forgets `handle`, and returns the unlocks for the ranges that no other handle has locked or
  /// requested. Returns none without such a handle, since the close of `handle` has ended them.
  std::vector<LockRange> remove_handle(FileHandle handle);

  /// Returns a handle with a lock or a request, if there is one.
  std::optional<FileHandle> find_handle() const;

 private:
  std::vector<std::pair<FileHandle, LockRange>> requests_;
  absl::btree_map<FileHandle, std::vector<LockRange>> granted_ranges_;  ///< None is empty.
};

}  // namespace mayfly
