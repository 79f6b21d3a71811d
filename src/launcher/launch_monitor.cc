#include "launcher/launch_monitor.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <random>

#include <absl/strings/str_split.h>

#include "daemon/fast_networks.h"
#include "daemon/job_notices.h"
#include "daemon/mpi_session.h"
#include "daemon/processes.h"
#include "daemon/slurm_client.h"
#include "daemon/srun_link.h"
#include "launcher/bring_up_tracker.h"
#include "launcher/mount_paths.h"
#include "launcher/reserved_ports.h"
#include "launcher/slurm_tasks.h"
#include "launcher/srun_options.h"
#include "launcher/srun_wrapper.h"
#include "launcher/teardown.h"
#include "runtime/tcp/socket.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr Duration kBringUpPollInterval = 2ms;
constexpr Duration kLauncherPollInterval = 250ms;
constexpr Duration kLauncherExitTimeout = 3s;
constexpr Duration kSearchInterval = 1s;
/// A monitor that is this late with its verdict is blocked in a file system.
constexpr Duration kVerdictTimeout = 5s;
/// A node that joins later, or missed the report, may be the one that runs the plan.
constexpr Duration kExitReportInterval = 5s;
/// Searches are counted, so that a suspension of the job does not end the wait.
constexpr int kMaxUnansweredSearchCount = 10;
constexpr size_t kMaxQuotedLogBytes = 2000;
constexpr size_t kMaxSrunOutputBytes = kMiB;

class MonitorProcess {
 public:
  MonitorProcess(const LaunchOptions& options, MessagePipe owner)
      : options_(options), owner_(std::move(owner)) {}

  void monitor_store() {
    if (const Status status = claim_state_directory(); !status) {
      return owner_.send_message(encode(status).bytes);
    }
    const TimePoint deadline = get_steady_time() + options_.settings.deadline;
    Status status = bring_up_store(deadline);
    if (status) status = block_mount_path();
    if (status && !slurm_step_id_.empty()) end_daemons_srun();
    const Status verdict = status ? block_remote_mount_paths(deadline) : status;
    owner_.send_message(encode(verdict).bytes);
    if (status) {
      if (verdict) wait_for_teardown();
      tear_down_store(*state_, options_.settings.state_directory);
      cancel_remaining_tasks();
      wait_for_remote_unblocking();
      wait_for_launchers();
    }
    stop_launchers();
    if (status) return;
    tear_down_store(*state_, options_.settings.state_directory, {}, /*were_launchers_killed=*/true);
  }

 private:
  Status claim_state_directory() {
    const std::filesystem::path& path = options_.settings.state_directory;
    // Closing an unused directory removes what a killed store has left in it.
    std::ignore = StateDirectory::open(path);
    ASSIGN_OR_RETURN(state_, StateDirectory::acquire(path, kLaunchMonitorSlot));
    if (!state_->find_slot_holders().empty() || !state_->try_lock_slot(kOwnerSlot)) {
      return make_error(EBUSY, "the state directory {} is in use by a running store",
                        path.string());
    }
    return {};
  }

  Status bring_up_store(TimePoint deadline) {
    RETURN_IF_ERROR(raise_descriptor_limit(options_.settings.node_count));
    RETURN_IF_ERROR(
        install_srun_wrapper(state_->get_cleanup_list(), options_.settings.state_directory));
    const Secret secret = Secret::generate();
    secret.export_to_environment(kSecretVariable);
    ASSIGN_OR_RETURN(log_, state_->open_log(options_.settings.log_directory, "launcher.log"));
    if (options_.launcher == Launcher::kMpi && may_omit_nodes()) {
      ::setenv(kMpiSessionVariable,
               fmt::format("{}.{}", find_slurm_job().id, std::random_device{}()).c_str(), 1);
    }
    Status status = launch_daemons(secret, deadline);
    while (status.get_code() == ECHILD && exclude_failed_nodes()) {
      launchers_.clear();
      status = launch_daemons(secret, deadline);
    }
    RETURN_IF_ERROR(status);
    if (options_.launcher == Launcher::kMpi) {
      remove_mpirun_session_directory(launchers_.front().get_pid(), state_->get_cleanup_list());
    }
    return state_->save_store(*launched_store_);
  }

