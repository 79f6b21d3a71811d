#pragma once

#include "staging/report/report_format.h"
#include "staging/stage_in/import_session.h"
#include "staging/transfer/client.h"
#include "staging/transfer/rotating_channel.h"

namespace mayfly {

/// Returns an error with the reason if the stage-ins among `transfers` must
/// end before COMMAND starts.
Status check_overlap_support(std::vector<Transfer> transfers);

/// The client of an overlapped stage-in. The daemons do the work, and continue it without the
/// client. The methods block, and pass over failed daemons; call one at a time.
class OverlappedStageIn {
 public:
  /// `transfers` are normalized stage-ins that pass `check_overlap_support`.
  OverlappedStageIn(DaemonConnector connector, std::vector<Transfer> transfers,
                    StagingClientOptions options);

  /// Returns once applications may use the destinations. The store must be empty and unused.
  Status begin_imports();

  /// Waits until every file has arrived or failed, and prints a summary. Fails with ENOSPC as soon
  /// as the files found need more than the store holds, and with ECANCELED if it is interrupted.
  Status wait_for_imports();

  /// Prints the failures so far and appends them to the files of `report_paths`.
  /// Fails if there is one.
  Status report_failures(const ReportPaths& report_paths);

  Result<StageOutPlan> query_plan();

  /// Returns true once a stage-out to the absolute `archive_directory` cannot replace a file that
  /// an import of `inputs` still needs. Returns false if such a file has failed or cannot arrive.
  Result<bool> wait_until_replaceable(const std::string& archive_directory,
                                      const std::vector<std::string>& inputs);

 private:
  template <typename Request>
  Result<typename Request::Reply> call_daemon(const Request& request);

  Status sleep_unless_interrupted(Duration duration) const;
  Status begin_import(const Transfer& transfer);
  Status visit_failures(const ImportState& state,
                        const std::function<Status(const ImportFailure&)>& on_failure);
  void show_summary(const ImportState& state) const;
  ReportLine make_report_line(const ImportFailure& failure) const;

  staging::RotatingChannel channel_;
  std::vector<Transfer> transfers_;
  const StagingClientOptions options_;
  const TimePoint start_time_;
};

}  // namespace mayfly
