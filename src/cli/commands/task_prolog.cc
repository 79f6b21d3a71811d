#include "cli/commands/task_prolog.h"

#include <unistd.h>

#include <algorithm>

#include "cli/commands/preload.h"
#include "cli/exit_codes.h"
#include "client/preload/worker_variables.h"
#include "daemon/slurm_client.h"
#include "daemon/state_directory.h"
#include "daemon/system.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr const char* kPrologVariable = "SLURM_TASK_PROLOG";

/// A container may lack this program, and Slurm would then start no task.
bool may_use_container(const std::vector<std::string>& srun_arguments) {
  for (const char* name : {"SLURM_CONTAINER", "PYXIS_CONTAINER_IMAGE", "PYXIS_CONTAINER_NAME"}) {
    if (!get_variable(name).empty()) return true;
  }
  return std::ranges::any_of(
      srun_arguments, [](const std::string& word) { return word.starts_with("--container"); });
}

bool has_node_without_daemon() {
  const Result<StoreAccess> store = load_store(get_variable("MAYFLY_STATE_DIR"));
  return store && std::ranges::count_if(store->nodes, std::not_fn(&NodeDescription::is_excluded)) <
                      get_initial_node_count();
}

}  // namespace

void enable_task_prolog(const std::vector<std::string>& srun_arguments) {
  const Result<std::string> library = find_preload_library();
  const Result<std::filesystem::path> executable = get_executable_path();
  if (!library || !executable || get_variable("LD_PRELOAD").find(*library) != std::string::npos ||
      get_variable(preload::kCheckedRootVariable).empty() || may_use_container(srun_arguments) ||
      !has_node_without_daemon()) {
    return;
  }
  ::setenv(kPrologVariable, executable->c_str(), /*replace=*/0);
}

std::optional<int> run_task_prolog(std::string_view program) {
  if (program.empty() || program != get_variable(kPrologVariable)) return std::nullopt;
  Result<SpawnedProcess> check = SpawnedProcess::start(
      {"/bin/true"}, {.before_exec = [](pid_t) { std::ignore = enable_preload(); }});
  const bool has_passed = check && check->wait_for_exit() != kExitStoreFailed;
  // Slurm discards standard error, and executes the lines of standard output.
  ::dprintf(STDOUT_FILENO, "unset %s\n", kPrologVariable);
  if (has_passed) return kExitSuccess;
  ::dprintf(STDOUT_FILENO,
            "print mayfly: the task is not started on %s, where MAYFLY_ROOT may lead to the local "
            "disk; unset %s if it does not use that path\n",
            get_local_host_name().c_str(), preload::kCheckedRootVariable);
  return kExitStoreFailed;
}

}  // namespace mayfly
