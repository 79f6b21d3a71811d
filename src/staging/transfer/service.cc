#include "staging/transfer/service.h"

#include "staging/archive/archive_source.h"
#include "staging/checkpoint/watching_file_system.h"
#include "staging/job/plan_guard.h"
#include "staging/precopy/recreated_results.h"
#include "staging/precopy/result_restorer.h"
#include "staging/transfer/node_queries.h"

namespace mayfly {
namespace staging {
namespace {

class Session final : public StagingSession {
 public:
  Session(const StagingEnvironment& environment, Coordinator& coordinator,
          ImportServer& import_server, PlanGuard& plan_guard, const NodeQueries& queries,
          FileSystem& application_file_system)
      : environment_(environment),
        coordinator_(coordinator),
        import_server_(import_server),
        plan_guard_(plan_guard),
        queries_(queries),
        application_file_system_(application_file_system) {}
  ~Session() override {
    if (job_) job_->request_cancellation();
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
      co_return encode(co_await application_file_system_.declare_checkpoint()).bytes;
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

  const StagingEnvironment& environment_;
  Coordinator& coordinator_;
  ImportServer& import_server_;
  PlanGuard& plan_guard_;
  const NodeQueries& queries_;
  FileSystem& application_file_system_;
  std::shared_ptr<CoordinatedJob> job_;
  std::shared_ptr<void> owner_token_;
};

}  // namespace
}  // namespace staging

struct StagingService::Components {
  /// A holder of the plan may have died, and not be evicted yet.
  Task<Result<StageOutPlan>> wait_for_plan() const {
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

  const StagingEnvironment environment;
  staging::Worker worker{environment};
  staging::Coordinator coordinator{environment, worker};
  staging::ImportServer import_server{environment};
  staging::PlanGuard plan_guard{environment, worker, coordinator};
  staging::NodeQueries queries{environment, plan_guard};
  std::unique_ptr<FileSystem> result_restorer =
      staging::create_result_restorer(environment, worker.get_context().watches);
  std::unique_ptr<FileSystem> recreation_watcher =
      staging::create_recreation_watcher(*result_restorer, environment.endpoint);
  std::unique_ptr<FileSystem> application_file_system = staging::create_watching_file_system(
      *recreation_watcher, worker.get_context().watches, [this] { return wait_for_plan(); });
  std::unique_ptr<ImportSource> import_source = staging::create_archive_source(environment);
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
  return std::make_unique<staging::Session>(components_->environment, components_->coordinator,
                                            components_->import_server, components_->plan_guard,
                                            components_->queries, get_application_file_system());
}

}  // namespace mayfly
