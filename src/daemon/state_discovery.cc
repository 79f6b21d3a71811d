#include "daemon/state_discovery.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include <absl/strings/numbers.h>

#include "daemon/processes.h"
#include "daemon/state_directory.h"
#include "daemon/system.h"

namespace mayfly {
namespace {

/// JOB:PATH, where JOB is a result of `find_job_variable`.
constexpr const char* kExportVariable = "MAYFLY_EXPORTED_FOR";

/// Not below TMPDIR, which can differ between the nodes and the steps of one job.
std::string get_default_prefix() { return fmt::format("/tmp/mayfly-{}-", ::geteuid()); }

/// Returns this user's directories in /tmp whose paths begin with `prefix`.
std::vector<std::string> list_own_directories(const std::string& prefix) {
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/tmp", error), end; entry != end;
       entry.increment(error)) {
    const std::string& path = entry->path().native();
    struct statx status = {};
    // Sends no request if the path is a FUSE mount.
    if (path.starts_with(prefix) &&
        ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC,
                STATX_TYPE | STATX_UID, &status) == 0 &&
        S_ISDIR(status.stx_mode) && status.stx_uid == ::geteuid()) {
      paths.push_back(path);
    }
  }
  return paths;
}

/// sbatch sets this variable, and srun only passes it on.
bool is_started_by_batch_script(const VariableLookup& get_value) {
  return get_value("ENVIRONMENT") == "BATCH";
}

std::string find_job_id(const VariableLookup& get_value) {
  for (const char* name : kJobIdVariables) {
    if (std::string job_id = get_value(name); !job_id.empty()) return job_id;
  }
  return {};
}

uint32_t find_last_restart_count(const std::string& prefix) {
  uint32_t last_count = 0;
  for (const std::string& path : list_own_directories(prefix)) {
    if (uint32_t count = 0; absl::SimpleAtoi(path.substr(prefix.size()), &count))
      last_count = std::max(last_count, count);
  }
  return last_count;
}

}  // namespace

void export_state_directory(const std::filesystem::path& path) {
  if (get_state_directory_variable(get_variable) == path.string()) return;
  ::setenv(kStateDirectoryVariable, path.c_str(), 1);
  ::setenv(kExportVariable, fmt::format("{}:{}", find_job_variable(), path.string()).c_str(), 1);
}

std::string get_state_directory_variable(const VariableLookup& get_value) {
  std::string path = get_value(kStateDirectoryVariable);
  const std::string record = get_value(kExportVariable);
  if (!record.ends_with(":" + path)) return path;
  const std::string job = record.substr(0, record.size() - path.size() - 1);
  const size_t separator = job.find('=');
  const bool is_in_batch_job = is_started_by_batch_script(get_value);
  if (separator == std::string::npos)
    return is_in_batch_job && !find_job_id(get_value).empty() ? "" : path;
  const std::string name = job.substr(0, separator);
  if (name == "JOB_ID" && !is_in_batch_job) return path;  // Scripts use that name too.
  const std::string job_id = get_value(name.c_str());
  return job_id.empty() || job_id == job.substr(separator + 1) ? path : "";
}

std::filesystem::path find_default_state_directory(const VariableLookup& get_value) {
  std::string job_id = find_job_id(get_value);
  if (job_id.empty()) return get_default_prefix() + "default";
  std::ranges::replace(job_id, '/', '_');
  const std::string path = get_default_prefix() + job_id;
  // A node that was cut off may still have the directory of a requeued job's earlier attempt.
  if (std::string count = get_value("SLURM_RESTART_COUNT"); !count.empty()) {
    std::ranges::replace(count, '/', '_');
    return path + "." + count;
  }
  // Slurm gives the count only to the batch script, not to a step that is started from outside.
  const uint32_t count =
      is_started_by_batch_script(get_value) ? 0 : find_last_restart_count(path + ".");
  return count == 0 ? path : fmt::format("{}.{}", path, count);
}

void resume_cleanup_of_other_jobs(const std::filesystem::path& own_path) {
  if (!own_path.native().starts_with(get_default_prefix())) return;
  for (const std::string& path : list_own_directories(get_default_prefix())) {
    if (path != own_path) StateDirectory::resume_cleanup(path);
  }
}

}  // namespace mayfly
