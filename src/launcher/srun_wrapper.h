#pragma once

// slurmstepd enters a task's directory, and opens its output files, while its real user is still
// root. FUSE refuses that, and the task then runs in /tmp, or not at all, while srun exits with 0.
// So a job's PATH starts with a link named `srun` to this program, which makes the tasks change
// their directory themselves, and refuses what it cannot correct. It also applies
// launcher/unguarded_hosts.h and launcher/srun_scripts.h.

#include <filesystem>

#include "daemon/cleanup_list.h"
#include "daemon/spawned_process.h"

namespace mayfly {

/// Adds the link to PATH if it exists, and makes the preload library call it for any other srun.
void enable_srun_wrapper(const std::filesystem::path& state_directory);

/// Returns the command that runs the real srun with the effect that `arguments` ask for.
Result<CommandLine> rewrite_srun_command(CommandLine arguments);

}  // namespace mayfly
