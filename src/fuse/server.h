#pragma once

#include <memory>

#include "base/file_descriptor.h"
#include "fs/file_system.h"
#include "fuse/kernel_files.h"
#include "runtime/threaded_executor.h"

namespace mayfly {

class FileCache;

/// Serves a `Mount` from a `FileSystem`. The executor's I/O threads read each request, run it as a
/// task and write its reply.
///
/// Stop the executor before destroying the server. Pending calls then fail with EIO, and later ones
/// with ENOTCONN.
class FuseServer {
 public:
  /// Starts serving `device`, using at most `memory_bytes` (`MemoryBudget::front_end_bytes`) for
  /// request buffers and the records of mapped pages. Thread-safe.
  static Result<std::unique_ptr<FuseServer>> create(ThreadedExecutor& executor,
                                                    FileSystem& file_system, FileCache& file_cache,
                                                    FileDescriptor device, uint64_t memory_bytes);

  virtual ~FuseServer() = default;

  virtual KernelFiles& get_kernel_files() = 0;
};

}  // namespace mayfly