  /// Fails with ECHILD if the launcher exits.
  Status launch_daemons(const Secret& secret, TimePoint deadline) {
    log_start_offset_ = ::lseek(log_.get(), 0, SEEK_END);
    ASSIGN_OR_RETURN(Listener listener, open_monitor_listener(options_));
    std::vector<Listener> fast_listeners;
    if (options_.settings.interface.empty()) {
      fast_listeners = open_fast_listeners(listener.address.host, options_.settings.ports);
    }
    const BringUpTracker tracker(std::move(listener.socket), std::move(fast_listeners), secret,
                                 options_.settings.node_count, deadline);
    ASSIGN_OR_RETURN(const std::string executable, get_executable_path());
    LaunchOptions options = options_;
    std::optional<StepNodes> step_nodes;
    if (may_omit_nodes() || options.has_lost_nodes) {
      ASSIGN_OR_RETURN(step_nodes, select_daemon_nodes(options.launcher_arguments));
      // mpirun would size the store for the usable nodes, and a dead one would have no rank.
      if (options.settings.node_count == 0 && !step_nodes->usable_names.empty()) {
        options.settings.node_count = get_initial_node_count();
      }
    }
    for (const auto& command :
         make_launch_commands(options, executable, listener.address, step_nodes)) {
      ASSIGN_OR_RETURN(const auto launcher, start_launcher(command, log_.get()));
      launchers_.push_back(launcher);
    }
    ASSIGN_OR_RETURN(NodeTable nodes, wait_for_verdict(tracker, deadline));
    launched_store_ = {secret, std::move(nodes)};
    // Outside a job, srun holds the allocation.
    if (uses_slurm_step() && !find_slurm_job().id.empty()) {
      slurm_step_id_ = tracker.get_slurm_step_id();
    }
    return {};
  }

  bool uses_slurm_step() const {
    return options_.launcher == Launcher::kSlurm || options_.launcher == Launcher::kMpi;
  }

  bool may_omit_nodes() const {
    return uses_slurm_step() && options_.settings.min_node_count != 0 &&
           get_initial_node_count() != 0;
  }

  /// srun uses only its last --exclude, so one in `launcher_arguments` gets a merged successor.
  Result<StepNodes> select_daemon_nodes(CommandLine& launcher_arguments) const {
    CommandLine wrapper_command;
    std::string node_list;
    if (options_.launcher == Launcher::kSlurm) {
      for (const auto& option : split_off_command("srun", launcher_arguments, wrapper_command)) {
        if (option.matches('x', "--exclude")) node_list = option.value;
      }
    }
    ASSIGN_OR_RETURN(const auto excluded_names, expand_node_list(node_list));
    StepNodes nodes = find_usable_nodes(excluded_names);
    if (!node_list.empty() && !failed_nodes_.empty()) {
      launcher_arguments.push_back(
          fmt::format("--exclude={}", fmt::join(nodes.excluded_names, ",")));
    }
    std::ranges::copy(wrapper_command, std::back_inserter(launcher_arguments));
    const uint32_t rank_count = options_.settings.node_count;
    const bool shares_hosts =
        options_.launcher == Launcher::kMpi && rank_count > get_initial_node_count();
    // The ranks beyond the count are excluded as missing.
    nodes.count = shares_hosts ? rank_count : std::min(nodes.count, rank_count);
    return nodes;
  }

