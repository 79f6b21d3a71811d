#include "daemon/supervisor.h"

#include <csignal>
#include <mutex>
#include <thread>

#include <spdlog/spdlog.h>

#include "base/commit_reserve.h"
#include "base/stoppable_sleep.h"
#include "cluster/membership/leases/exit_notice.h"
#include "daemon/background_log.h"
#include "daemon/bring_up.h"
#include "daemon/control_server.h"
#include "daemon/job_notices.h"
#include "daemon/launcher_loss.h"
#include "daemon/mpi_session.h"
#include "daemon/node_announcer.h"
#include "daemon/oom_priority.h"
#include "daemon/processes.h"
#include "daemon/state_discovery.h"
#include "runtime/tcp/tcp_transport.h"

namespace mayfly {
namespace {

/// A signal to all daemons ends them within this time of each other.
constexpr Duration kTerminationSkew = 2s;
constexpr Duration kStorePollInterval = 1s;
/// All supervisors ask the same few nodes. The end of a plan that runs is announced without delay.
constexpr Duration kPlanPollInterval = 5s;
/// Polls are counted, so that a suspension of the job does not end the wait.
constexpr int kMaxStalledPollCount = 12;
/// The data process would die with a supervisor whose allocation has failed.
constexpr uint64_t kCommitReserveBytes = 48 * kMiB;

/// Sends the exit notice of a node's data process in the background.
class ExitAnnouncement {
 public:
  ~ExitAnnouncement() {
    if (executor_) executor_->stop();
  }

  Status start_sending(const StoreAccess& store, const NodeDescription& node) {
    TcpTransportOptions options{.self = node.rank};
    std::vector<uint32_t> host_indexes;
    for (const NodeDescription& peer : store.nodes) {
      options.addresses.push_back(peer.transport.to_string());
      host_indexes.push_back(peer.host_index);
    }
    ASSIGN_OR_RETURN(Listener unused_listener, open_listener(node.transport.host, {}));
    ASSIGN_OR_RETURN(executor_, ThreadedExecutor::create());
    ASSIGN_OR_RETURN(transport_, create_tcp_transport(
                                     *executor_, std::move(unused_listener.socket),
                                     derive_transport_secret(store.secret, host_indexes), options));
    executor_->run_callback([&] {
      endpoint_.emplace(*executor_, *transport_, node.rank);
      executor_->spawn(send_notice(store.nodes.size(), node.incarnation));
    });
    return {};
  }

 private:
  Task<> send_notice(uint32_t node_count, Incarnation incarnation) {
    // The last other member needs the notice, however long it is paused.
    std::ignore = co_await announce_exit(*endpoint_, node_count, incarnation, kNoDeadline);
  }

  std::unique_ptr<ThreadedExecutor> executor_;
  std::unique_ptr<Transport> transport_;
  std::optional<Endpoint> endpoint_;
};

class Supervisor {
 public:
  Supervisor(std::unique_ptr<LocalNode> node, const DaemonOptions& options,
             const TerminationSignals& signals, std::optional<MessagePipe> task)
      : signals_(signals),
        task_(std::move(task)),
        options_(options),
        self_(node->store.nodes[options.rank.value]),
        node_(std::move(node)),
        server_(std::move(node_->supervisor_listener.socket), ControlService::kSupervisor,
                node_->store.secret, 0, [this] {
                  return ControlServer::make_session<SupervisorRequest>(
                      [this](const auto& request, const Responder& respond) {
                        const std::lock_guard lock(mutex_);
                        serve_request(request, respond);
                      });
                }) {
    announcer_.emplace(
        options, [this] { return copy_store(); },
        [this](const NodeDescription& peer) {
          const std::lock_guard lock(mutex_);
          record_node(peer);
        });
  }

  void wait_for_teardown() {
    const Ending ending = supervise_data_process();
    if (ending == Ending::kTeardown) return;

    has_data_process_ = false;
    node_->data_process = nullptr;
    ExitAnnouncement announcement;
    const Status status = announcement.start_sending(copy_store(), self_);
    if (ending == Ending::kCrash) {
      spdlog::error("the data process {} of rank {} has died", self_.pid, self_.rank);
    }
    if (!status) spdlog::warn("no exit notice: {}", status.get_error().to_string());
    // Whoever terminates a daemon that was started by hand waits for its exit. A launcher's task
    // stays, because a scheduler would kill the cleanup process with it.
    const bool must_exit = ending == Ending::kTerminated && !options_.launch_monitor;
    if (wait_for_store_end(ending,
                           must_exit ? get_steady_time() + kTerminationSkew : kNoDeadline)) {
      return;
    }
    const std::lock_guard lock(mutex_);
    if (!is_teardown_requested_) node_->should_abandon_mount = true;
  }

