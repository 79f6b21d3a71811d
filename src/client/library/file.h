#pragma once

#include "client/library/mount_table.h"
#include "client/library/transfer.h"

namespace mayfly::client {

/// Returns the length of a transfer of `segments`, which the kernel's limit may cut, or an error.
int64_t get_transfer_length(std::span<const iovec> segments);

/// What a descriptor of a regular file on a Mayfly mount refers to.
struct MountedFile {
  InodeIdentity identity;
  uint64_t handle = 0;  ///< 0 with O_WRONLY.
  int flags = 0;        ///< Of F_GETFL.
};

/// Returns nothing for any other descriptor. Call it outside a `CallScope`, since it waits for the
/// mount. It keeps errno.
std::optional<MountedFile> find_mounted_file(int descriptor);

/// Reads a file through shared memory. It borrows the handle of a descriptor, so the inode stays
/// alive, and reads fail when a lock that was taken through the descriptor is revoked.
class File {
 public:
  File() = default;
  explicit File(const MountedFile& file) : file_(file) {}

  const InodeIdentity& get_identity() const { return file_.identity; }

  /// Fails with `kUseMount` if the caller must read through the descriptor.
  int64_t read(std::span<const iovec> segments, int64_t offset);

 private:
  MountedFile file_;
};

}  // namespace mayfly::client
