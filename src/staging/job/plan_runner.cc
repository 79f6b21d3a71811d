#include "staging/job/plan_runner.h"

#include <spdlog/spdlog.h>

#include "staging/job/final_stage_out.h"

namespace mayfly::staging {
namespace {

class DaemonDriver final : public StageOutDriver {
 public:
  DaemonDriver(const StagingEnvironment& environment, Coordinator& coordinator, Drain& drain,
               std::function<int64_t()> get_end_time_ns)
      : environment_(environment),
        coordinator_(coordinator),
        drain_(drain),
        get_end_time_ns_(std::move(get_end_time_ns)),
        lease_(environment.membership.get_lease_id()) {}

  TimePoint get_time() override { return environment_.executor.get_time(); }
  Task<> sleep_for(Duration duration) override { return mayfly::sleep_for(duration); }
  bool can_fork() const override { return false; }
  bool is_interrupted() override { return false; }
  void show_message(std::string_view message) override { spdlog::warn("{}", message); }

  Task<> run_callback(Callback function) override {
    return environment_.runner.run_callback(std::move(function));
  }

  std::optional<Duration> get_remaining_time() override {
    const int64_t end_time_ns = get_end_time_ns_();
    if (end_time_ns == 0) return std::nullopt;
    return Duration(end_time_ns - environment_.executor.get_wall_time_ns());
  }

  bool is_responsible() override {
    return !has_lost_job_ && !drain_.get_handover().is_resigning() &&
           environment_.membership.get_lease_id() == lease_;
  }

  // The leader has logged the messages.
  Task<Result<DrainState>> advance_drain(DrainPhase phase, uint64_t path_offset) override {
    return drain_.advance_drain(
        {.phase = phase, .last_message_id = INT64_MAX, .path_offset = path_offset});
  }

  Task<Result<Totals>> run_job(OpenJob request, const JobWatcher& watcher) override {
    request.job = {environment_.executor.get_random()};
    request.root_attempt = {environment_.executor.get_random()};
    const Result<std::shared_ptr<CoordinatedJob>> job = coordinator_.open_job(request);
    if (!job) co_return mark_job_lost(job.get_error());
    while (!watcher.should_cancel()) {
      const Result<JobUpdate> update = co_await (*job)->poll_update();
      if (!update) co_return mark_job_lost(update.get_error());
      if (!update->events.empty()) {
        co_await run_callback([&] { std::ranges::for_each(update->events, watcher.on_event); });
      }
      if (update->totals) co_return *update->totals;
      watcher.on_progress(update->progress);
    }
    (*job)->request_cancellation();
    co_return Error{ECANCELED};
  }

 private:
  /// A local job fails only if this node has no lease.
  Error mark_job_lost(const Error& error) {
    has_lost_job_ = true;
    return error;
  }

  const StagingEnvironment& environment_;
  Coordinator& coordinator_;
  Drain& drain_;
  const std::function<int64_t()> get_end_time_ns_;
  const LeaseId lease_;
  bool has_lost_job_ = false;
};

}  // namespace

Task<Status> run_plan(const StagingEnvironment& environment, Coordinator& coordinator, Drain& drain,
                      StageOutPlan plan, std::function<int64_t()> get_end_time_ns) {
  if (!get_end_time_ns) get_end_time_ns = [end_time_ns = plan.end_time_ns] { return end_time_ns; };
  DaemonDriver driver(environment, coordinator, drain, std::move(get_end_time_ns));
  const StageOutOutcome outcome = co_await run_final_stage_out(std::move(plan), driver);
  if (!driver.is_responsible()) co_return Error{kLeaseEnded};
  if (!outcome.status) spdlog::error("stage-out: {}", outcome.status.get_error().to_string());
  co_return {};
}

}  // namespace mayfly::staging
