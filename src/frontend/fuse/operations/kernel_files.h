#pragma once

#include "frontend/fuse/mount/mapped_file_table.h"
#include "fs/api/file_system.h"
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

  /// Makes mappings and `sendfile` show what a read through `handle` has returned up to `end`. It
  /// reads too, so release the read's credit first.
  virtual Task<> revalidate_after_read(FileHandle handle, uint64_t end) = 0;

  /// See the methods of `PageCache`.
  virtual bool is_kernel_current(const Attributes& /*attributes*/) const { return true; }
  virtual bool is_catching_up() const { return false; }
  virtual Task<> catch_up() { co_return; }

  /// `table` must stay valid until its removal.
  virtual void add_mapped_files(pid_t /*process*/, const ipc::MappedFileTable& /*table*/) {}
  virtual Task<> remove_mapped_files(pid_t /*process*/, const ipc::MappedFileTable& /*table*/) {
    co_return;
  }
};

}  // namespace mayfly
