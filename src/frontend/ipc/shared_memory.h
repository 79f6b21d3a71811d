#pragma once

#include "base/file_descriptor.h"
#include "base/result.h"
#include "frontend/ipc/mapping.h"

namespace mayfly::ipc {

enum class ClientAccess : uint8_t { kReadOnly, kReadWrite };

/// Zeroed memory that has no name in any file system, and that no client can resize.
struct SharedMemory {
  /// `name` appears in /proc/PID/maps.
  static Result<SharedMemory> create(const char* name, uint64_t size, ClientAccess access);

  FileDescriptor descriptor;  ///< For clients.
  Mapping mapping;            ///< Writable.
};

}  // namespace mayfly::ipc
