#pragma once

#include "fs/file_system.h"
#include "storage/store.h"

namespace mayfly {

/// The files that are open through the mount, for reads that bypass the kernel. Methods run on the
/// executor.
class KernelFiles {
 public:
  virtual ~KernelFiles() = default;

  /// Returns whether a mapping may have changes that only the kernel can read.
  virtual bool may_be_mapped(FileId file) const = 0;

  /// Returns whether `handle` belongs to a descriptor of `file`.
  virtual bool has_handle(FileId file, FileHandle handle) const = 0;
};

}  // namespace mayfly