  /// A step that asks for a node that the job has lost never starts.
  StepNodes find_usable_nodes(const std::vector<std::string>& excluded_names = {}) const {
    StepNodes nodes{.excluded_names = failed_nodes_};
    nodes.excluded_names.insert(excluded_names.begin(), excluded_names.end());
    int64_t count = get_initial_node_count() - std::ssize(failed_nodes_);
    if (Result<std::vector<std::string>> names = query_node_names()) {
      std::erase_if(*names, [&](const auto& name) { return nodes.excluded_names.contains(name); });
      count = std::ssize(*names);
      if (count < get_initial_node_count()) nodes.usable_names = *std::move(names);
    }
    nodes.count = std::max<int64_t>(count, 1);
    return nodes;
  }

  /// srun aborts its whole step if the launch fails on one node. Returns whether to try again.
  bool exclude_failed_nodes() {
    const size_t previous_count = failed_nodes_.size();
    failed_nodes_.merge(
        find_failed_launch_nodes(read_text_at(log_, log_start_offset_, kMaxSrunOutputBytes)));
    return may_omit_nodes() && failed_nodes_.size() > previous_count &&
           failed_nodes_.size() + options_.settings.min_node_count <= get_initial_node_count();
  }

  Status block_mount_path() {
    ASSIGN_OR_RETURN(block_claim_,
                     block_unmounted_path(*launched_store_, state_->get_cleanup_list()));
    return {};
  }

  Status check_unguarded_hosts() const {
    if (options_.allows_unguarded_hosts) return {};
    return Error{EHOSTDOWN,
                 "on a host without a daemon, the mount path may lead to the local disk; start "
                 "workers only on the hosts of the store, and pass --allow-unguarded-hosts"};
  }

  /// On the nodes of the Slurm job that have no daemon. Other launchers cannot reach those.
  Status block_remote_mount_paths(TimePoint deadline) {
    if (options_.launcher == Launcher::kLocal) return {};
    const NodeTable& nodes = launched_store_->nodes;
    const auto included_count =
        std::ranges::count_if(nodes, std::not_fn(&NodeDescription::is_excluded));
    if (get_initial_node_count() == 0 && included_count < std::ssize(nodes))
      return check_unguarded_hosts();
    if (included_count >= get_initial_node_count()) return {};
    const StepNodes step_nodes = find_usable_nodes();
    ASSIGN_OR_RETURN(const std::string executable, get_executable_path());
    const FileDescriptor output(::memfd_create("block-output", MFD_CLOEXEC));
    if (!output) return make_system_error(errno, "cannot create a file for the output of srun");
    const NodeDescription node = launched_store_->get_nearest_node();
    const CommandLine command =
        make_task_command(executable, step_nodes,
                          {kBlockMountTask, options_.settings.state_directory, node.mount,
                           node.supervisor.to_string()});
    has_remote_blocks_ = true;
    ASSIGN_OR_RETURN(SpawnedProcess srun, start_launcher(command, output.get()));
    const auto have_all_confirmed = [&] {
      const std::vector<std::string> parts =
          absl::StrSplit(read_text_at(output, 0, kMaxSrunOutputBytes), kMountBlockConfirmation);
      return parts.size() > step_nodes.count;
    };
    poll_until([&] { return have_all_confirmed() || srun.has_exited() || signals_.is_pending(); },
               (deadline - get_steady_time()) / 2);
    if (!srun.has_exited()) end_srun(srun.get_pid(), [&] { return srun.has_exited(); });
    return have_all_confirmed() ? Status() : check_unguarded_hosts();
  }

  /// The job's next store may mount at the same path.
  void wait_for_remote_unblocking() {
    const Result<std::filesystem::path> executable = get_executable_path();
    // A job that was requeued without this host belongs to another store.
    if (!has_remote_blocks_ || !executable || is_owner_node_removed(find_slurm_job())) return;
    Result<SpawnedProcess> srun =
        start_launcher(make_task_command(*executable, find_usable_nodes(),
                                         {kAwaitUnblockTask, options_.settings.state_directory}),
                       log_.get());
    const auto has_exited = [&] { return srun->has_exited(); };
    if (srun && !poll_until(has_exited, kUnblockTimeout)) end_srun(srun->get_pid(), has_exited);
  }

