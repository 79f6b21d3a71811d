#include "staging/plan_runner.h"

#include <spdlog/spdlog.h>

namespace mayfly::staging {
namespace {

Task<Status> run_transfer(const StagingEnvironment& environment, Coordinator& coordinator,
                          const Transfer& transfer, ReportWriter& writer) {
  Executor& executor = environment.executor;
  const OpenJob request{{executor.get_random()}, transfer, {executor.get_random()}};
  CO_ASSIGN_OR_RETURN(const auto job, coordinator.open_job(request));
  while (true) {
    CO_ASSIGN_OR_RETURN(const JobUpdate update, co_await job->poll_update());
    if (!update.events.empty()) {
      co_await environment.runner.run_callback([&] {
        for (const ReportEvent& event : update.events) writer.add_event(event);
      });
    }
    if (update.totals) co_return {};
  }
}

}  // namespace

Task<Status> run_plan(const StagingEnvironment& environment, Coordinator& coordinator,
                      StageOutPlan plan) {
  BlockingRunner& runner = environment.runner;
  std::optional<ReportWriter> writer;
  co_await runner.run_callback([&] { writer.emplace(plan.report_paths).remove_old_files(); });
  for (const Transfer& transfer : plan.transfers) {
    writer->begin_transfer(transfer.archive_directory);
    CO_RETURN_IF_ERROR(co_await run_transfer(environment, coordinator, transfer, *writer));
  }
  const Status status = co_await runner.run_function([&] {
    return writer->write_report([](const ReportLine& line) {
      if (line.record.error) spdlog::error("stage-out: {}", describe_failure(line));
    });
  });
  if (!status) spdlog::error("stage-out: {}", status.get_error().to_string());
  co_return {};
}

}  // namespace mayfly::staging
