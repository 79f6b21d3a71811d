#pragma once

#include "daemon/cleanup_list.h"

namespace mayfly {

/// Returns the path of the link that starts this program as the wrapper of launcher/srun_wrapper.h.
std::filesystem::path get_srun_link_path(const std::filesystem::path& state_directory);

/// Creates that link unless it exists. Does nothing outside a Slurm job.
Status install_srun_wrapper(const CleanupList& cleanup_list,
                            const std::filesystem::path& state_directory);

}  // namespace mayfly
