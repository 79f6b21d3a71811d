#pragma once

#include <filesystem>
#include <span>

#include "base/file_descriptor.h"
#include "frontend/fuse/mount/notifier.h"
#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {

/// An unlisted directory of the main mount, in which `ipc::format_id_name` names each regular file.
/// A client uses it for the calls that a descriptor of the read mount cannot serve. Its names never
/// change their meaning, so the kernel may cache them. Thread-safe.
class IdDirectory {
 public:
  IdDirectory(Executor& executor, int device, FileSystem& file_system, PageCache& page_cache,
              const Notifier& notifier)
      : executor_(executor),
        device_(device),
        file_system_(file_system),
        page_cache_(page_cache),
        notifier_(notifier) {}

  /// Returns an O_PATH descriptor. The mount at `mount_directory` must be serving requests.
  static Result<FileDescriptor> open_directory(const std::filesystem::path& mount_directory);

  /// Handles `message` and returns true if it concerns the directory.
  bool process_message(std::span<const std::byte> message);

 private:
  Task<> serve_lookup(uint64_t request_id, FileId file);

  Executor& executor_;
  const int device_;
  FileSystem& file_system_;
  PageCache& page_cache_;
  const Notifier& notifier_;
};

}  // namespace mayfly
