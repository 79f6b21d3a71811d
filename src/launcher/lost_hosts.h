#pragma once

// Slurm removes a dead node from a job, but the job's variables keep its first size, for which a
// later srun would wait for ever. And it places tasks on a node whose data process has died.

#include <set>

#include "daemon/spawned_process.h"
#include "daemon/store_access.h"

namespace mayfly {

/// What the supervisors of a store say. The host names have no domain.
struct HostSurvey {
  std::set<std::string> supervised_hosts;  ///< Their supervisors are not known to have exited.
  std::set<std::string> serving_hosts;     ///< A supervisor has answered, and has a data process.
  std::set<std::string> dead_mount_hosts;  ///< The others of which a supervisor has answered.
  std::set<std::string> store_hosts;       ///< Of all ranks. An excluded rank's is empty.
};

std::string remove_domain(const std::string& host_name);

/// Returns the hosts of the ranks that are not excluded. In a Slurm job, they have Slurm's names.
std::set<std::string> list_host_names(const NodeTable& nodes);

HostSurvey survey_hosts(const StoreAccess& store);

/// Returns the `arguments` of the program `srun`, and changes this process's variables, such that
/// the step fits the job's remaining nodes and avoids dead mounts. It keeps its task count.
Result<CommandLine> avoid_lost_hosts(const std::string& srun, CommandLine arguments,
                                     const HostSurvey& survey);

}  // namespace mayfly
