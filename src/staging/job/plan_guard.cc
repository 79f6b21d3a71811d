#include "staging/job/plan_guard.h"

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "staging/job/discarded_paths.h"
#include "staging/job/plan_holders.h"
#include "staging/job/plan_runner.h"

namespace mayfly::staging {
namespace {

/// Holders exchange their states once the owner has been silent for this many ticks.
constexpr size_t kExchangeTickCount = OwnerFailureDetector::kSuspicionTickCount / 2;
constexpr size_t kSchedulerQueryTickCount = 10;
constexpr size_t kAnnouncementTickCount = 15;
constexpr Duration kCallTimeout = 500ms;
constexpr size_t kAnnouncementTryCount = 3;
constexpr size_t kAnnouncementConcurrency = 128;
constexpr Duration kPollInterval = 200ms;
/// A drain without progress for one or two minutes is left to the final stage-out.
constexpr size_t kMaxStalledPollCount = 300;
/// Longer than the supervisor tries to reach the scheduler.
constexpr Duration kSignalTimeout = 90s;

struct ExchangePlan {
  static constexpr std::string_view kName = "staging.ExchangePlan";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = PlanState;

  PlanState state;
};

struct AnnounceFinishedPlan {
  static constexpr std::string_view kName = "staging.AnnounceFinishedPlan";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;
};

}  // namespace

PlanGuard::PlanGuard(const StagingEnvironment& environment, Worker& worker,
                     Coordinator& coordinator)
    : environment_(environment),
      coordinator_(coordinator),
      drain_(environment, worker, coordinator, state_.plan) {
  environment.endpoint.handle_calls<ExchangePlan>(
      [this](CallContext&, ExchangePlan request) -> Task<Result<PlanState>> {
        merge_state(std::move(request.state));
        co_return state_;
      });
  environment.endpoint.handle_calls<AnnounceFinishedPlan>(
      [this](CallContext&, AnnounceFinishedPlan) -> Task<Status> {
        notify_daemon();
        co_return {};
      });
}

Task<Status> PlanGuard::renew_plan(RenewPlan request) {
  merge_state(
      {{.sequence = request.sequence}, std::move(request.plan), std::move(request.ending_policy)});
  const size_t reply_count = co_await exchange_state();
  if (has_begun_final_stage_out()) {
    // The owner waits for as long as it gets `kPlanTakenOver`.
    if (!is_node_available(environment_.membership)) co_return Error{EAGAIN};
    co_return Error{kPlanTakenOver,
                    describe_ending_cause(state_.ending_cause, state_.ending_policy)};
  }
  if (reply_count == 0 && !environment_.membership.is_sole_survivor()) {
    co_return Error{EAGAIN, "no other node confirmed the stage-out plan"};
  }
  co_return {};
}

void PlanGuard::record_event(JobEvent event) {
  detector_.record_event(event, environment_.executor.get_time(), state_.ending_policy);
}

void PlanGuard::merge_state(PlanState state) {
  if (state.version <= state_.version) return;
  state_ = std::move(state);
  detector_.record_heartbeat();
  if (!std::exchange(is_monitoring_, true)) environment_.executor.spawn(monitor_owner());
}

/// Merges states with the holders in both directions. Returns how many other nodes answered.
Task<size_t> PlanGuard::exchange_state() {
  std::vector<NodeId> holders = select_plan_holders(environment_.membership.get_view());
  std::erase(holders, environment_.endpoint.get_self());
  const CallOptions options{.deadline = environment_.executor.get_time() + kCallTimeout};
  size_t reply_count = 0;
  std::ignore =
      co_await run_concurrently(holders.size(), holders.size(), [&](size_t index) -> Task<Status> {
        auto reply =
            co_await environment_.endpoint.call(holders[index], ExchangePlan{state_}, options);
        if (reply) {
          merge_state(*std::move(reply));
          ++reply_count;
        }
        co_return {};
      });
  co_return reply_count;
}

Task<> PlanGuard::monitor_owner() {
  while (state_.plan && !has_notified_daemon_) {
    co_await sleep_for(OwnerFailureDetector::kTickInterval);
    if (state_.version.phase == PlanPhase::kFinished) {
      // The node that ran the plan has died during its announcement.
      detector_.record_tick();
      if (detector_.get_silent_tick_count() > kAnnouncementTickCount) {
        co_await announce_finished_plan();
      }
      continue;
    }
    // An isolated node cannot tell whether the owner is silent.
    if (!is_node_available(environment_.membership)) continue;
    detector_.record_tick();
    if (detector_.get_silent_tick_count() < kExchangeTickCount && !detector_.is_owner_suspected()) {
      continue;
    }
    if (local_owner_token_.use_count() > 1 && state_.version.phase == PlanPhase::kOwned) {
      ++state_.version.local_renewal_count;
      detector_.record_heartbeat();
    }
    // This finds heartbeats that only others received, and gives the plan to new holders.
    co_await exchange_state();
    co_await inspect_silent_owner();
    if (state_.version.phase != PlanPhase::kTakenOver || !is_plan_runner()) continue;
    drain_.get_handover().poll_mounts(*state_.plan);
    if (!std::exchange(is_running_plan_, true)) environment_.executor.spawn(run_plan_once());
  }
  is_monitoring_ = false;
}

bool PlanGuard::is_first_holder() const {
  return is_node_available(environment_.membership) &&
         get_plan_holders(environment_).front() == environment_.endpoint.get_self();
}

bool PlanGuard::is_plan_runner() {
  const MountHandover& handover = drain_.get_handover();
  return state_.plan && is_node_available(environment_.membership) && !handover.is_resigning() &&
         std::ranges::min(get_plan_holders(environment_), {}, [&](NodeId node) {
           return handover.has_resigned(node);
         }) == environment_.endpoint.get_self();
}

/// Takes the plan over if there is a cause.
Task<> PlanGuard::inspect_silent_owner() {
  if (!detector_.is_owner_suspected()) co_return;
  shorten_end_time();
  if (has_begun_final_stage_out()) co_return;
  // A node that becomes the first holder has not observed the I/O so far.
  if (!is_first_holder() || co_await client_io_probe_.detect_client_io()) {
    detector_.record_client_io();
  }
  if (!state_.plan || has_begun_final_stage_out() || !is_first_holder()) co_return;
  const EndingPolicy& policy = state_.ending_policy;
  if (detector_.get_silent_tick_count() % kSchedulerQueryTickCount ==
      OwnerFailureDetector::kSuspicionTickCount) {
    environment_.notify_supervisor(OwnerNodeQuery{policy.slurm_job, policy.owner_host_name});
  }
  const auto cause = detector_.find_ending_cause(environment_.executor.get_time(), policy);
  if (!cause) co_return;
  spdlog::warn("{}: running its stage-out plan", describe_ending_cause(*cause, policy));
  state_.version.phase = PlanPhase::kTakenOver;
  state_.ending_cause = *cause;
  co_await exchange_state();
}

/// A silent owner cannot move the end time to the SIGKILL that follows a termination signal.
void PlanGuard::shorten_end_time() {
  const Executor& executor = environment_.executor;
  const auto signal_time = get_signal_time();
  const Duration kill_wait(state_.ending_policy.kill_wait_ns);
  if (!state_.plan || !signal_time || kill_wait == 0s) return;
  const int64_t end_time_ns =
      executor.get_wall_time_ns() + (*signal_time + kill_wait - executor.get_time()).count();
  if (std::chrono::abs(Duration(end_time_ns - state_.plan->end_time_ns)) < 1s) return;
  state_.plan->end_time_ns = end_time_ns;
}

Task<> PlanGuard::run_plan_once() {
  const std::shared_ptr<void> role = drain_.get_handover().begin_role();
  if (co_await stop_workers_and_run_plan()) {
    co_await send_ending_notice();
    state_.version.phase = PlanPhase::kFinished;
    detector_.record_heartbeat();
    co_await exchange_state();
    co_await announce_finished_plan();
  }
  is_running_plan_ = false;
}

std::optional<TimePoint> PlanGuard::get_signal_time() const {
  return detector_.get_signal_time(environment_.executor.get_time(), state_.ending_policy);
}

std::string PlanGuard::get_job_to_end() const {
  // After the other causes, the batch script continues or the scheduler already ends the job.
  const bool ends_job = state_.ending_cause == EndingCause::kOwnerTimeout ||
                        state_.ending_cause == EndingCause::kOwnerNodeRemoved;
  return ends_job ? state_.ending_policy.slurm_job.id : "";
}

/// Only the scheduler can signal the workers, and its SIGKILL follows after KillWait. So the
/// backlog is saved before the job is ended, and what the workers' handlers write is saved after.
Task<Status> PlanGuard::stop_workers_and_run_plan() {
  const auto get_end_time_ns = [this] { return state_.plan->end_time_ns; };
  StageOutPlan plan = *state_.plan;
  const bool has_command_succeeded = plan.unfinished_cause.empty();
  if (!get_job_to_end().empty() && !has_command_succeeded) {
    if (!co_await save_backlog() && !get_signal_time() && is_plan_runner()) {
      // Unlike the drain, this waits out archive faults and has the fallback directory.
      CO_RETURN_IF_ERROR(
          co_await run_plan(environment_, coordinator_, drain_, plan, get_end_time_ns));
      plan.drain_id = 0;  // The drain has ended, so a later checkpoint is saved as partial.
    }
    if (is_plan_runner()) co_await terminate_job();
    if (!is_plan_runner()) co_return Error{kLeaseEnded};
  }
  co_return co_await run_plan(environment_, coordinator_, drain_, plan, get_end_time_ns);
}

/// Returns whether the drain has made every closed file recoverable. A signal ends the wait.
Task<bool> PlanGuard::save_backlog() {
  if (is_bug_planted("plan_ends_job_before_backlog")) co_return true;
  if (state_.plan->drain_id == 0) co_return !has_plan();
  uint64_t progress_count = 0;
  for (size_t stalled_poll_count = 0;
       stalled_poll_count < kMaxStalledPollCount && !get_signal_time() && is_plan_runner();
       ++stalled_poll_count) {
    const Result<DrainState> state = co_await drain_.advance_drain({.saves_backlog = true});
    if (state && (state->is_complete || state->backlog != BacklogState::kPending)) {
      co_return !state->is_complete && state->backlog == BacklogState::kSaved;
    }
    if (state && std::exchange(progress_count, state->progress_count) != progress_count) {
      stalled_poll_count = 0;
    }
    co_await sleep_for(kPollInterval);
  }
  co_return false;
}

/// Returns after the grace period that follows the scheduler's signal, or if no signal comes.
Task<> PlanGuard::terminate_job() {
  const Executor& executor = environment_.executor;
  if (!get_signal_time()) {
    send_notice("the daemons end the job; `mayfly recover` publishes any results that remain");
  }
  const TimePoint deadline = executor.get_time() + kSignalTimeout;
  while (!get_signal_time() && executor.get_time() < deadline) co_await sleep_for(kPollInterval);
  const std::optional<TimePoint> signal_time = get_signal_time();
  if (!signal_time) co_return;
  shorten_end_time();
  const TimePoint end_time = *signal_time + Duration(state_.ending_policy.grace_period_ns);
  if (end_time > executor.get_time()) co_await sleep_for(end_time - executor.get_time());
}

/// Also has the job ended, unless the scheduler is already doing that.
void PlanGuard::send_notice(const std::string& text) {
  const EndingPolicy& policy = state_.ending_policy;
  const std::string message =
      fmt::format("mayfly: {}; {}", describe_ending_cause(state_.ending_cause, policy), text);
  spdlog::warn("{}", message);
  const bool is_resumable =
      policy.has_checkpoint && state_.plan && !state_.plan->unfinished_cause.empty();
  environment_.notify_supervisor(EndingNotice{
      message + "\n", policy.output_path, get_signal_time() ? "" : get_job_to_end(), is_resumable});
}

Task<> PlanGuard::send_ending_notice() {
  std::string text = "the daemons have run the stage-out and end the store";
  const std::vector<std::string> staged_paths = state_.ending_policy.staged_paths;
  const Result<DiscardedPaths> discarded =
      co_await find_discarded_paths(environment_.file_system, staged_paths);
  if (may_discard_data(discarded)) text += "\n  discarded: " + describe_discarded_paths(discarded);
  send_notice(text);
}

Task<> PlanGuard::announce_finished_plan() {
  Endpoint& endpoint = environment_.endpoint;
  const uint32_t node_count = environment_.membership.get_view().get_node_count();
  std::ignore = co_await run_concurrently(
      node_count, kAnnouncementConcurrency, [&](size_t rank) -> Task<Status> {
        const NodeId node{static_cast<uint32_t>(rank)};
        if (node == endpoint.get_self()) co_return {};
        for (size_t try_count = 0; try_count < kAnnouncementTryCount; ++try_count) {
          const CallOptions options{.deadline = environment_.executor.get_time() + kCallTimeout};
          if (co_await endpoint.call(node, AnnounceFinishedPlan{}, options)) break;
        }
        co_return {};
      });
  notify_daemon();
}

void PlanGuard::notify_daemon() {
  if (!std::exchange(has_notified_daemon_, true)) environment_.on_plan_finished();
}

}  // namespace mayfly::staging
