#include "daemon/launcher_loss.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>

#include "daemon/spawned_process.h"
#include "daemon/system.h"
#include "staging/job/plan_holders.h"

namespace mayfly {
namespace {

[[noreturn]] void run_launcher_task(pid_t supervisor_pid, const MessagePipe& supervisor) {
  ::prctl(PR_SET_NAME, "mayfly-task");
  const sigset_t signals = make_signal_set({SIGTERM, SIGINT, SIGCHLD});
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  int status = 0;
  while (::waitpid(supervisor_pid, &status, WNOHANG) == 0) {
    const int number = ::sigwaitinfo(&signals, nullptr);
    if (number < 0 || number == SIGCHLD) continue;
    supervisor.send_message("terminated");
    ::kill(supervisor_pid, SIGCONT);  // A stopped supervisor would never end.
    ::_exit(get_signal_exit_code(number));
  }
  ::_exit(WIFSIGNALED(status) ? get_signal_exit_code(WTERMSIG(status)) : WEXITSTATUS(status));
}

/// Returns the holders of the plan in the first view.
std::vector<NodeId> list_first_holders(const StoreAccess& store) {
  std::vector<uint32_t> domain_ids(store.nodes.size());
  std::ranges::transform(store.nodes, domain_ids.begin(), &NodeDescription::first_domain_id);
  return staging::select_plan_holders(View(std::move(domain_ids), /*shard_count=*/0));
}

}  // namespace

Result<MessagePipe> detach_from_launcher() {
  ASSIGN_OR_RETURN(auto ends, MessagePipe::create_pair());
  const pid_t task_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(errno, "cannot fork the supervisor");
  if (pid > 0) run_launcher_task(pid, ends.first);
  ::setsid();
  if (!get_variable(kHeldStepVariable).empty()) return std::move(ends.second);
  std::signal(kLauncherLossSignal, SIG_DFL);  // nohup leaves it ignored.
  ::prctl(PR_SET_PDEATHSIG, kLauncherLossSignal);
  if (::getppid() != task_pid) return Error{ESRCH, "the launcher's task has ended"};
  return std::move(ends.second);
}

bool was_task_terminated(const MessagePipe& task) {
  return wait_for_input({task.get_descriptor()}, get_steady_time()) >= 0 && task.receive_message();
}

PlanProgress get_plan_progress(const std::vector<Result<NodeReport>>& reports, PlanScope scope) {
  size_t reply_count = 0;
  size_t exit_count = 0;
  bool has_plan = false;
  for (const Result<NodeReport>& report : reports) {
    if (!report) {
      if (is_process_gone(report.get_error())) ++exit_count;
      continue;
    }
    const bool holds_plan = scope == PlanScope::kAnyStore || report->has_stage_out_plan ||
                            (scope == PlanScope::kAnyJob && report->has_job);
    if (holds_plan && (report->has_lease || report->is_sole_survivor)) {
      return PlanProgress::kPending;
    }
    ++reply_count;
    has_plan |= holds_plan;
  }
  if (!has_plan && (reply_count > 0 || exit_count == reports.size())) return PlanProgress::kAbsent;
  return 2 * exit_count < reports.size() ? PlanProgress::kPending : PlanProgress::kStalled;
}

PlanProgress query_plan_progress(const StoreAccess& store, NodeId rank, PlanScope scope) {
  const Result<NodeReport> own_report =
      call_server(store.nodes[rank.value].get_control_address(), store.secret, GetNodeReport{}, {});
  std::vector<Address> holders;
  for (const NodeId holder : own_report ? own_report->plan_holders : list_first_holders(store)) {
    holders.push_back(store.nodes[holder.value].get_control_address());
  }
  return get_plan_progress(call_servers(holders, store.secret, GetNodeReport{}, {}), scope);
}

}  // namespace mayfly
