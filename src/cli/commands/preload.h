#pragma once

#include "daemon/spawned_process.h"

namespace mayfly {

/// Returns the path of the preload library, which lies in the `lib` beside this program's `bin`.
Result<std::string> find_preload_library();

/// Adds that library to LD_PRELOAD.
Status enable_preload();

/// Implements `mayfly exec`. Returns only on failure, with the exit code.
int execute_with_preload(const CommandLine& command);

}  // namespace mayfly
