#include "daemon/srun_link.h"

#include <unistd.h>

#include "daemon/slurm_client.h"
#include "daemon/system.h"

namespace mayfly {

std::filesystem::path get_srun_link_path(const std::filesystem::path& state_directory) {
  return state_directory / "wrappers/srun";
}

Status install_srun_wrapper(const CleanupList& cleanup_list,
                            const std::filesystem::path& state_directory) {
  if (find_slurm_job().id.empty()) return {};
  const std::filesystem::path wrapper = get_srun_link_path(state_directory);
  ASSIGN_OR_RETURN(const std::filesystem::path program, get_executable_path());
  RETURN_IF_ERROR(cleanup_list.create_directories(wrapper.parent_path()));
  RETURN_IF_ERROR(cleanup_list.add_path(wrapper));
  if (::symlink(program.c_str(), wrapper.c_str()) != 0 && errno != EEXIST)
    return make_system_error(errno, "cannot create " + wrapper.string());
  return {};
}

}  // namespace mayfly
