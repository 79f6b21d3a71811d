#pragma once

#include "client/library/mount_table.h"
#include "client/library/transfer.h"
#include "fs/api/posix_attributes.h"

namespace mayfly::client {

/// Returns the length of a transfer of `segments`, which the kernel's limit may cut, or an error.
int64_t get_transfer_length(std::span<const iovec> segments);

/// What a descriptor of a regular file on a Mayfly mount refers to.
struct MountedFile {
  InodeIdentity identity;
  uint64_t handle = 0;  ///< 0 with O_WRONLY, and on the read mount.
  int flags = 0;        ///< Of F_GETFL.
  bool is_on_read_mount = false;
};

/// Returns nothing for any other descriptor. It waits for the mount, so avoid a `CallScope`. It
/// keeps errno.
std::optional<MountedFile> find_mounted_file(int descriptor);

/// Reads a file through shared memory. It borrows the handle of a descriptor, so the inode stays
/// alive, and reads fail when a lock that was taken through the descriptor is revoked.
class File {
 public:
  File() = default;
  explicit File(const MountedFile& file) : file_(file) {}

  const MountedFile& get_description() const { return file_; }
  const InodeIdentity& get_identity() const { return file_.identity; }

  /// Fails with `kUseMount` if the caller must read through the descriptor.
  int64_t read(std::span<const iovec> segments, int64_t offset);

 private:
  MountedFile file_;
};

}  // namespace mayfly::client
