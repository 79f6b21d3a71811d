#pragma once

#include "fs/file_system.h"
#include "storage/store.h"

namespace mayfly {

/// The files that are open through the mount, for a front end that bypasses the kernel and must
/// keep its page cache coherent. Methods run on the executor, and cost nothing for other files.
class KernelFiles {
 public:
  virtual ~KernelFiles() = default;

  virtual bool is_file_open(FileId file) const = 0;

  /// Returns whether the file has a readable descriptor or a mapping.
  virtual bool has_readers(FileId file) const = 0;

  /// Returns whether a mapping may have changes that only the kernel can read.
  virtual bool may_be_mapped(FileId file) const = 0;

  /// Returns whether `handle` belongs to a descriptor of `file`.
  virtual bool has_handle(FileId file, FileHandle handle) const = 0;

  /// Records that the process that opened `handle` has emptied its file, has written through it,
  /// or has synced it.
  virtual void record_handle_emptying(FileHandle handle) = 0;
  virtual void record_handle_write(FileHandle handle) = 0;
  virtual void record_handle_sync(FileHandle handle) = 0;

  /// Stores the changes that mappings have made in `range`. Call it before writing it.
  virtual Task<Status> write_back_pages(FileRange range) = 0;

  /// Makes mappings show other nodes' changes, as an `open`, `stat` or lock on the mount does.
  virtual Task<Status> revalidate_pages(FileId file) = 0;

  /// Brings the kernel's size and pages up to date after a write to `range`.
  virtual Task<Status> report_write(FileRange range) = 0;
};

}  // namespace mayfly
