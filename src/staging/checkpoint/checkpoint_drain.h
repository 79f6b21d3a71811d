#pragma once

#include <list>

#include "staging/checkpoint/checkpoint_cutter.h"
#include "staging/checkpoint/checkpoint_policy.h"
#include "staging/checkpoint/checkpoint_writer.h"
#include "staging/precopy/result_drain.h"
#include "staging/transfer/memory_charge.h"

namespace mayfly::staging {

/// Commits the latest acceptable state of one checkpoint directory whenever the archive has taken
/// the previous one. With declared markers those states are cuts. Otherwise it scans the directory
/// all the time.
class CheckpointDrain {
 public:
  /// The arguments must outlive the object.
  CheckpointDrain(DrainContext& context, const Transfer& checkpoint,
                  std::list<ResultDrain>& results)
      : context_(context), checkpoint_(checkpoint), results_(results) {}

  /// Returns after the commit that follows COMMAND's end, or when the context is no longer active.
  Task<Status> run_generations();

  /// Returns whether the manifest describes the restored files, so that COMMAND may change them.
  bool is_ready() const { return cutter_ && cutter_->has_started(); }

  /// Returns whether the drain has ended or will not start, for the reason `get_error`.
  bool has_failed() const { return has_failed_; }

  /// Returns the archive fault that the drain is waiting out, why it has not started, or "".
  std::string get_error() const { return is_waiting_for_archive_ || !cutter_ ? error_ : ""; }

  /// Returns how long the last generation took to copy and commit.
  Duration get_commit_duration() const { return commit_duration_; }

  /// Returns how many rounds have begun. A round commits the current state if the policy allows.
  uint64_t get_round_count() const { return round_count_; }

  /// Returns the paths that the last commit lacks. "" stands for the whole directory.
  const std::vector<std::string>& get_uncommitted_paths() const { return uncommitted_paths_; }

 private:
  Task<Status> scan_repeatedly();
  Task<Status> scan_once();
  Duration get_scan_delay(Duration scan_duration) const;
  Task<Status> commit_repeatedly(Attempt& attempt);
  Task<Status> commit_inferred_states(Attempt& attempt, CheckpointWriter& writer);
  Task<Status> free_space_for_results(CheckpointWriter& writer);
  Task<Status> commit_removals(CheckpointWriter& writer);
  Task<Status> commit_marked_states(const Attempt& attempt, CheckpointWriter& writer);
  Task<Status> commit_final_cut(const Attempt& attempt, CheckpointWriter& writer);
  Task<Status> commit_cut(CheckpointWriter& writer, std::shared_ptr<Cut> cut);
  Task<Status> commit_scanned_state(Attempt& attempt, CheckpointWriter& writer);
  Task<Status> begin_manifest(const Attempt& attempt, CheckpointWriter& writer,
                              const std::optional<Manifest>& previous);
  Task<Result<Snapshot>> select_archived_entries(const Attempt& attempt, Snapshot entries);
  Status compare_with_restored(const Manifest& previous, const CheckpointScan& scan,
                               Manifest& next);
  Snapshot make_snapshot(const CheckpointWriter& writer) const;
  Task<Status> commit_instant(CheckpointWriter& writer);
  Task<Status> commit_with_open_logs(CheckpointWriter& writer);
  Task<Status> commit_snapshot(CheckpointWriter& writer, Manifest next, HeldFiles& files,
                               std::shared_ptr<MarkedResults> results,
                               std::function<bool()> is_superseded);
  Task<Status> commit_final_state(Attempt& attempt, CheckpointWriter& writer);
  void record_commit(const Manifest& committed);
  void record_final_commit(const CheckpointScan& scan);
  void warn_about_obstacle(std::string_view obstacle);
  bool has_final_scan() const;
  bool has_new_final_state(uint64_t& checked_state) const;
  std::optional<std::string> get_final_obstacle() const;
  void warn(std::string_view topic, std::string_view text);

  DrainContext& context_;
  const Transfer& checkpoint_;
  std::list<ResultDrain>& results_;
  MemoryCharge charge_{context_.environment};
  TaskGroup background_tasks_{context_.environment.executor};
  std::optional<CheckpointCutter> cutter_;
  std::optional<CheckpointPolicy> policy_;  ///< Only without declared markers.
  std::optional<Snapshot> committed_at_success_;
  Condition scanned_;
  Status scan_status_;
  uint64_t round_count_ = 0;
  uint64_t space_fault_count_ = 0;  ///< Of `results_`, at the last removal of the previous commit.
  uint64_t state_count_ = 0;        ///< Changes with the scanned state and its obstacle.
  size_t final_scan_count_ = 0;     ///< The scans that began after COMMAND's end.
  TimePoint last_change_time_;      ///< Of `state_count_`.
  TimePoint last_acceptance_time_;  ///< When the last state without an obstacle was scanned.
  Duration commit_duration_{};
  bool clones_files_ = false;
  bool is_finished_ = false;
  bool has_failed_ = false;
  bool is_waiting_for_archive_ = false;
  bool is_archive_full_ = false;
  std::string error_;
  std::vector<std::string> uncommitted_paths_ = {""};
};

}  // namespace mayfly::staging
