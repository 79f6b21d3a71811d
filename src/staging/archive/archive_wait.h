#pragma once

#include "staging/job/final_stage_out.h"

namespace mayfly::staging {

/// Returns the delay before the next retry of a call to the archive. The first follows a delay of
/// 0.
Duration get_next_retry_delay(Duration previous_delay);

/// Decides how long the final stage-out waits for a file system that fails or does not respond.
class ArchiveWait {
 public:
  /// Both arguments must outlive the object.
  ArchiveWait(const StageOutPolicy& policy, StageOutDriver& driver)
      : policy_(policy), driver_(driver), last_time_(driver.get_time()) {}

  /// Makes the policy's timeout apply to all later waits, because they can save no result.
  void end_copying() { has_copying_ended_ = true; }

  /// Returns whether the stage-out should return to the archive, because the fallback has failed
  /// too and the job has time left. Later waits are then those of a job without a fallback.
  bool abandon_fallback();

  /// Returns a clock that stands still while the job is suspended. Call it every few seconds.
  Duration get_running_time();

  /// Returns whether the user has abandoned the stage-out, or another process has taken it over.
  bool is_abandoned();

  /// Restarts the timeout of `wait_before_retry`, because the archive has accepted more files.
  void reset_backoff();

  /// Shows `fault` and sleeps for a growing delay. Returns false instead if the wait must end.
  Task<bool> wait_before_retry(std::string fault, bool has_fallback);

  /// Starts to watch an operation on `path`, and records that it has advanced.
  void begin_operation(std::string path, bool has_fallback);
  void record_progress();

  /// Returns whether the operation has made no progress for too long. Shows messages meanwhile.
  bool check_stall();

  /// Returns whether there is a fallback directory, and the stage-out has taken `fraction` of the
  /// time that the job had left for it.
  bool has_used_share(double fraction);

  /// Returns whether a job on the archive must leave its files to the fallback: the archive has had
  /// its half of the time, and would not finish in the other.
  bool is_too_slow(const Progress& progress, Duration elapsed);

  /// Makes later operations on the archive wait only briefly, unless they are skipped.
  void mark_archive_hung() { is_archive_hung_ = true; }
  bool is_archive_hung() const { return is_archive_hung_; }

  /// Returns whether further jobs on the archive would only delay the fallback.
  bool should_skip_archive() const { return is_archive_hung_ && has_fallback_directory(); }

  /// Exempts the current operation, which does not use the archive, from `mark_archive_hung`.
  void use_full_timeout() { uses_full_timeout_ = true; }

 private:
  bool has_fallback_directory() const {
    return !policy_.fallback_directory.empty() && !has_fallback_failed_;
  }
  bool is_job_end_near();
  Duration get_min_stall_timeout();
  bool may_wait_until_job_end();
  Duration get_time_left(Duration start_time, bool has_fallback);

  const StageOutPolicy& policy_;
  StageOutDriver& driver_;
  bool has_copying_ended_ = false;
  bool has_fallback_failed_ = false;
  TimePoint last_time_;
  Duration running_time_{};
  bool is_abandoned_ = false;
  bool is_archive_hung_ = false;
  Duration total_wait_time_{};  ///< Of all retry delays and stalls, including the current one.

  std::optional<Duration> fault_time_;
  Duration retry_delay_{};

  std::string operation_path_;
  bool operation_has_fallback_ = false;
  bool uses_full_timeout_ = false;
  Duration progress_time_{};
  Duration counted_stall_{};  ///< The part of the current stall that `total_wait_time_` includes.
  std::optional<Duration> next_stall_message_;
};

}  // namespace mayfly::staging
