#include "bench/group.h"

#include <sys/resource.h>

#include <algorithm>
#include <cstdlib>

#include "bench/child_process.h"
#include "bench/worker.h"

namespace mayfly::bench {
namespace {

/// The coordinator has a connection for each rank. A limit that stays too low fails accept(2).
void raise_descriptor_limit() {
  rlimit limit = {};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

Status check_midpoint_phase(const Workload& workload, const std::string& name) {
  std::vector<std::string> names;
  std::ranges::transform(workload.phases, std::back_inserter(names), &Phase::name);
  if (name.empty() || std::ranges::find(names, name) != names.end()) return {};
  return make_error(EINVAL, "--midpoint-phase '{}' is not one of {}", name, fmt::join(names, ", "));
}

int connect_and_run_worker(const Workload& workload, const GroupOptions& options, uint64_t index) {
  const auto client = MessageClient::connect(
      options.coordinator_address,
      std::chrono::steady_clock::now() + options.coordinator.startup_timeout, options.peer_timeout);
  if (!client) {
    print_error(client.get_error());
    return EXIT_FAILURE;
  }
  const uint64_t directory_index = index * options.directories.size() / options.process_count;
  const Registration registration = {.workload = workload.description,
                                     .group_index = options.group_index,
                                     .process_index = index,
                                     .process_count = options.process_count,
                                     .directory_index = directory_index,
                                     .directory = options.directories[directory_index]};
  run_worker(**client, registration, workload);
}

Result<std::vector<ChildProcess>> start_workers(const Workload& workload,
                                                const GroupOptions& options) {
  std::vector<ChildProcess> workers;
  for (uint64_t index = 0; index < options.process_count; ++index) {
    const auto run_child = [&] { return connect_and_run_worker(workload, options, index); };
    ASSIGN_OR_RETURN(ChildProcess worker, ChildProcess::start(run_child));
    workers.push_back(std::move(worker));
  }
  return workers;
}

/// Waits for all of `workers` and returns the first failure.
Status wait_for_exits(std::vector<ChildProcess>& workers, uint64_t group_index) {
  Status result;
  for (ChildProcess& worker : workers) {
    if (const Status status = worker.wait_for_exit(); !status && result) {
      result = make_error(EIO, "a worker of group {} {}", group_index, status.get_error().message);
    }
  }
  return result;
}

Status wait_for_command(Result<ChildProcess>& process, const std::string& command) {
  RETURN_IF_ERROR(process);
  if (const Status status = process->wait_for_exit(); !status) {
    return make_error(EIO, "--midpoint-command '{}' {}", command, status.get_error().message);
  }
  return {};
}

}  // namespace

Result<RunReport> run_coordinator_group(const Workload& workload, GroupOptions options) {
  RETURN_IF_ERROR(check_midpoint_phase(workload, options.coordinator.midpoint_phase));
  raise_descriptor_limit();
  ASSIGN_OR_RETURN(const auto server,
                   MessageServer::listen(options.coordinator_address, options.peer_timeout));
  options.coordinator_address.port = server->get_port();
  ASSIGN_OR_RETURN(auto workers, start_workers(workload, options));

  std::optional<Result<ChildProcess>> command;
  options.coordinator.local_process_count = options.process_count;
  options.coordinator.on_midpoint = [&] {
    command.emplace(ChildProcess::start_shell(options.midpoint_command));
  };
  ASSIGN_OR_RETURN(RunReport report, coordinate_run(*server, workload, options.coordinator));
  if (command) RETURN_IF_ERROR(wait_for_command(*command, options.midpoint_command));
  RETURN_IF_ERROR(wait_for_exits(workers, options.group_index));
  return report;
}

Status run_worker_group(const Workload& workload, const GroupOptions& options) {
  ASSIGN_OR_RETURN(auto workers, start_workers(workload, options));
  return wait_for_exits(workers, options.group_index);
}

}  // namespace mayfly::bench
