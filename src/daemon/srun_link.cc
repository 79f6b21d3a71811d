#include "daemon/srun_link.h"

#include <unistd.h>

#include "daemon/slurm_client.h"
#include "daemon/system.h"

namespace mayfly {

std::filesystem::path get_srun_link_path(const std::filesystem::path& state_directory) {
  return state_directory / "wrappers/srun";
}

std::filesystem::path get_srun_prolog_path(const std::filesystem::path& state_directory) {
  return state_directory / "wrappers/mayfly-srun-prolog";
}

std::filesystem::path get_srun_epilog_path(const std::filesystem::path& state_directory) {
  return state_directory / "wrappers/mayfly-srun-epilog";
}

Status install_srun_wrapper(const CleanupList& cleanup_list,
                            const std::filesystem::path& state_directory) {
  if (find_slurm_job().id.empty()) return {};
  const std::filesystem::path wrapper = get_srun_link_path(state_directory);
  ASSIGN_OR_RETURN(const std::filesystem::path program, get_executable_path());
  RETURN_IF_ERROR(cleanup_list.create_directories(wrapper.parent_path()));
  for (const std::filesystem::path& link :
       {get_srun_prolog_path(state_directory), get_srun_epilog_path(state_directory), wrapper}) {
    RETURN_IF_ERROR(cleanup_list.add_path(link));
    if (::symlink(program.c_str(), link.c_str()) != 0 && errno != EEXIST)
      return make_system_error(errno, "cannot create " + link.string());
  }
  return {};
}

}  // namespace mayfly
