#include "cli/job_staging.h"

#include <csignal>

#include "cli/exit_codes.h"
#include "cli/staging_commands.h"
#include "staging/paths.h"
#include "staging/report_writer.h"

namespace mayfly {
namespace {

/// Longer than a failover takes.
constexpr Duration kRecoveryTimeout = 5s;
constexpr int kStageOutAttemptCount = 2;

std::vector<Transfer> select_transfers(std::vector<Transfer> transfers, Direction direction) {
  std::erase_if(transfers,
                [&](const Transfer& transfer) { return transfer.direction != direction; });
  return transfers;
}

}  // namespace

Status check_staging_arguments(const Arguments& arguments) {
  std::vector<Transfer> transfers = arguments.transfers;
  RETURN_IF_ERROR(normalize_transfers(transfers));
  return check_report_paths(arguments.staging.report_paths);
}

bool wait_until_available(absl::FunctionRef<StoreStatus()> query_status) {
  return poll_until([&] { return query_status().state != StoreState::kUnavailable; },
                    kRecoveryTimeout, kRecoveryTimeout / 20);
}

JobStaging::JobStaging(const Arguments& arguments, const StoreAccess& store,
                       const TerminationSignals& signals, JobSummary& summary)
    : arguments_(arguments),
      store_(store),
      signals_(signals),
      summary_(summary),
      plan_{.transfers = select_transfers(arguments.transfers, Direction::kStageOut),
            .report_paths = arguments.staging.report_paths} {}

Status JobStaging::check_paths() const {
  RETURN_IF_ERROR(check_transfer_paths(store_, arguments_.transfers));
  if (store_.get_local_nodes().empty()) return {};  // Only nodes have to mount the archive.
  for (const Transfer& transfer : plan_.transfers) {
    RETURN_IF_ERROR(check_destination(transfer.archive_directory));
  }
  return {};
}

Status JobStaging::stage_in() {
  std::vector<Transfer> transfers = select_transfers(arguments_.transfers, Direction::kStageIn);
  if (transfers.empty()) return {};
  Status status = run_stage_in(std::move(transfers));
  summary_.end_phase("stage-in");
  return status;
}

Status JobStaging::run_stage_in(std::vector<Transfer> transfers) {
  const StagingClientOptions options{.is_interrupted = [this] { return signals_.is_pending(); }};
  if (!can_overlap_stage_in()) {
    return run_transfers(make_daemon_connector(store_), transfers, options);
  }
  RETURN_IF_ERROR(normalize_transfers(transfers));
  stage_in_monitor_.emplace(make_daemon_connector(store_), std::move(transfers), options);
  return stage_in_monitor_->begin_stage_in();
}

bool JobStaging::can_overlap_stage_in() const {
  if (arguments_.staging_mode == StagingMode::kBlocking) return false;
  const Status support = check_overlap_support(arguments_.transfers);
  if (!support) {
    report_error({ENOTSUP, support.get_error().to_string() + "; COMMAND waits for the stage-in"},
                 0);
  }
  return support.is_ok();
}

Status JobStaging::prepare_stage_out() {
  if (arguments_.staging_mode == StagingMode::kOverlapped && !plan_.transfers.empty()) {
    RETURN_IF_ERROR(normalize_transfers(plan_.transfers));
    background_stage_out_.emplace(make_daemon_connector(store_), plan_.transfers);
    plan_.transfers = background_stage_out_->get_transfers();
  }
  ASSIGN_OR_RETURN(heartbeat_, start_plan_heartbeat(make_daemon_connector(store_), plan_));
  const Status status = background_stage_out_ ? background_stage_out_->start_passes() : Status();
  if (!status)
    report_error({EIO, status.get_error().to_string() + "; stage-out waits for COMMAND"}, 0);
  return {};
}

Status JobStaging::stage_out() {
  if (plan_.transfers.empty()) return {};
  StoreAccess current_store = store_;
  std::ignore = current_store.refresh_nodes();  // The next steps report a failed store.
  StageOutResult& result = summary_.stage_out.emplace();
  result.status = run_stage_out(current_store, result);
  summary_.end_phase("stage-out");
  return result.status;
}

Status JobStaging::run_stage_out(const StoreAccess& store, StageOutResult& result) {
  // A scheduler may repeat SIGTERM, so only a user's SIGINT abandons the data.
  const StagingClientOptions options{
      .report_paths = plan_.report_paths,
      .is_interrupted = [this] { return signals_.take_signal() == SIGINT; },
      .on_totals = std::bind_front(&StageOutResult::add_totals, &result)};
  if (background_stage_out_) {
    RETURN_IF_ERROR(background_stage_out_->finish_passes(options.is_interrupted));
  }
  for (int attempt = 1;; ++attempt) {
    result = {};
    Status status = run_transfers(make_daemon_connector(store), plan_.transfers, options);
    if (status || status.get_code() == ECANCELED || attempt == kStageOutAttemptCount) {
      return status;
    }
    report_error({EIO, status.get_error().to_string() + "; retrying before teardown"}, 0);
    wait_until_available([&] { return query_store_status(store); });
  }
}

Status JobStaging::finish_stage_in() {
  if (!stage_in_monitor_) return {};
  return stage_in_monitor_->finish_stage_in(plan_.report_paths.report);
}

}  // namespace mayfly
