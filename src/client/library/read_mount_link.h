#pragma once

#include "base/ids.h"
#include "client/library/private_descriptor.h"

namespace mayfly::client {

/// A process's way to its daemon's read mount, which is attached to no directory. The methods need
/// no `CallScope`, and return -1 on any failure.
class ReadMountLink {
 public:
  ReadMountLink() = default;

  /// Needs a `CallScope`. Without valid descriptors, every open fails.
  ReadMountLink(FileDescriptor root, FileDescriptor id_directory);

  /// Returns 0 if there is no read mount.
  dev_t get_device() const { return device_; }

  /// Opens `file`, which must have `version` and no writer. That sends no request if the node has
  /// opened this version before.
  int open_file(FileId file, uint64_t version, int flags) const;

  /// Opens `file` on the main mount, even if it has no name any more.
  int open_on_main_mount(FileId file, int flags) const;

 private:
  PrivateDescriptor* root_ = nullptr;
  PrivateDescriptor* id_directory_ = nullptr;
  dev_t device_ = 0;
};

}  // namespace mayfly::client
