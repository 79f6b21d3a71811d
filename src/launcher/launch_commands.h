#pragma once

#include <functional>
#include <set>

#include "daemon/options.h"
#include "daemon/spawned_process.h"

namespace mayfly {

enum class Launcher : uint8_t { kLocal, kMpi, kSlurm };

/// Returns the value of an environment variable, or an empty string.
using VariableLookup = std::function<std::string(const char* name)>;

/// Implements `--launcher auto`.
Launcher detect_launcher(const VariableLookup& get_value);

/// Returns whether `selection`, a value of Open MPI's parameter `plm`, lets mpirun use srun.
bool permits_slurm_component(std::string_view selection);

/// Where an srun step runs one task each.
struct StepNodes {
  uint32_t count = 0;  ///< 0 leaves it to srun.
  std::set<std::string> excluded_names;
  std::vector<std::string> usable_names;  ///< Is empty if unknown, or if all nodes are usable.
};

struct LaunchOptions {
  Launcher launcher = Launcher::kLocal;
  ClusterSettings settings;
  CommandLine launcher_arguments;       ///< Added to those of srun or mpirun.
  bool allows_unguarded_hosts = false;  ///< See launcher/unguarded_hosts.h.
};

/// Returns the commands that start `executable` as the daemons: one for each rank with the local
/// launcher, and otherwise one for all. `step_nodes` replaces the node count.
std::vector<CommandLine> make_launch_commands(const LaunchOptions& options,
                                              const std::string& executable,
                                              const Address& launch_monitor,
                                              const std::optional<StepNodes>& step_nodes = {});

/// Returns srun with the options for a step of Mayfly's own, and without a command.
CommandLine make_srun_command(const StepNodes& nodes);

/// Returns the srun command for a task of launcher/slurm_tasks.h. `words` begin with its name.
CommandLine make_task_command(const std::string& executable, const StepNodes& step_nodes,
                              const CommandLine& words);

/// Starts one of these commands, without Slurm's variables for the workers' tasks.
Result<SpawnedProcess> start_launcher(const CommandLine& command, int output_descriptor);

}  // namespace mayfly
