#pragma once

// Calls of Slurm's command-line clients. Each blocks for a few seconds at most.

#include <optional>
#include <set>
#include <stop_token>

#include "base/result.h"
#include "daemon/spawned_process.h"
#include "staging/job/job_ending.h"

namespace mayfly {

/// Returns the job of this process, from the environment.
SlurmJob find_slurm_job();

/// Returns the first word of the parameter `name` of slurm.conf.
Result<std::string> query_slurm_setting(const std::string& name);

/// Returns KillWait: the time from Slurm's SIGTERM to its SIGKILL.
Result<Duration> query_kill_wait();

/// Returns OverTimeLimit, for which the jobs of `partition` outlive their time limits; a year if it
/// is unlimited.
Result<Duration> query_over_time_limit(const std::string& partition, const std::stop_token& stop);

struct SlurmJobState {
  bool is_terminating = false;  ///< Slurm has sent SIGTERM, and will send SIGKILL.
  int64_t end_time_ns = 0;      ///< The time limit, since the Unix epoch; 0 if there is none.
  bool is_running = false;
};

Result<SlurmJobState> query_job_state(const std::string& job_id, const std::stop_token& stop);

/// Returns the number of nodes with which this process's job began, or 0 outside a job.
uint32_t get_initial_node_count();

/// Returns the nodes of a host file of srun as one expression, without comments and task counts.
std::string parse_host_file(const std::string& text);

/// `node_list` is an expression such as node[1-3] or, if it has a slash, the path of a file.
Result<std::vector<std::string>> expand_node_list(std::string node_list);

/// Returns the nodes that this process's job still has or, if Slurm does not answer, had at first.
Result<std::vector<std::string>> query_node_names();

/// Returns an expression with the nodes of the step SLURM_STEP_ID. For a heterogeneous job, or a
/// step that Slurm does not list, it has all nodes of the job.
Result<std::string> query_step_nodes();

/// Returns the nodes of `node_list` that this process's job has lost, unless the job is ending.
Result<std::vector<std::string>> query_lost_nodes(const std::string& node_list);

/// Returns the standard output of `words`, unless that program fails or times out.
Result<std::string> read_program_output(const CommandLine& words);

/// Returns the nodes on which srun's `output` says that it could not launch its tasks.
std::set<std::string> find_failed_launch_nodes(std::string_view output);

/// Returns true only if Slurm knows the job, and `job.owner_node` is no longer one of its nodes.
bool is_owner_node_removed(const SlurmJob& job);

/// Returns the signal with which to end a process group that may contain an srun of `job`. That is
/// SIGKILL once the owner's node is removed: srun answers SIGTERM by cancelling its step's id,
/// which a requeued job uses again.
int select_srun_signal(const SlurmJob& job);

/// Returns whether the program `srun` takes the word after `option` as that option's value.
bool does_srun_option_need_value(const std::string& srun, const std::string& option);

/// `job_id` may also name a step, as JOB.STEP.
Status cancel_job(const std::string& job_id);

/// Fails for a job with --no-requeue, and for one that is no batch job.
Status requeue_job(const std::string& job_id);

}  // namespace mayfly
