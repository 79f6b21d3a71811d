#include "staging/job/drain.h"

#include "base/task_group.h"
#include "staging/precopy/result_restorer.h"

namespace mayfly::staging {
namespace {

constexpr Duration kRoleInterval = 200ms;
constexpr Duration kReplyDelay = 200ms;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kUrgencyInterval = 1s;
constexpr Duration kMinEstimateInterval = 2s;
constexpr Duration kMaxEstimateInterval = 2min;
/// Left for the final stage-out, and for errors of the estimate.
constexpr Duration kUrgencyMargin = 2min;
constexpr int kUrgencyFactor = 2;

struct SetDrainPhase {
  static constexpr std::string_view kName = "staging.SetDrainPhase";
  static constexpr Channel kChannel = Channel::kMetadata;

  AdvanceDrain request;
};

struct QueryDrainLeader {
  static constexpr std::string_view kName = "staging.QueryDrainLeader";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = DrainState;

  AdvanceDrain request;
};

/// Gives the drain's archive calls the priority of a staging command, for a few seconds.
struct PromoteDrain {
  static constexpr std::string_view kName = "staging.PromoteDrain";
  static constexpr Channel kChannel = Channel::kMetadata;
};

}  // namespace

/// The drain, for as long as this node leads it under one lease.
class Drain::Leader {
 public:
  explicit Leader(Drain& drain)
      : context_(drain.environment_, drain.worker_, drain.coordinator_, *drain.plan_, drain.phase_,
                 [&drain] { return drain.is_leader(); }) {
    for (const Transfer& transfer : context_.plan.transfers) {
      if (transfer.is_checkpoint) {
        checkpoints_.emplace_back(context_, transfer, results_);
      } else if (!transfer.precopy_directory.empty()) {
        results_.emplace_back(context_, transfer);
      }
    }
  }

  DrainContext& get_context() { return context_; }
  bool has_ended() const { return has_ended_; }

  Task<> run_drain() {
    TaskGroup urgency(context_.environment.executor);
    urgency.spawn(keep_promoting());
    urgency.spawn(watch_end_time());
    urgency.spawn(serve_backlog_request());
    TaskGroup tasks(context_.environment.executor);
    tasks.spawn(distribute_index());
    for (ResultDrain& results : results_) tasks.spawn(results.run_passes());
    for (CheckpointDrain& checkpoint : checkpoints_) tasks.spawn(checkpoint.run_generations());
    std::ignore = co_await tasks.join();
    has_ended_ = true;
    context_.changed.notify_all();
    std::ignore = co_await urgency.join();
  }

  Task<DrainState> wait_for_state(AdvanceDrain request) {
    const TimePoint deadline = context_.environment.executor.get_time() + kReplyDelay;
    is_backlog_requested_ = is_backlog_requested_ || request.saves_backlog;
    while (request.phase != DrainPhase::kRunning && !is_complete(request.phase) &&
           request.path_offset == 0 && co_await context_.changed.wait(deadline)) {
    }
    DrainState state{.is_complete = is_complete(request.phase),
                     .progress_count = context_.progress_count,
                     .messages = context_.get_messages(request.last_message_id),
                     .backlog = backlog_};
    if (index_status_ && !*index_status_ && request.phase == DrainPhase::kRestored)
      state.error = "cannot index the earlier results: " + index_status_->get_error().to_string();
    for (const CheckpointDrain& checkpoint : checkpoints_) {
      if (!checkpoint.get_error().empty()) state.error = checkpoint.get_error();
    }
    add_uncommitted_paths(request.path_offset, state);
    co_return state;
  }

 private:
  void add_uncommitted_paths(uint64_t path_offset, DrainState& state) const {
    constexpr size_t kMaxPageBytes = 64 * kKiB;
    size_t byte_count = 0;
    uint32_t checkpoint_index = 0;
    for (const CheckpointDrain& checkpoint : checkpoints_) {
      const std::vector<std::string>& paths = checkpoint.get_uncommitted_paths();
      UncommittedFiles files{checkpoint_index++, {}, checkpoint.lacks_only_logs()};
      for (size_t index = path_offset - std::min(path_offset, state.uncommitted_path_count);
           index < paths.size() && byte_count < kMaxPageBytes; ++index) {
        byte_count += files.paths.emplace_back(paths[index]).size() + sizeof(std::string);
      }
      state.uncommitted_path_count += paths.size();
      if (!files.paths.empty()) state.uncommitted_files.push_back(std::move(files));
    }
  }

