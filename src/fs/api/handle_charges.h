#pragma once

#include <memory>

#include "fs/api/client_memory.h"
#include "fs/api/file_system.h"

namespace mayfly {

/// Returns `target` with its file handles charged to `memory`, for what the node and a front end
/// keep about them. Without `ClientMemory::has_space`, an open fails with ENFILE before it has any
/// effect, and a lock that would have to wait with ENOLCK.
std::unique_ptr<FileSystem> create_charging_file_system(FileSystem& target, ClientMemory& memory);

}  // namespace mayfly
