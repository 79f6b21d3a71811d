#include "cli/job/stage_in_monitor.h"

namespace mayfly {

StageInMonitor::StageInMonitor(DaemonConnector connector, std::vector<Transfer> transfers,
                               const StagingClientOptions& options)
    : stage_in_(std::move(connector), std::move(transfers), add_stop_condition(options)) {}

StagingClientOptions StageInMonitor::add_stop_condition(StagingClientOptions options) {
  options.is_interrupted = [this, is_interrupted = std::move(options.is_interrupted)] {
    return is_stopping_ || is_interrupted();
  };
  return options;
}

Status StageInMonitor::begin_stage_in() {
  RETURN_IF_ERROR(stage_in_.begin_imports());
  watch_status_ = std::async(std::launch::async, [this] {
    Status status = stage_in_.wait_for_imports();
    is_input_too_large_ = status.get_code() == ENOSPC;
    return status;
  });
  return {};
}

Status StageInMonitor::finish_stage_in(const ReportPaths& report_paths) {
  is_stopping_ = true;
  Status status = watch_status_.get();
  is_stopping_ = false;
  // The imports do not depend on the watch, so its other errors are not theirs.
  return is_input_too_large_ ? status : stage_in_.report_failures(report_paths);
}

}  // namespace mayfly
