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

}  // namespace mayfly
