#pragma once

#include <memory>
#include <optional>

#include "frontend/fuse/mount/lease_monitor.h"
#include "frontend/fuse/mount/mount_descriptors.h"
#include "fs/cache/cached_handles.h"
#include "runtime/executor/threaded_executor.h"

namespace mayfly {

class ClientMemory;
class FileCache;

/// A second, read-only FUSE connection without OPEN, FLUSH and RELEASE, on which the client library
/// opens delegated files by `ipc::format_read_name`. The kernel caches those names, so a repeated
/// open and close sends no request. It is attached to no directory. See journal/read-mount.md.
///
/// Stop the executor before destroying it. Methods run on the executor.
class ReadMount : public CachedHandles, public LeaseObserver {
 public:
  struct Components {
    ThreadedExecutor& executor;
    FileSystem& file_system;
    FileCache& file_cache;
    ClientMemory& client_memory;
    PageCache& page_cache;  ///< Of the main mount.
  };

  /// Takes the read mount's part of `descriptors`. Call it outside the executor.
  static Result<std::unique_ptr<ReadMount>> create(const Components& components,
                                                   MountDescriptors& descriptors,
                                                   FileDescriptor id_directory);

  /// These return O_PATH descriptors for clients. Thread-safe. See `IdDirectory`.
  virtual int get_root() const = 0;
  virtual int get_id_directory() const = 0;

  /// Returns a handle if a client may have a descriptor of `file`. Start the call that uses it
  /// before the task suspends.
  virtual std::optional<FileHandle> find_handle(FileId file) const = 0;

  /// Serves `UpdateMount`. Returns whether `update.file` may be open.
  virtual Task<bool> update_mount(MountUpdate update) = 0;
};

}  // namespace mayfly