  /// mpirun exits with its srun.
  void end_daemons_srun() {
    SpawnedProcess& launcher = launchers_.front();
    if (options_.launcher == Launcher::kSlurm) {
      end_srun(launcher.get_pid(), [&] { return launcher.has_exited(); });
      return;
    }
    for (const pid_t srun : find_child_processes(launcher.get_pid(), "srun")) {
      end_srun(srun, [&] { return ::kill(srun, 0) != 0; });
    }
  }

  /// Despite --no-kill, srun kills its whole step when its connection to one node is reset, as
  /// after a reboot, and at SIGTERM. Its helper process does so when srun dies. The tasks need
  /// neither of the two, which form `process_group`.
  void end_srun(pid_t process_group, absl::FunctionRef<bool()> has_exited) {
    const std::vector<Address> addresses = find_listening_addresses(process_group);
    // No member may see the death of the other.
    for (const int number : {SIGSTOP, SIGKILL}) ::kill(-process_group, number);
    poll_until(has_exited, kLauncherExitTimeout);
    srun_ports_.emplace_back(addresses);
  }

  /// Has Slurm end the daemons that the teardown has not reached.
  void cancel_remaining_tasks() const {
    if (slurm_step_id_.empty()) return;
    const auto replies = call_servers(launched_store_->get_supervisor_addresses(),
                                      launched_store_->secret, GetSignalCount{}, {});
    const auto has_exited = [](const auto& reply) {
      return !reply && is_process_gone(reply.get_error());
    };
    const SlurmJob job = find_slurm_job();
    // A job that was requeued without this host uses the step's id again.
    if (std::ranges::all_of(replies, has_exited) || is_owner_node_removed(job)) return;
    std::ignore = cancel_job(fmt::format("{}.{}", job.id, slurm_step_id_));
  }

  Result<NodeTable> wait_for_verdict(const BringUpTracker& tracker, TimePoint deadline) {
    while (wait_for_input({signals_.get_descriptor(), owner_.get_descriptor()},
                          get_steady_time() + kBringUpPollInterval) < 0) {
      // A daemon reports before it exits, so exits are read first.
      const std::optional<Error> exit_error = find_launcher_exit();
      if (auto verdict = tracker.get_verdict()) return *std::move(verdict);
      if (exit_error) return append_launcher_output(*exit_error);
      if (get_steady_time() >= deadline)
        return append_launcher_output(tracker.make_timeout_error());
    }
    return Error{EINTR, "interrupted by a signal"};
  }