  bool is_complete(DrainPhase phase) {
    if (!context_.is_active()) return false;
    if (phase != DrainPhase::kRestored) return has_ended_;
    if (!index_status_ || !std::ranges::all_of(results_, &ResultDrain::is_ready)) return false;
    return std::ranges::all_of(checkpoints_, [](const CheckpointDrain& checkpoint) {
      return checkpoint.is_ready() || checkpoint.has_failed();
    });
  }

  Task<Status> distribute_index() {
    index_status_ = co_await distribute_result_index(context_);
    context_.changed.notify_all();
    co_return {};
  }

  Task<Status> keep_promoting() {
    const StagingEnvironment& environment = context_.environment;
    while (context_.is_active() && !has_ended_) {
      // Before and after COMMAND, the job waits for the drain.
      if (is_urgent_ || is_backlog_requested_ || context_.get_phase() != DrainPhase::kRunning) {
        for (const NodeId node : get_participants(environment)) {
          environment.endpoint.send(node, PromoteDrain{});
        }
      }
      co_await context_.sleep_within_phase(kUrgencyInterval);
    }
    co_return {};
  }

  Task<Status> serve_backlog_request() {
    while (context_.is_active() && !context_.has_command_ended() && !is_backlog_requested_) {
      co_await context_.sleep_within_phase(kUrgencyInterval);
    }
    const bool is_saved = is_command_running() && co_await save_backlog();
    // The successor of an inactive leader gets the request again.
    if (context_.is_active()) backlog_ = is_saved ? BacklogState::kSaved : BacklogState::kFailed;
    co_return {};
  }

  bool is_command_running() {
    return context_.is_active() && context_.get_phase() == DrainPhase::kRunning;
  }

  Task<bool> save_backlog() {
    const Executor& executor = context_.environment.executor;
    for (const CheckpointDrain& checkpoint : checkpoints_) {
      // The current round ends, and then one that has begun after the request.
      const uint64_t expected_count = checkpoint.get_round_count() + 2;
      const TimePoint deadline = executor.get_time() + 2 * checkpoint.get_commit_duration() +
                                 Duration(context_.plan.policy.archive_timeout_ns);
      while (checkpoint.get_round_count() < expected_count) {
        const bool has_failed = !checkpoint.get_error().empty() || executor.get_time() > deadline;
        if (has_failed || !is_command_running()) co_return false;
        co_await context_.sleep_within_phase(kRoleInterval);
      }
    }
    for (ResultDrain& results : results_) {
      // The loss of a node fails single files.
      if (co_await results.save_closed_files()) continue;
      if (!co_await results.save_closed_files()) co_return false;
    }
    co_return true;
  }

  Task<Status> watch_end_time() {
    Executor& executor = context_.environment.executor;
    int64_t end_time_ns = 0;
    Duration backlog_time{};
    for (TimePoint estimate_time = executor.get_time();
         context_.is_active() && !context_.has_command_ended();) {
      if (std::exchange(end_time_ns, context_.plan.end_time_ns) != end_time_ns) {
        is_urgent_ = false;
        estimate_time = executor.get_time();
      }
      const Duration remaining_time(end_time_ns - executor.get_wall_time_ns());
      if (end_time_ns != 0 && !is_urgent_) {
        if (executor.get_time() >= estimate_time && remaining_time > kUrgencyMargin) {
          backlog_time = co_await estimate_backlog_time();
          estimate_time =
              executor.get_time() +
              std::clamp(remaining_time / 32, kMinEstimateInterval, kMaxEstimateInterval);
        }
        is_urgent_ = remaining_time < kUrgencyFactor * backlog_time + kUrgencyMargin;
        if (is_urgent_ && backlog_time != Duration::zero()) show_urgency(remaining_time);
      }
      co_await context_.sleep_within_phase(kRoleInterval);
    }
    co_return {};
  }

  Task<Duration> estimate_backlog_time() {
    Duration time{};
    for (ResultDrain& results : results_) {
      time = std::max(time, co_await results.estimate_remaining_time());
    }
    for (const CheckpointDrain& checkpoint : checkpoints_) {
      time = std::max(time, checkpoint.get_commit_duration());
    }
    co_return time;
  }

  void show_urgency(Duration remaining_time) {
    context_.add_message("urgency", kWarningInterval,
                         fmt::format("the job ends in {} s, so saving its results takes priority",
                                     std::max(remaining_time, Duration::zero()) / 1s));
  }

