#include "daemon/mpi_session.h"

#include <unistd.h>

#include "daemon/system.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

/// Spares a `directory` whose name Open MPI has not chosen.
void remove_session_directory(const std::filesystem::path& directory,
                              const CleanupList& cleanup_list) {
  const std::filesystem::path parent = directory.parent_path();
  const std::string name = directory.filename();
  std::error_code error;
  if (!parent.filename().native().starts_with("ompi.") ||
      !(name.starts_with("pid.") || name.starts_with("jf.")) ||
      !std::filesystem::exists(directory, error)) {
    return;
  }
  std::ignore = cleanup_list.add_path(parent);
  // The daemons of one host remove it concurrently.
  do {
    std::filesystem::remove_all(directory, error);
  } while (error.value() == ENOENT && std::filesystem::exists(directory, error));
}

std::filesystem::path get_session_base_directory() {
  for (const char* name : {"OMPI_MCA_orte_tmpdir_base", "TMPDIR", "TEMP", "TMP"}) {
    if (const std::string value = get_variable(name); !value.empty()) return value;
  }
  return "/tmp";
}

}  // namespace

void export_session_directory() {
  const std::string session = get_variable(kMpiSessionVariable);
  if (session.empty()) return;
  // Nodes may share a host name or the base directory.
  const std::filesystem::path parent =
      get_session_base_directory() /
      fmt::format("ompi.{}.{}", get_variable("SLURMD_NODENAME"), session);
  ::setenv("OMPI_MCA_orte_top_session_dir", parent.c_str(), /*replace=*/0);
  ::setenv("OMPI_MCA_orte_jobfam_session_dir", (parent / "jf.0").c_str(), /*replace=*/0);
}

void remove_task_session_directory(const CleanupList& cleanup_list) {
  remove_session_directory(get_variable("OMPI_MCA_orte_jobfam_session_dir"), cleanup_list);
}

void remove_mpirun_session_directory(pid_t mpirun_pid, const CleanupList& cleanup_list) {
  const std::string full_name = get_local_host_name();
  // The parameter orte_keep_fqdn_hostnames selects one of them.
  for (const std::string& host_name : {full_name, full_name.substr(0, full_name.find('.'))}) {
    const std::string path = fmt::format("ompi.{}.{}/pid.{}", host_name, ::geteuid(), mpirun_pid);
    remove_session_directory(get_session_base_directory() / path, cleanup_list);
  }
}

}  // namespace mayfly
