#include "cli/job/command_process.h"

#include <fcntl.h>
#include <sys/prctl.h>

#include <csignal>
#include <thread>

#include "cli/exit_codes.h"
#include "cli/job/command_workers.h"

namespace mayfly {
namespace {

constexpr Duration kPollInterval = 10ms;
/// A scheduler signals the processes of a job one by one, within this time.
constexpr Duration kSignalDeliveryTime = 100ms;

bool has_terminal() { return FileDescriptor(::open("/dev/tty", O_RDONLY | O_CLOEXEC)).get() >= 0; }

class CommandSupervisor {
 public:
  CommandSupervisor(const TerminationSignals& signals, const CommandOptions& options)
      : termination_signals_(signals), options_(options) {}

  Result<CommandOutcome> run_to_end(const CommandLine& words) {
    // COMMAND could not install its handler before a pending signal killed it.
    while (const int number = warning_signals_.take_signal()) {
      report_error(make_error(EINTR, "ignoring signal {}, which preceded COMMAND", number), 0);
    }
    ASSIGN_OR_RETURN(command_, SpawnedProcess::start(words, {.has_own_group = has_own_group_,
                                                             .before_exec = options_.before_exec}));
    if (!has_own_group_) workers_.emplace(command_->get_pid());
    while (!command_->has_exited()) supervise_briefly();
    // A signal to all processes may have ended COMMAND before it was handled here.
    if (has_signal()) forward_signals();
    while (is_terminating() && get_steady_time() < kill_time_ && has_workers()) {
      supervise_briefly();
    }
    if (is_terminating()) signal_all_processes(SIGKILL);
    return CommandOutcome{command_->get_exit_code(), is_terminating()};
  }

 private:
  bool is_terminating() const { return kill_time_ != kNoDeadline; }

  bool has_workers() {
    return workers_ ? !workers_->find_processes().empty() : command_->has_group_members();
  }

  void signal_all_processes(int number) {
    const std::set<pid_t> pids = workers_ ? workers_->find_processes() : std::set<pid_t>();
    command_->send_signal(number);
    for (const pid_t pid : pids) {
      ::kill(pid, number);
      ::kill(pid, SIGCONT);
    }
  }

  void start_grace_period() {
    kill_time_ = std::min(kill_time_, get_steady_time() + options_.grace_period);
  }

  bool has_signal() {
    return termination_signals_.is_pending() || warning_signals_.is_pending() ||
           group_probe_.has_received_signal() || job_probe_.has_received_signal();
  }

  void supervise_briefly() {
    wait_for_input({termination_signals_.get_descriptor(), warning_signals_.get_descriptor()},
                   get_steady_time() + kPollInterval);
    if (has_signal()) forward_signals();
    if (const int number = is_terminating() ? 0 : options_.get_ending_signal()) {
      start_grace_period();
      signal_all_processes(number);
    }
    if (get_steady_time() >= kill_time_) signal_all_processes(SIGKILL);
  }

  /// A second copy of a signal would interrupt a handler, and makes mpirun kill its tasks.
  void forward_signals() {
    std::this_thread::sleep_for(kSignalDeliveryTime);
    const std::bitset<NSIG> group_signals = group_probe_.take_signals();
    const std::bitset<NSIG> job_signals = job_probe_.take_signals();
    const std::bitset<NSIG>& delivered_signals = has_own_group_ ? job_signals : group_signals;
    while (const int number = warning_signals_.take_signal()) {
      if (delivered_signals.test(number)) continue;
      if (group_signals.test(number)) {
        signal_all_processes(number);
      } else {
        command_->send_signal_to_leader(number);
      }
    }
    while (const int number = termination_signals_.take_signal()) {
      start_grace_period();
      signal_all_processes(delivered_signals.test(number) ? SIGCONT : number);
    }
  }

  const TerminationSignals& termination_signals_;
  const CommandOptions& options_;
  const BlockedSignals warning_signals_{list_warning_signals()};
  /// A process outside the foreground group could not read the terminal.
  const bool has_own_group_ = !has_terminal();
  SignalProbe group_probe_{/*has_own_group=*/false};
  SignalProbe job_probe_{/*has_own_group=*/true};
  std::optional<SpawnedProcess> command_;
  std::optional<CommandWorkers> workers_;  ///< Is set if COMMAND has no group of its own.
  TimePoint kill_time_ = kNoDeadline;
};

}  // namespace

SignalProbe::SignalProbe(bool has_own_group) : has_own_group_(has_own_group) { start_process(); }

SignalProbe::~SignalProbe() {
  if (process_) process_->kill_and_wait();
}

void SignalProbe::start_process() {
  const auto prepare_child = [parent = ::getpid()](pid_t) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != parent) ::_exit(EXIT_FAILURE);
    ::unsetenv("LD_PRELOAD");
  };
  std::vector<int> signals = list_warning_signals();
  signals.insert(signals.end(), {SIGTERM, SIGINT, SIGHUP, SIGPIPE, SIGXFSZ, SIGXCPU});
  // Another program, so that a search for this one's name or arguments does not match the probe.
  const Result<SpawnedProcess> process = SpawnedProcess::start(
      {"sleep", "infinity"},
      {.has_own_group = has_own_group_, .blocked_signals = signals, .before_exec = prepare_child});
  process_ = process ? std::optional(*process) : std::nullopt;
}

bool SignalProbe::has_received_signal() const {
  return process_ && read_pending_signals(process_->get_pid()).any();
}

std::bitset<NSIG> SignalProbe::take_signals() {
  std::bitset<NSIG> signals;
  if (process_) {
    signals = read_pending_signals(process_->get_pid());
    process_->kill_and_wait();
  }
  start_process();
  return signals;
}

Result<CommandOutcome> run_command(const CommandLine& command, const TerminationSignals& signals,
                                   const CommandOptions& options) {
  return CommandSupervisor(signals, options).run_to_end(command);
}

}  // namespace mayfly
