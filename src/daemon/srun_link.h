#pragma once

#include "daemon/cleanup_list.h"

namespace mayfly {

/// Returns the path of the link that starts this program as the wrapper of launcher/srun_wrapper.h.
std::filesystem::path get_srun_link_path(const std::filesystem::path& state_directory);

/// Return the paths of the links that start it as the scripts of launcher/srun_scripts.h.
std::filesystem::path get_srun_prolog_path(const std::filesystem::path& state_directory);
std::filesystem::path get_srun_epilog_path(const std::filesystem::path& state_directory);

/// Creates these links unless they exist. Does nothing outside a Slurm job.
Status install_srun_wrapper(const CleanupList& cleanup_list,
                            const std::filesystem::path& state_directory);

}  // namespace mayfly
