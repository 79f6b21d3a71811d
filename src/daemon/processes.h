#pragma once

// Finds the processes of a job on this host. Reading an environment can wait for the page fault of
// its process, so the caller must not serve a mount.

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <string>
#include <vector>

namespace mayfly {

std::vector<pid_t> list_processes();

/// Returns 0 if `pid` has no parent in this PID namespace, or has been reaped.
pid_t read_parent_process_id(pid_t pid);

/// Returns the children of `parent` whose process names begin with `name_prefix`.
std::vector<pid_t> find_child_processes(pid_t parent, std::string_view name_prefix = {});

inline constexpr std::array kJobIdVariables = {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "JOB_ID"};

/// Returns NAME=VALUE of the variable that identifies this process's batch job, or an empty string.
std::string find_job_variable();

/// Returns `starttime` of proc_pid_stat(5), or 0 if the process has exited.
uint64_t read_start_ticks(const std::filesystem::path& process_directory);

/// Returns whether process `pid` was started with all `variables`, which have the form NAME=VALUE.
bool has_variables(pid_t pid, const std::vector<std::string>& variables);

/// Returns whether this process is in a batch job of which only Mayfly runs on this host.
bool has_job_left_host();

/// Returns false only if this user has no process, apart from Mayfly's own, that has `mount` as its
/// MAYFLY_ROOT, or that is younger than the caller and may belong to its job. Blocks for a second
/// at most.
bool may_have_workers(const std::string& mount);

/// Kills this user's processes of this Slurm job that have `mount` as their MAYFLY_ROOT,
/// except those that had it before the store began, such as the batch script.
/// Does nothing outside a Slurm job. Blocks for a few seconds at most.
void kill_workers(const std::string& mount);

}  // namespace mayfly
