#pragma once

#include <set>

#include "daemon/options.h"
#include "daemon/spawned_process.h"
#include "daemon/state_discovery.h"

namespace mayfly {

enum class Launcher : uint8_t {
  kLocal,
  kMpi,  ///< Open MPI's mpirun.
  kSlurm,
  kCustom,  ///< See `LaunchOptions::launcher_command`.
};

/// In a `LaunchOptions::launcher_command`, this stands for the node count.
inline constexpr std::string_view kNodeCountPlaceholder = "{nodes}";

/// Implements `--launcher auto`.
Launcher detect_launcher(const VariableLookup& get_value);

/// Returns the `launcher_command` for Hydra, the launcher of MPICH and its derivatives.
std::string make_hydra_command(std::string_view program, uint32_t node_count);

/// Returns whether the first `mpirun` in the directories of `search_path` is a link to Hydra.
bool is_mpirun_hydra(const std::string& search_path);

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
  CommandLine launcher_arguments;       ///< Added to those of the launcher.
  bool allows_unguarded_hosts = false;  ///< See launcher/unguarded_hosts.h.
  bool uses_all_job_nodes = false;      ///< The node count is the default.
  bool has_lost_nodes =
      false;  ///< Slurm has removed nodes from the job, and the count is the rest.
  /// Shell text that starts one task on each node from the words that follow it.
  std::string launcher_command;
};

/// Slurm removes a dead node from the job, but not from its variables. This lowers a default node
/// count. With --min-nodes, the node keeps its rank.
void omit_lost_nodes(LaunchOptions& options);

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
