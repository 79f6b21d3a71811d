#pragma once

#include <filesystem>
#include <memory>

#include "frontend/fuse/mount/mount_descriptors.h"
#include "frontend/fuse/operations/client_mutations.h"
#include "frontend/fuse/operations/kernel_files.h"
#include "fs/api/file_system.h"
#include "runtime/executor/threaded_executor.h"
#include "storage/memory_budget.h"

namespace mayfly {

class ClientMemory;
class FileCache;
class Membership;
class ReadMount;

/// Serves a `Mount` from a `FileSystem`. The executor's I/O threads read each request, run it as a
/// task and write its reply.
///
/// Stop the executor before destroying the server. Pending calls then fail with EIO, and later ones
/// with ENOTCONN.
class FuseServer {
 public:
  /// Starts serving the `descriptors` of the mount at `directory`, within the `front_end_bytes` and
  /// `mapped_page_bytes` of `budget`. Call it outside the executor.
  static Result<std::unique_ptr<FuseServer>> create(
      ThreadedExecutor& executor, FileSystem& file_system, FileCache& file_cache,
      Membership& membership, ClientMemory& client_memory, MountDescriptors descriptors,
      const std::filesystem::path& directory, const MemoryBudget& budget);

  virtual ~FuseServer() = default;

  virtual KernelFiles& get_kernel_files() = 0;

  /// Returns null if there is none.
  virtual ReadMount* get_read_mount() = 0;
  virtual ClientMutations& get_client_mutations() = 0;
};

}  // namespace mayfly
