#pragma once

#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "frontend/fuse/operations/kernel_files.h"
#include "fs/api/file_system.h"
#include "runtime/executor/threaded_executor.h"
#include "storage/memory_budget.h"

namespace mayfly {

class ClientMemory;
class FileCache;
class Membership;

/// Serves a `Mount` from a `FileSystem`. The executor's I/O threads read each request, run it as a
/// task and write its reply.
///
/// Stop the executor before destroying the server. Pending calls then fail with EIO, and later ones
/// with ENOTCONN.
class FuseServer {
 public:
  /// Starts serving `device`, which is mounted at `directory`, within the `front_end_bytes` and
  /// `mapped_page_bytes` of `budget`. Call it outside the executor.
  static Result<std::unique_ptr<FuseServer>> create(
      ThreadedExecutor& executor, FileSystem& file_system, FileCache& file_cache,
      Membership& membership, ClientMemory& client_memory, FileDescriptor device,
      const std::filesystem::path& directory, const MemoryBudget& budget);

  virtual ~FuseServer() = default;

  virtual KernelFiles& get_kernel_files() = 0;
};

}  // namespace mayfly