  std::optional<Error> find_launcher_exit() {
    siginfo_t child = {};
    ::waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT);
    if (child.si_pid == 0) return std::nullopt;
    // With --min-nodes, rank 0 decides what the exit of another rank means.
    const auto end =
        options_.settings.min_node_count == 0 ? launchers_.end() : launchers_.begin() + 1;
    const auto launcher =
        std::ranges::find_if(launchers_.begin(), end, &SpawnedProcess::has_exited);
    if (launcher == end) return std::nullopt;
    const std::string name = options_.launcher == Launcher::kLocal
                                 ? fmt::format("rank {}", launcher - launchers_.begin())
                                 : "the launcher";
    return make_error(ECHILD, "{} exited with status {}", name, launcher->get_exit_code());
  }

  Error append_launcher_output(Error error) const {
    const std::string text = read_text_at(log_, log_start_offset_, kMaxQuotedLogBytes);
    if (!text.empty()) error.message += "; the launcher's output begins:\n" + text;
    return error;
  }

  void wait_for_teardown() {
    while (!has_store_ended()) {
      const int descriptor = wait_for_input({signals_.get_descriptor(), owner_.get_descriptor()},
                                            get_steady_time() + kLauncherPollInterval);
      if (descriptor < 0) {
        std::ranges::for_each(srun_ports_, &ReservedPorts::close_connections);
        if (is_plan_orphaned()) report_owner_exit();
      } else if (descriptor == signals_.get_descriptor()) {
        signals_.take_signal();
        if (!should_outlive_signal()) return;
      } else if (const Result<std::string> message = owner_.receive_message()) {
        policy_ = *decode<OwnerExitPolicy>(*message);
      } else {
        if (policy_.kill_target != 0) ::kill(policy_.kill_target, SIGKILL);
        if (policy_.action == OwnerExitPolicy::Action::kTearDown) return;
        owner_.close();
        state_->unlock_slot(kOwnerSlot);
      }
    }
  }

  bool has_owner() const { return owner_.get_descriptor() >= 0; }

  bool is_plan_orphaned() const {
    return !has_owner() && policy_.action == OwnerExitPolicy::Action::kStageOut;
  }

  /// A scheduler may signal every process of the job. The owner or the daemons then end the store
  /// once the results are safe. A teardown removes the store's record before it signals.
  bool should_outlive_signal() const {
    return (has_owner() || is_plan_orphaned() || options_.settings.grace_period) &&
           load_store(options_.settings.state_directory).is_ok();
  }

  void report_owner_exit() {
    if (get_steady_time() < next_report_time_) return;
    if (const Result<StoreAccess> store = load_store(options_.settings.state_directory)) {
      report_job_event(store->nodes, store->secret, JobEvent::kOwnerExited);
    }
    next_report_time_ = get_steady_time() + kExitReportInterval;
  }

  /// Daemons can outlive a killed launcher, and restarted ones never had it. A launcher can also
  /// outlive the daemons, while it waits for a node that has lost power.
  /// The search also keeps this host's node table current if no supervisor runs here.
  bool has_store_ended() {
    if (get_steady_time() < next_search_time_) return false;
    const Result<NodeTable> search = state_->refresh_store();
    next_search_time_ = get_steady_time() + kSearchInterval;
    if (search) {
      unanswered_search_count_ = 0;
      return false;
    }
    // While the owner lives, its COMMAND must get errors from the mounts.
    if (has_owner() && state_->get_cleanup_list().has_remaining_mount()) return false;
    if (!have_launchers_exited() && !is_plan_orphaned()) return false;
    // A node without power never answers. The slots prove that no daemon is paused on this host.
    const bool had_local_node = !launched_store_->get_local_nodes().empty();
    const bool is_unanswered =
        state_->find_slot_holders().empty() &&
        (have_most_nodes_exited(search) || (had_local_node && has_job_left_host()));
    unanswered_search_count_ = is_unanswered ? unanswered_search_count_ + 1 : 0;
    return search.get_code() == ESRCH || unanswered_search_count_ == kMaxUnansweredSearchCount;
  }

  bool have_launchers_exited() {
    return std::ranges::count_if(launchers_, &SpawnedProcess::has_exited) == std::ssize(launchers_);
  }

  void stop_launchers() {
    if (have_launchers_exited()) return;
    for (const int signal_number : {select_srun_signal(find_slurm_job()), SIGKILL}) {
      for (const SpawnedProcess& launcher : launchers_) launcher.send_signal(signal_number);
      wait_for_launchers();
    }
  }

  void wait_for_launchers() {
    poll_until([this] { return have_launchers_exited(); }, kLauncherExitTimeout);
  }

  const LaunchOptions& options_;
  MessagePipe owner_;
  const TerminationSignals signals_;
  std::unique_ptr<StateDirectory> state_;
  FileDescriptor block_claim_;  ///< Is closed before `state_` cleans up.
  FileDescriptor log_;
  off_t log_start_offset_ = 0;
  std::vector<SpawnedProcess> launchers_;
  std::set<std::string> failed_nodes_;  ///< Those on which srun could not launch a task.
  std::optional<StoreAccess> launched_store_;
  std::string slurm_step_id_;  ///< Is set if the step runs without its srun.
  std::vector<ReservedPorts> srun_ports_;
  bool has_remote_blocks_ = false;
  OwnerExitPolicy policy_;
  TimePoint next_search_time_;
  TimePoint next_report_time_;
  int unanswered_search_count_ = 0;
};

