#include "staging/transfer/service.h"

#include "base/task_group.h"
#include "staging/checkpoint/watching_file_system.h"
#include "staging/job/plan_guard.h"
#include "staging/precopy/recreated_results.h"
#include "staging/precopy/result_restorer.h"
#include "staging/stage_in/hedged_source.h"
#include "staging/transfer/node_queries.h"

namespace mayfly {
namespace staging {
namespace {

using Declarer = std::function<Task<Status>(std::shared_ptr<PolledCall>)>;

/// A holder of the plan may have died, and not be evicted yet.
Task<Result<StageOutPlan>> wait_for_plan(const StagingEnvironment& environment,
                                         const NodeQueries& queries) {
  constexpr Duration kRetryDelay = 100ms;
  const TimePoint deadline = environment.executor.get_time() + environment.io_timeout;
  while (true) {
    Result<StageOutPlan> plan = co_await queries.query_plan();
    if (plan) co_return plan;
    if (environment.executor.get_time() >= deadline)
      co_return make_error(EIO, "cannot read the job's plan: {}", plan.get_error().to_string());
    co_await sleep_for(kRetryDelay);
  }
}

Task<> run_declaration(Declarer declare, std::shared_ptr<PolledCall> call) {
  call->set_result(co_await declare(call));
}

class Session final : public StagingSession {
 public:
  Session(const StagingEnvironment& environment, Coordinator& coordinator,
          ImportServer& import_server, PlanGuard& plan_guard, const NodeQueries& queries,
          Declarer declare)
      : environment_(environment),
        coordinator_(coordinator),
        import_server_(import_server),
        plan_guard_(plan_guard),
        queries_(queries),
        declare_(std::move(declare)) {}
  ~Session() override {
    if (job_) job_->request_cancellation();
    if (declaration_) declaration_->mark_abandoned();
  }

  Task<std::string> handle_request(std::string request) override {
    Result<SessionRequest> decoded = decode<SessionRequest>(request);
    if (!decoded) co_return encode(Status(decoded.get_error())).bytes;
    if (const auto* open = std::get_if<OpenJob>(&*decoded)) co_return encode(open_job(*open)).bytes;
    if (auto* renewal = std::get_if<RenewPlan>(&*decoded)) {
      if (renewal->host_name == environment_.host_name)
        owner_token_ = plan_guard_.attach_local_owner();
      co_return encode(co_await plan_guard_.renew_plan(std::move(*renewal))).bytes;
    }
    if (auto* import = std::get_if<ImportRequest>(&*decoded)) {
      co_return co_await import_server_.serve_import_request(std::move(*import));
    }
    if (const auto* advance = std::get_if<AdvanceDrain>(&*decoded)) {
      co_return encode(co_await plan_guard_.get_drain().advance_drain(*advance)).bytes;
    }
    if (const auto* survey = std::get_if<SurveyArchiveMounts>(&*decoded)) {
      co_return encode(co_await queries_.survey_mounts(survey->path)).bytes;
    }
    if (std::holds_alternative<QueryPlan>(*decoded)) {
      co_return encode(co_await queries_.query_plan()).bytes;
    }
    if (std::holds_alternative<DeclareCheckpoint>(*decoded)) {
      co_return encode(co_await poll_declaration()).bytes;
    }
    if (!job_) co_return encode(Status(Error{EINVAL, "the session has no job"})).bytes;
    if (std::holds_alternative<CancelJob>(*decoded)) {
      co_return encode(co_await job_->cancel_and_fence()).bytes;
    }
    co_return encode(co_await job_->poll_update()).bytes;
  }

 private:
  Status open_job(const OpenJob& request) {
    if (job_) return Error{EINVAL, "the session already has a job"};
    ASSIGN_OR_RETURN(job_, coordinator_.open_restartable_job(request));
    return {};
  }

  Task<Result<bool>> poll_declaration() {
    if (!declaration_) {
      declaration_ = std::make_shared<PolledCall>(environment_.executor);
      environment_.executor.spawn(run_declaration(declare_, declaration_));
    }
    const std::optional<Status> result = co_await declaration_->serve_poll();
    if (!result && is_node_available(environment_.membership)) co_return false;
    std::exchange(declaration_, nullptr)->mark_abandoned();
    if (!result) co_return Error{EAGAIN, "the daemon has no lease"};
    CO_RETURN_IF_ERROR(*result);
    co_return true;
  }

  const StagingEnvironment& environment_;
  Coordinator& coordinator_;
  ImportServer& import_server_;
  PlanGuard& plan_guard_;
  const NodeQueries& queries_;
  const Declarer declare_;
  std::shared_ptr<PolledCall> declaration_;
  std::shared_ptr<CoordinatedJob> job_;
  std::shared_ptr<void> owner_token_;
};

}  // namespace
}  // namespace staging

struct StagingService::Components {
  Task<Status> declare_checkpoints(std::shared_ptr<staging::PolledCall> call) {
    // A node that has just joined lacks some watches.
    CO_ASSIGN_OR_RETURN(StageOutPlan plan, co_await staging::wait_for_plan(environment, queries));
    std::erase_if(plan.transfers, std::not_fn(&Transfer::is_checkpoint));
    if (plan.transfers.empty()) co_return Error{ENOENT, "the store has no job with a --checkpoint"};
    staging::CheckpointWatches& watches = worker.get_context().watches;
    co_return co_await run_concurrently(
        plan.transfers.size(), plan.transfers.size(), [&](size_t index) {
          return watches.get_watch(plan.transfers[index].store_path).declare_instant(call);
        });
  }

  const StagingEnvironment environment;
  staging::Worker worker{environment};
  staging::Coordinator coordinator{environment, worker};
  staging::ImportServer import_server{environment};
  staging::PlanGuard plan_guard{environment, worker, coordinator};
  staging::NodeQueries queries{environment, plan_guard};
  std::unique_ptr<FileSystem> result_restorer =
      staging::create_result_restorer(environment, worker.get_context().watches);
  std::unique_ptr<FileSystem> recreation_watcher =
      staging::create_recreation_watcher(*result_restorer, environment);
  std::unique_ptr<FileSystem> application_file_system =
      staging::create_watching_file_system(*recreation_watcher, worker.get_context().watches,
                                           [this] { return declare_checkpoints(nullptr); });
  std::unique_ptr<ImportSource> import_source = staging::create_hedged_source(
      environment, worker.get_context().takeover, staging::create_archive_source(environment));
};

StagingService::StagingService(StagingEnvironment environment)
    : components_(std::make_unique<Components>(std::move(environment))) {
  components_->environment.imports.set_source(*components_->import_source);
}

StagingService::~StagingService() = default;

FileSystem& StagingService::get_application_file_system() {
  return *components_->application_file_system;
}

bool StagingService::has_stage_out_plan() const { return components_->plan_guard.has_plan(); }

bool StagingService::has_job() const { return components_->plan_guard.get_plan().has_value(); }

StagingActivity StagingService::get_activity() const {
  return {components_->coordinator.list_transfers(), components_->import_server.get_activity()};
}

void StagingService::record_job_event(JobEvent event) {
  components_->plan_guard.record_event(event);
}

std::unique_ptr<StagingSession> StagingService::open_session() {
  return std::make_unique<staging::Session>(
      components_->environment, components_->coordinator, components_->import_server,
      components_->plan_guard, components_->queries,
      std::bind_front(&Components::declare_checkpoints, components_.get()));
}

}  // namespace mayfly
