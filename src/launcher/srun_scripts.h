#pragma once

// srun counts the tasks of a failed node as finished, and exits with 0 if the other tasks do. So
// the wrapper makes this program srun's prolog, which records the step's nodes, and its epilog,
// which kills srun if the job has lost one of them. Exit code 137 is also what srun gives if Slurm
// kills a step because of a failed node.

#include <optional>

#include "daemon/spawned_process.h"

namespace mayfly {

/// Returns an equivalent of `command` with few arguments, which finds its program as Slurm does.
CommandLine pack_arguments(const CommandLine& command);

/// Returns the `arguments` of the program `srun` with these scripts. This process must become srun.
Result<CommandLine> add_srun_scripts(const std::string& srun, CommandLine arguments);

/// Returns nothing unless srun has started this program, with `command_line`, as one of them. Each
/// also runs the user's or the site's script with the step's command, and gives its exit code.
std::optional<int> try_run_srun_script(const CommandLine& command_line);

}  // namespace mayfly
