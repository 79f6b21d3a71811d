#pragma once

#include "daemon/spawned_process.h"

namespace mayfly {

/// Adds the preload library, which lies in the `lib` beside this program's `bin`, to LD_PRELOAD.
Status enable_preload();

/// Implements `mayfly exec`. Returns only on failure, with the exit code.
int execute_with_preload(const CommandLine& command);

}  // namespace mayfly
