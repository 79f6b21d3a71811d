#pragma once

#include <filesystem>
#include <memory>

#include "base/executor.h"
#include "base/file_descriptor.h"
#include "base/result.h"
#include "storage/disk.h"

namespace mayfly {

/// Creates an empty file without a name in `directory`, with direct I/O if the file system supports
/// it. The kernel frees the file when its last descriptor closes. Takes constant time and starts no
/// thread. The descriptor is close-on-exec. An error names `directory` and the cause.
Result<FileDescriptor> open_disk_file(const std::filesystem::path& directory);

/// Returns a `Disk` on `file`, which grows in large steps up to `max_bytes`. Its threads, apart
/// from the first, start on demand, and complete operations with `executor.post`. Destroy it after
/// the executor's tasks and before the executor.
std::unique_ptr<Disk> create_file_disk(Executor& executor, FileDescriptor file, uint64_t max_bytes);

struct DiskFile {
  FileDescriptor descriptor;
  uint64_t free_bytes = 0;  ///< Its part of its file system's free space.
};

/// Returns how many bytes a disk on all `files` can hold.
uint64_t get_striped_capacity(std::span<const DiskFile> files);

/// As `create_file_disk`, for a disk that is striped over `files`.
std::unique_ptr<Disk> create_striped_file_disk(Executor& executor, std::vector<DiskFile> files,
                                               uint64_t max_bytes);

}  // namespace mayfly
