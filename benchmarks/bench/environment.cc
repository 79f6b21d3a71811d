#include "bench/environment.h"

#include <array>
#include <cstdlib>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace mayfly::bench {
namespace {

struct LauncherVariables {
  const char* index;
  const char* count;
};

// Slurm is last, because its variables also reach the tasks of an mpirun inside an allocation.
constexpr std::array<LauncherVariables, 3> kLauncherVariables = {{
    {"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"},
    {"PMI_RANK", "PMI_SIZE"},
    {"SLURM_PROCID", "SLURM_STEP_NUM_TASKS"},
}};

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

Result<uint64_t> get_integer_variable(const char* name) {
  const std::string text = get_variable(name);
  uint64_t value = 0;
  if (absl::SimpleAtoi(text, &value)) return value;
  return make_error(EINVAL, "{}='{}' is not a non-negative integer", name, text);
}

}  // namespace

Result<std::vector<std::string>> get_default_directories() {
  std::vector<std::string> mounts =
      absl::StrSplit(get_variable("MAYFLY_MOUNTS"), ':', absl::SkipEmpty());
  if (!mounts.empty()) return mounts;
  if (const std::string root = get_variable("MAYFLY_ROOT"); !root.empty()) return std::vector{root};
  return make_error(EINVAL, "no DIRECTORY given, and neither MAYFLY_MOUNTS nor MAYFLY_ROOT is set");
}

Result<LauncherTask> get_launcher_task() {
  for (const LauncherVariables& variables : kLauncherVariables) {
    if (get_variable(variables.count).empty()) continue;
    LauncherTask task;
    ASSIGN_OR_RETURN(task.index, get_integer_variable(variables.index));
    ASSIGN_OR_RETURN(task.count, get_integer_variable(variables.count));
    return task;
  }
  return make_error(EINVAL, "--coordinator needs --group and --groups outside srun or mpirun");
}

}  // namespace mayfly::bench
