#include "launcher/slurm_tasks.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "daemon/launcher_loss.h"
#include "daemon/mount_block.h"
#include "daemon/mpi_session.h"
#include "daemon/processes.h"

namespace mayfly {
namespace {

constexpr ControlTimeouts kDescriptionTimeouts{.connect = 10s};

Status block_mount(const std::filesystem::path& state_directory, const std::filesystem::path& mount,
                   const std::string& supervisor) {
  const TerminationSignals signals;  // Workers outlive them for the grace period.
  ASSIGN_OR_RETURN(const Address address, parse_address(supervisor));
  ASSIGN_OR_RETURN(const Secret secret, Secret::take_from_environment(kSecretVariable));
  ASSIGN_OR_RETURN(StoreDescription description,
                   call_server(address, secret, DescribeStore{}, kDescriptionTimeouts));
  const StoreAccess store{secret, std::move(description.nodes)};
  std::unique_ptr<StateDirectory> state;
  FileDescriptor claim;
  if (store.get_local_nodes().empty()) {
    ASSIGN_OR_RETURN(state,
                     StateDirectory::acquire(state_directory, get_mount_block_slot(::getpid())));
    ASSIGN_OR_RETURN(claim, block_mount_directory(*state, store, mount));
  }
  ::dprintf(STDOUT_FILENO, "%s\n", kMountBlockConfirmation);
  if (state) hold_mount_block(std::move(state), std::move(claim), state_directory);
  return {};
}

Status wait_for_unblocking(const std::filesystem::path& state_directory) {
  // Closing the directory completes the removal.
  const auto state = StateDirectory::open(state_directory);
  if (state && !(*state)->is_slot_locked(kLaunchMonitorSlot)) {
    poll_until([&] { return (*state)->find_slot_holders().empty(); }, kUnblockTimeout);
  }
  return {};
}

Status hold_step(const CommandLine& command) {
  if (get_variable("SLURM_STEP_ID").empty()) execute_program(command);  // Started by ssh.
  ::setenv(kHeldStepVariable, "1", 1);
  export_session_directory();
  const TerminationSignals signals;
  const BlockedSignals child_exits({SIGCHLD});
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  ASSIGN_OR_RETURN(const SpawnedProcess daemon,
                   SpawnedProcess::start(command, {.blocked_signals = list_warning_signals()}));
  int daemon_status = 0;
  for (bool is_terminated = false;;) {
    int status = 0;
    const pid_t pid = ::waitpid(-1, &status, WNOHANG);
    if (pid < 0) break;
    if (pid == daemon.get_pid()) daemon_status = status;
    if (pid > 0) continue;
    // With proctrack/cgroup, Slurm signals only its tasks. An exit may have added children.
    if (is_terminated) {
      for (const pid_t child : find_child_processes(::getpid())) ::kill(child, SIGTERM);
    }
    wait_for_input({signals.get_descriptor(), child_exits.get_descriptor()});
    child_exits.take_signal();
    is_terminated |= signals.take_signal() != 0;
  }
  if (daemon_status == 0) return {};
  return make_error(ECHILD, "{} ended with the wait status {}", command.front(), daemon_status);
}

}  // namespace

Status run_slurm_task(const CommandLine& words) {
  block_warning_signals();
  block_stop_signals();
  if (words.size() == 4 && words[0] == kBlockMountTask) {
    return block_mount(words[1], words[2], words[3]);
  }
  if (words.size() == 2 && words[0] == kAwaitUnblockTask) return wait_for_unblocking(words[1]);
  if (words.size() > 1 && words[0] == kHoldStepTask) {
    return hold_step({words.begin() + 1, words.end()});
  }
  return make_error(EINVAL, "unknown task '{}'", fmt::join(words, " "));
}

}  // namespace mayfly
