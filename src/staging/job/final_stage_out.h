#pragma once

#include "staging/archive/blocking_runner.h"
#include "staging/report/transfer_ledger.h"
#include "staging/transfer/session_messages.h"

namespace mayfly::staging {

/// Follows one job of the final stage-out.
struct JobWatcher {
  std::function<void(const ReportEvent&)> on_event;  ///< It blocks.
  std::function<void(const Progress&)> on_progress;
  /// Must be polled at least every few seconds. True cancels the job, which fails with ECANCELED.
  std::function<bool()> should_cancel;
};

/// What the final stage-out needs of the process that runs it: `mayfly run` or a daemon.
class StageOutDriver : public BlockingRunner {
 public:
  virtual TimePoint get_time() = 0;
  virtual Task<> sleep_for(Duration duration) = 0;

  /// Returns the time until the scheduler ends the job, if that is known. A signal may shorten it.
  virtual std::optional<Duration> get_remaining_time() = 0;

  /// Returns whether the user has abandoned the stage-out.
  virtual bool is_interrupted() = 0;

  /// Returns whether `mayfly run` runs the stage-out, and has received a termination signal.
  virtual bool has_termination_signal() { return false; }

  /// Returns false once another process has to run the plan instead.
  virtual bool is_responsible() = 0;

  /// Returns whether the process is small enough for `call_in_child_process`.
  virtual bool can_fork() const = 0;

  /// Runs the job of `request`, whose ids it chooses.
  virtual Task<Result<Totals>> run_job(OpenJob request, const JobWatcher& watcher) = 0;

  /// Makes one try to pass `phase` to the drain's leader, and shows its new messages.
  virtual Task<Result<DrainState>> advance_drain(DrainPhase phase, uint64_t path_offset) = 0;

  /// May also be called from a function that `run_callback` runs.
  virtual void show_message(std::string_view message) = 0;
};

struct StageOutOutcome {
  Status status;  ///< Succeeds only if every file is in the archive, and the report was written.
  RecordCounts counts;
};

/// Ends the drain, runs the transfers of `plan` before the store ends, and writes the report.
///
/// The store may hold the only copy of each file. So archive faults are retried until the plan's
/// timeout or the job's end, what the archive still lacks then goes to the fallback directory, and
/// files that were not closed go to a partial directory. Every wait can end, even if calls to the
/// archive never return. What the last commit of a checkpoint lacks goes to a partial directory
/// too.
Task<StageOutOutcome> run_final_stage_out(StageOutPlan plan, StageOutDriver& driver);

/// Returns the directory below `archive_directory` for the job's files that must not get their
/// final names.
std::string get_partial_directory(const std::string& archive_directory,
                                  const StageOutPolicy& policy);

}  // namespace mayfly::staging
