#include "daemon/launcher_loss.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>

#include "daemon/spawned_process.h"
#include "daemon/system.h"
#include "staging/plan_guard.h"

namespace mayfly {
namespace {

[[noreturn]] void run_launcher_task(pid_t supervisor_pid) {
  ::prctl(PR_SET_NAME, "mayfly-task");
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGCHLD}) ::sigaddset(&signals, number);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  int status = 0;
  while (::waitpid(supervisor_pid, &status, WNOHANG) == 0) {
    const int number = ::sigwaitinfo(&signals, nullptr);
    if (number < 0 || number == SIGCHLD) continue;
    ::kill(supervisor_pid, SIGCONT);  // A stopped supervisor would never end.
    ::_exit(get_signal_exit_code(number));
  }
  ::_exit(WIFSIGNALED(status) ? get_signal_exit_code(WTERMSIG(status)) : WEXITSTATUS(status));
}

}  // namespace

Status detach_from_launcher() {
  block_user_signals();
  const pid_t task_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(errno, "cannot fork the supervisor");
  if (pid > 0) run_launcher_task(pid);
  ::setsid();
  std::signal(kLauncherLossSignal, SIG_DFL);  // nohup leaves it ignored.
  ::prctl(PR_SET_PDEATHSIG, kLauncherLossSignal);
  return ::getppid() == task_pid ? Status() : Error{ESRCH, "the launcher's task has ended"};
}

PlanProgress get_plan_progress(const std::vector<Result<NodeReport>>& reports, PlanScope scope) {
  bool has_reply = false;
  bool has_silent_node = false;
  bool has_plan = false;
  for (const Result<NodeReport>& report : reports) {
    if (!report) {
      has_silent_node |= !is_process_gone(report.get_error());
      continue;
    }
    const bool holds_plan =
        scope == PlanScope::kAnyJob ? report->has_job : report->has_stage_out_plan;
    if (holds_plan && (report->has_lease || report->is_sole_survivor)) {
      return PlanProgress::kPending;
    }
    has_reply = true;
    has_plan |= holds_plan;
  }
  return has_plan || (has_silent_node && !has_reply) ? PlanProgress::kStalled
                                                     : PlanProgress::kAbsent;
}

PlanProgress query_plan_progress(const StoreAccess& store, NodeId rank, PlanScope scope) {
  const Result<NodeReport> own_report =
      call_server(store.nodes[rank.value].get_control_address(), store.secret, GetNodeReport{}, {});
  std::vector<Address> holders;
  for (const NodeDescription& node : store.nodes) {
    if (holders.size() == staging::kPlanHolderCount) break;
    if (own_report && std::ranges::binary_search(own_report->evicted_nodes, node.rank)) continue;
    holders.push_back(node.get_control_address());
  }
  return get_plan_progress(call_servers(holders, store.secret, GetNodeReport{}, {}), scope);
}

}  // namespace mayfly