  void tear_down_node() {
    announcer_.reset();
    replacement_watcher_ = {};
    if (should_kill_workers_) kill_workers(self_.mount);
    std::unique_lock lock(mutex_);
    has_data_process_ = false;
    std::unique_ptr<LocalNode> node = std::move(node_);
    lock.unlock();
    node = nullptr;
    server_.stop_listening();  // A successor binds the port as soon as it has the reply.
    lock.lock();
    for (const Responder& respond : teardown_responders_) respond(encode(Status()));
  }

 private:
  using Responder = ControlServer::Responder;

  enum class Ending : uint8_t {
    kTeardown,    ///< The store ends.
    kTerminated,  ///< A signal ends this node, and perhaps no other.
    kCrash,
  };

  /// Keeps the mount failing. Returns false if the store still runs at `deadline`.
  bool wait_for_store_end(Ending ending, TimePoint deadline) {
    for (Duration delay = kStorePollInterval / 16; get_steady_time() < deadline; delay *= 2) {
      if (ending == Ending::kCrash || delay > kStorePollInterval) delay = kStorePollInterval;
      wait_for_input({signals_.get_descriptor()}, get_steady_time() + delay);
      const int signal_number = signals_.take_signal();
      if (is_teardown_requested_) return true;
      if (signal_number != 0) begin_grace_period();
      // The command of `mayfly run` must get errors from the mount for as long as it runs.
      if (ending == Ending::kCrash && node_->state->is_slot_locked(kOwnerSlot)) continue;
      const Result<NodeTable> search = find_running_store(copy_store(), signals_.get_descriptor());
      const bool is_terminated = ending == Ending::kTerminated ||
                                 (signal_count_ > 0 && get_steady_time() >= grace_deadline_);
      if (search.get_code() == ESRCH) return true;
      if (search || !is_terminated) continue;
      if (have_most_nodes_exited(search) || has_job_left_host()) return true;
    }
    return false;
  }

  Ending supervise_data_process() {
    const int event_descriptor = node_->data_process->get_event_descriptor();
    TimePoint poll_time = kNoDeadline;
    while (true) {
      const int descriptor =
          wait_for_input({signals_.get_descriptor(), event_descriptor}, poll_time);
      if (descriptor == event_descriptor) {
        const Result<DataProcessMessage> message = node_->data_process->receive_message();
        if (!message) return Ending::kCrash;
        if (std::holds_alternative<TearDownNode>(*message)) {
          if (signal_count_ > 0) should_kill_workers_ = true;
          return Ending::kTeardown;
        }
        if (std::holds_alternative<ReportReplacement>(*message)) {
          replacement_watcher_ =
              std::jthread([this](const std::stop_token& stop) { end_with_store(stop); });
        } else {
          handle_notice(std::get<SupervisorNotice>(*message), self_, copy_store());
        }
        continue;
      }
      const int signal_number = signals_.take_signal();
      if (is_teardown_requested_) return Ending::kTeardown;
      if (options_.is_detached && signal_number == kLauncherLossSignal) {
        record_launcher_loss();
      } else if (signal_number != 0) {
        begin_grace_period();
      }
      if (get_steady_time() >= grace_deadline_ && !is_needed_by_job()) return Ending::kTerminated;
      const TimePoint now = get_steady_time();
      poll_time = now < grace_deadline_ ? grace_deadline_ : now + kPlanPollInterval;
    }
  }

  /// No node table lists a replaced node, so it gets no teardown request. Until the store has
  /// ended, its mount keeps failing.
  void end_with_store(const std::stop_token& stop) {
    StoreAccess store = copy_store();
    store.nodes[self_.rank.value].supervisor = {};
    while (store.refresh_nodes().get_code() != ESRCH) {
      if (!sleep_unless_stopped(stop, kStorePollInterval)) return;
    }
    request_teardown();
  }

  void request_teardown() {
    is_teardown_requested_ = true;
    ::kill(::getpid(), SIGTERM);
  }

  void begin_grace_period() {
    if (++signal_count_ == 1) {
      grace_deadline_ = get_steady_time() + options_.settings.grace_period.value_or(0s);
    }
    report_job_event({self_}, copy_store().secret, JobEvent::kTerminationSignal);
    plan_scope_ = get_job_scope();
  }

  /// A signal to a daemon that was started by hand may be meant for this node alone.
  PlanScope get_job_scope() const {
    return options_.launch_monitor ? PlanScope::kAnyJob : PlanScope::kResults;
  }

  /// mpirun ends all tasks when its own host fails. Under a scheduler, the same happens at the end
  /// of the job, and nothing else then ends the store of `mayfly up`.
  void record_launcher_loss() {
    if (task_ && was_task_terminated(*task_) && options_.launch_monitor && signal_count_ == 0 &&
        find_job_variable().empty()) {
      plan_scope_ = PlanScope::kAnyStore;
    }
    task_.reset();
  }

  /// Returns whether `mayfly run`, or the daemons in its place, will end the store.
  bool is_needed_by_job() {
    const PlanProgress progress = query_plan_progress(copy_store(), self_.rank, plan_scope_);
    stalled_poll_count_ = progress == PlanProgress::kStalled ? stalled_poll_count_ + 1 : 0;
    return progress != PlanProgress::kAbsent && stalled_poll_count_ < kMaxStalledPollCount;
  }

