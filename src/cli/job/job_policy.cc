#include "cli/job/job_policy.h"

#include <sys/stat.h>
#include <unistd.h>

#include "daemon/slurm_client.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr ControlTimeouts kListingTimeouts{.connect = 1s, .reply = 5s};

std::string find_output_path() {
  struct stat status = {};
  if (::fstat(STDERR_FILENO, &status) != 0 || !S_ISREG(status.st_mode)) return {};
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", STDERR_FILENO), error);
}

}  // namespace

EndingPolicy make_ending_policy(const Arguments& arguments, const LaunchMonitor& monitor) {
  EndingPolicy policy{.grace_period_ns = monitor.get_grace_period().count(),
                      .owner_timeout_ns = arguments.owner_timeout.count(),
                      .kill_wait_ns = monitor.get_kill_wait().count(),
                      .slurm_job = find_slurm_job(),
                      .output_path = find_output_path(),
                      .owner_host_name = get_local_host_name()};
  for (const Transfer& transfer : arguments.transfers) {
    policy.staged_paths.push_back(transfer.store_path);
    policy.has_checkpoint |= transfer.is_checkpoint;
  }
  return policy;
}

Result<DiscardedPaths> query_discarded_paths(const StoreStatus& status, const Secret& secret,
                                             const EndingPolicy& policy) {
  const auto node = std::ranges::find_if(status.nodes, [](const NodeStatus& candidate) {
    return candidate.report.has_lease || candidate.report.is_sole_survivor;
  });
  if (node == status.nodes.end()) return Error{EIO, "no node serves the store"};
  return call_server(node->description.get_control_address(), secret,
                     ListDiscardedPaths{policy.staged_paths}, kListingTimeouts);
}

}  // namespace mayfly