/// Forks twice. Slurm may signal all descendants of the batch script, and SIGTERM makes srun kill
/// the daemons.
Status start_monitor_process(const LaunchOptions& options, MessagePipe owner) {
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(errno, "cannot fork the launch monitor");
  if (pid == 0) {
    detach_process("mayfly-monitor", owner.get_descriptor());
    // With this duplicate, the owner reads the end of the pipe only once the monitor has exited.
    ::fcntl(owner.get_descriptor(), F_DUPFD_CLOEXEC, 0);
    if (::fork() == 0) MonitorProcess(options, std::move(owner)).monitor_store();
    ::_exit(EXIT_SUCCESS);
  }
  TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
  return {};
}

}  // namespace

Result<Listener> open_monitor_listener(const LaunchOptions& options) {
  const ClusterSettings& settings = options.settings;
  // Any port serves to look up the route.
  const Address self{options.launcher == Launcher::kLocal ? "127.0.0.1" : get_local_host_name(), 1};
  ASSIGN_OR_RETURN(const std::string host, select_local_host(settings.interface, self));
  return open_listener(host, settings.ports);
}

Result<LaunchMonitor> LaunchMonitor::launch_store(LaunchOptions options,
                                                  const TerminationSignals& signals) {
  const Result<Duration> slurm_kill_wait =
      find_slurm_job().id.empty() ? Duration() : query_kill_wait();
  const Duration kill_wait = slurm_kill_wait ? *slurm_kill_wait : Duration();
  std::optional<Duration>& grace_period = options.settings.grace_period;
  // The last third is for the final stage-out.
  if (!grace_period && kill_wait > 0s) grace_period = kill_wait * 2 / 3;
  omit_lost_nodes(options);
  ASSIGN_OR_RETURN(auto ends, MessagePipe::create_pair());
  RETURN_IF_ERROR(start_monitor_process(options, std::move(ends.second)));
  const int pipe = ends.first.get_descriptor();
  const bool is_interrupted =
      wait_for_input({pipe, signals.get_descriptor()},
                     get_steady_time() + options.settings.deadline) == signals.get_descriptor();
  if (is_interrupted) ::shutdown(pipe, SHUT_WR);
  if (wait_for_input({pipe}, get_steady_time() + kVerdictTimeout) < 0) {
    // The monitor cleans up when it resumes and finds the pipe closed.
    return Error{ETIMEDOUT,
                 "bring-up failed: the launch monitor does not respond; the file system of "
                 "--log-dir or --state-dir may hang"};
  }
  const Result<std::string> message = ends.first.receive_message();
  Status verdict =
      message ? *decode<Status>(*message) : Error{ESRCH, "the launch monitor was killed"};
  if (is_interrupted) verdict = Error{EINTR, "interrupted by a signal"};
  if (verdict) {
    const Result<StoreAccess> store = load_store(options.settings.state_directory);
    verdict = store ? check_mount_visibility(*store) : store.get_error();
  }
  if (verdict) {
    return LaunchMonitor(std::move(ends.first), grace_period.value_or(kDefaultGracePeriod),
                         kill_wait);
  }
  ::shutdown(ends.first.get_descriptor(), SHUT_WR);
  while (ends.first.receive_message()) continue;
  if (!message) std::ignore = shut_down_store(options.settings.state_directory);
  return make_error(verdict.get_code(), "bring-up failed: {}", verdict.get_error().to_string());
}

bool LaunchMonitor::has_exited() const {
  return wait_for_input({pipe_.get_descriptor()}, get_steady_time()) >= 0;
}

void LaunchMonitor::set_exit_policy(const OwnerExitPolicy& policy) const {
  pipe_.send_message(encode(policy).bytes);
}

}  // namespace mayfly
