#include "staging/plan_guard.h"

#include <spdlog/spdlog.h>

#include "base/task_group.h"
#include "staging/plan_runner.h"

namespace mayfly::staging {
namespace {

// Silence is counted in ticks, so suspending the whole batch job does not count.
constexpr Duration kTickInterval = 1s;
constexpr size_t kTimeoutTickCount = kPlanTimeout / kTickInterval;
constexpr Duration kCallTimeout = 500ms;
constexpr size_t kAnnouncementTryCount = 3;
constexpr size_t kAnnouncementConcurrency = 128;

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

PlanGuard::PlanGuard(const StagingEnvironment& environment, Coordinator& coordinator)
    : environment_(environment), coordinator_(coordinator) {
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
  merge_state({{.sequence = request.sequence}, std::move(request.plan)});
  if (co_await exchange_state() == 0 && !environment_.membership.is_sole_survivor()) {
    co_return Error{EAGAIN, "no other node confirmed the stage-out plan"};
  }
  co_return {};
}

void PlanGuard::merge_state(PlanState state) {
  if (state.version <= state_.version) return;
  const bool has_plan_changed = encode(state.plan).bytes != encode(state_.plan).bytes;
  state_ = std::move(state);
  silent_tick_count_ = 0;
  if (!std::exchange(is_monitoring_, true)) environment_.executor.spawn(monitor_owner());
  if (!has_plan_changed) return;
  for (const auto& callback : plan_callbacks_) callback();
}

/// Merges states with the holders in both directions. Returns how many other nodes answered.
Task<size_t> PlanGuard::exchange_state() {
  std::vector<NodeId> holders = environment_.membership.get_view().get_members();
  holders.resize(std::min(holders.size(), kPlanHolderCount));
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
    co_await sleep_for(kTickInterval);
    if (state_.version.is_finished) {
      // The node that ran the plan has died during its announcement.
      if (++silent_tick_count_ > kTimeoutTickCount) co_await announce_finished_plan();
      continue;
    }
    // An isolated node cannot tell whether the owner is silent.
    if (!is_node_available(environment_.membership)) continue;
    if (++silent_tick_count_ < kTimeoutTickCount / 3) continue;
    if (local_owner_token_.use_count() > 1) {
      ++state_.version.local_renewal_count;
      silent_tick_count_ = 0;
    }
    // This finds heartbeats that only others received, and gives the plan to new holders.
    co_await exchange_state();
    if (silent_tick_count_ >= kTimeoutTickCount && !is_running_plan_ &&
        get_participants(environment_).front() == environment_.endpoint.get_self()) {
      environment_.executor.spawn(run_plan_once());
    }
  }
  is_monitoring_ = false;
}

Task<> PlanGuard::run_plan_once() {
  spdlog::warn("no heartbeat from `mayfly run`: running its stage-out plan");
  is_running_plan_ = true;
  const PlanState::Version version = state_.version;
  // An owner that has returned meanwhile keeps its store and runs the plan again itself.
  if (co_await run_plan(environment_, coordinator_, *state_.plan) && state_.version == version) {
    state_.version.is_finished = true;
    silent_tick_count_ = 0;
    co_await exchange_state();
    co_await announce_finished_plan();
  }
  is_running_plan_ = false;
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
