#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/coordinator.h"
#include "bench/network.h"
#include "bench/report.h"
#include "bench/workload.h"

// A group is one invocation of mayfly-bench: a parent process and the workers that it forks. The
// parent of group 0 is the coordinator. Workers never outlive their parent. Both functions fork,
// so call them before starting any thread.

namespace mayfly::bench {

struct GroupOptions {
  /// One for each node of this group. Consecutive workers share a directory.
  std::vector<std::string> directories;
  uint64_t process_count = 0;
  uint64_t group_index = 0;
  Address coordinator_address = {"127.0.0.1", 0};
  std::chrono::seconds peer_timeout = 10s;
  /// A shell command that group 0 starts at the midpoint. The run goes on beside it, waits for it
  /// at the end, and fails if it fails.
  std::string midpoint_command;
  /// `local_process_count` and `on_midpoint` are derived from the fields above.
  CoordinatorOptions coordinator;
};

/// Runs group 0 and returns the report of the whole run.
Result<RunReport> run_coordinator_group(const Workload& workload, GroupOptions options);

/// Runs any other group. Succeeds only if the whole run does.
Status run_worker_group(const Workload& workload, const GroupOptions& options);

}  // namespace mayfly::bench