  DrainContext context_;
  std::list<ResultDrain> results_;
  std::list<CheckpointDrain> checkpoints_;
  std::optional<Status> index_status_;
  BacklogState backlog_ = BacklogState::kPending;
  bool is_backlog_requested_ = false;
  bool is_urgent_ = false;
  bool has_ended_ = false;
};

Drain::Drain(const StagingEnvironment& environment, Worker& worker, Coordinator& coordinator,
             const std::optional<StageOutPlan>& plan)
    : environment_(environment), worker_(worker), coordinator_(coordinator), plan_(plan) {
  Endpoint& endpoint = environment.endpoint;
  endpoint.handle_messages<SetDrainPhase>(
      [this](NodeId, const SetDrainPhase& message) { set_phase(message.request.phase); });
  endpoint.handle_calls<QueryDrainLeader>(
      [this](CallContext&, QueryDrainLeader query) { return serve_request(query.request); });
  endpoint.handle_messages<PromoteDrain>(
      [this](NodeId, PromoteDrain) { environment_.throttle.promote_drain(5 * kUrgencyInterval); });
}

Drain::~Drain() = default;

NodeId Drain::find_leader() const {
  const View& view = environment_.membership.get_view();
  return std::ranges::min(get_plan_holders(environment_), {}, [&](NodeId node) {
    return std::pair(handover_.has_resigned(node), view.get_lease_id(node).value);
  });
}

bool Drain::is_leader() const {
  return plan_ && !handover_.is_resigning() && find_leader() == environment_.endpoint.get_self();
}

Task<Result<DrainState>> Drain::advance_drain(AdvanceDrain request) {
  if (!is_node_available(environment_.membership)) co_return Error{kNotServing};
  for (const NodeId node : get_plan_holders(environment_)) {
    environment_.endpoint.send(node, SetDrainPhase{request});
  }
  co_return co_await environment_.endpoint.call(
      find_leader(), QueryDrainLeader{request},
      {.deadline = environment_.executor.get_time() + kCallTimeout});
}

Task<Result<DrainState>> Drain::serve_request(AdvanceDrain request) {
  set_phase(request.phase);
  if (phase_ == DrainPhase::kAbandoned) co_return DrainState{.is_complete = true};
  update_leader();
  const std::shared_ptr<Leader> leader = leader_;
  if (!leader || !leader->get_context().is_active()) co_return Error{kNotServing};
  co_return co_await leader->wait_for_state(request);
}

void Drain::set_phase(DrainPhase phase) {
  if (phase <= phase_) return;
  if (std::exchange(phase_, phase) == DrainPhase::kIdle) {
    environment_.executor.spawn(monitor_role());
  }
  if (leader_) leader_->get_context().changed.notify_all();
}

void Drain::update_leader() {
  if (leader_ && plan_) leader_->get_context().plan.end_time_ns = plan_->end_time_ns;
  // A predecessor on this node has ended first, so that the two do not write the same files.
  if (leader_ && leader_->has_ended() && !leader_->get_context().is_active()) leader_.reset();
  if (leader_ || phase_ == DrainPhase::kIdle || phase_ == DrainPhase::kAbandoned ||
      !is_node_available(environment_.membership) || !is_leader()) {
    return;
  }
  leader_ = std::make_shared<Leader>(*this);
  handover_.poll_mounts(*plan_);
  role_ = handover_.begin_role();
  environment_.executor.spawn(run_leader(leader_));
}

Task<> Drain::run_leader(std::shared_ptr<Leader> leader) {
  co_await leader->run_drain();
  role_.reset();
}

/// Its calls may never return, so its successor fences them like those of an evicted leader.
void Drain::abandon_hung_leader() {
  HangDetector& hang_detector = worker_.get_scheduler().get_hang_detector();
  if (!role_ || !handover_.is_resigning() || !hang_detector.is_hung() ||
      leader_->get_context().is_active()) {
    return;
  }
  hang_detector.abandon_drain();
  role_.reset();
}

Task<> Drain::monitor_role() {
  while (phase_ != DrainPhase::kAbandoned) {
    if (plan_) {
      for (const Transfer& transfer : plan_->transfers) worker_.get_locks().keep_locked(transfer);
    }
    update_leader();
    if (leader_ && !leader_->has_ended() && plan_) handover_.poll_mounts(*plan_);
    abandon_hung_leader();
    co_await sleep_for(kRoleInterval);
  }
}

}  // namespace mayfly::staging
