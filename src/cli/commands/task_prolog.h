#pragma once

// A Slurm node without a daemon may lack the block of its mount path too. Tasks without the preload
// library get that library's check of the mount from a task prolog, which is this program.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace mayfly {

/// Sets the prolog for the srun that this process becomes, if its tasks need the check and can run
/// this program.
void enable_task_prolog(const std::vector<std::string>& srun_arguments);

/// Returns the exit code if `program`, which was started without arguments, is the prolog.
std::optional<int> run_task_prolog(std::string_view program);

}  // namespace mayfly
