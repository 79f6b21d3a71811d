#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace mayfly::bench {

/// Returns the colon-separated entries of MAYFLY_MOUNTS, or else MAYFLY_ROOT. Fails if both are
/// unset or empty.
Result<std::vector<std::string>> get_default_directories();

struct LauncherTask {
  uint64_t index = 0;
  uint64_t count = 0;
};

/// Returns this process's position among the tasks that Open MPI, a PMI launcher or srun started.
/// Fails if no launcher's variables are set, or if one is not a number.
Result<LauncherTask> get_launcher_task();

}  // namespace mayfly::bench