  StoreAccess copy_store() {
    const std::lock_guard lock(mutex_);
    return node_->store;
  }

  /// Requires `mutex_`.
  void record_node(const NodeDescription& node) {
    if (!node_->store.merge_node(node)) return;
    const Status status = node_->state->save_store(node_->store);
    if (!status) spdlog::warn("{}", status.get_error().to_string());
  }

  void serve_request(const DescribeStore&, const Responder& respond) {
    if (!node_) return respond(encode(Status(Error{ECONNREFUSED})));
    respond(
        encode(Result<StoreDescription>(StoreDescription{node_->store.nodes, has_data_process_})));
  }

  void serve_request(const GetSignalCount&, const Responder& respond) {
    respond(encode(Result<uint32_t>(signal_count_.load())));
  }

  void serve_request(const DetectWorkers&, const Responder& respond) const {
    respond(encode(Result<bool>(may_have_workers(self_.mount))));
  }

  void serve_request(const DetectDataProcess&, const Responder& respond) const {
    respond(encode(Result<bool>(has_data_process_.load())));
  }

  void serve_request(const AnnounceNode& request, const Responder& respond) {
    if (!node_) return respond(encode(Status(Error{ECONNREFUSED})));
    record_node(request.node);
    NodeTable nodes = node_->store.nodes;
    std::erase_if(nodes, std::not_fn(&NodeDescription::is_restarted));
    respond(encode(Result<NodeTable>(std::move(nodes))));
  }

  void serve_request(const TearDownNode& request, const Responder& respond) {
    if (request.should_kill_workers) should_kill_workers_ = true;
    teardown_responders_.push_back(respond);
    request_teardown();
  }

  void serve_request(const ReplaceNode& request, const Responder& respond) {
    if (request.rank != self_.rank) return respond(encode(Status()));  // The port was reused.
    if (!has_data_process_) {
      if (node_) node_->should_abandon_mount = true;
      return serve_request(TearDownNode{}, respond);
    }
    respond(encode(Status(make_error(EEXIST, "duplicate rank {}: it is running as process {} on {}",
                                     self_.rank, self_.pid, self_.host_name))));
  }

  const TerminationSignals& signals_;
  std::optional<MessagePipe> task_;  ///< Of a detached supervisor, until the task has ended.
  const DaemonOptions& options_;
  const NodeDescription self_;
  std::atomic<bool> has_data_process_ = true;
  std::atomic<bool> is_teardown_requested_ = false;
  std::atomic<bool> should_kill_workers_ = false;
  std::atomic<uint32_t> signal_count_ = 0;
  TimePoint grace_deadline_;  ///< In the past until the first termination signal.
  PlanScope plan_scope_ = get_job_scope();
  int stalled_poll_count_ = 0;
  std::mutex mutex_;  ///< Guards changes of `node_`, its `store`, and `teardown_responders_`.
  std::unique_ptr<LocalNode> node_;
  std::vector<Responder> teardown_responders_;
  ControlServer server_;
  std::optional<NodeAnnouncer> announcer_;
  std::jthread replacement_watcher_;
};

}  // namespace

Status run_supervisor(const DaemonOptions& options) {
  block_warning_signals();
  if (options.launch_monitor) block_stop_signals();  // Otherwise it may belong to a terminal.
  std::optional<MessagePipe> task;
  if (options.is_detached) {
    ASSIGN_OR_RETURN(task, detach_from_launcher());
  }
  const TerminationSignals signals;
  ASSIGN_OR_RETURN(const Secret secret, options.secret_file.empty()
                                            ? Secret::take_from_environment(kSecretVariable)
                                            : Secret::load_file(options.secret_file));
  reset_inherited_oom_score();
  resume_cleanup_of_other_jobs(options.settings.state_directory);
  ASSIGN_OR_RETURN(std::unique_ptr<LocalNode> node, bring_up_node(options, secret, signals));
  // The launch monitor now ends srun, which has forwarded standard error so far.
  if (options.launch_monitor && !get_variable("SLURM_STEP_ID").empty()) {
    ::dup2(node->log.get(), STDERR_FILENO);
  }
  if (options.launch_monitor && options.is_detached) {
    remove_task_session_directory(node->state->get_cleanup_list());
  }
  start_background_log();
  start_worker_scanner();
  if (read_commit_limit()) {
    const Status status = create_commit_reserve({.release_bytes = kCommitReserveBytes});
    if (!status) spdlog::warn("{}", status.get_error().to_string());
  }
  if (!options.launch_monitor) {
    spdlog::info("rank {} is ready at {}", options.rank,
                 node->store.nodes[options.rank.value].mount);
  }
  Supervisor supervisor(std::move(node), options, signals, std::move(task));
  supervisor.wait_for_teardown();
  supervisor.tear_down_node();
  return {};
}

}  // namespace mayfly
