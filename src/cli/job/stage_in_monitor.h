#pragma once

#include <atomic>
#include <future>

#include "staging/stage_in/overlapped_stage_in.h"

namespace mayfly {

/// Runs an `OverlappedStageIn` for `mayfly run`, and watches it from a thread while COMMAND runs.
/// Use it from one thread.
class StageInMonitor {
 public:
  /// `options.is_interrupted` must be thread-safe.
  StageInMonitor(DaemonConnector connector, std::vector<Transfer> transfers,
                 const StagingClientOptions& options);
  ~StageInMonitor() { is_stopping_ = true; }

  /// Returns once COMMAND may start.
  Status begin_stage_in();

  /// Returns whether the input is known not to fit, so that COMMAND should be ended.
  bool is_input_too_large() const { return is_input_too_large_; }

  /// Does not wait for files that nobody has needed. Fails if the input is too large or a file has
  /// failed; such files are printed and appended to the report.
  Status finish_stage_in(const ReportPaths& report_paths);

 private:
  StagingClientOptions add_stop_condition(StagingClientOptions options);

  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_input_too_large_ = false;
  OverlappedStageIn stage_in_;
  std::future<Status> watch_status_;
};

}  // namespace mayfly
