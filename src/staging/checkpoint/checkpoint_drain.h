#pragma once

#include <list>

#include "staging/checkpoint/checkpoint_cutter.h"
#include "staging/checkpoint/checkpoint_writer.h"
#include "staging/checkpoint/instant_schedule.h"
#include "staging/precopy/result_drain.h"
#include "staging/transfer/memory_charge.h"

namespace mayfly::staging {

/// Commits the latest cut of one checkpoint directory whenever the archive has taken the previous
/// one. Unless the program declares the instants, it also chooses them.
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

  /// Returns how many rounds have begun. A round commits the latest cut.
  uint64_t get_round_count() const { return round_count_; }

  /// Returns the paths that the last commit lacks. "" stands for the whole directory.
  const std::vector<std::string>& get_uncommitted_paths() const { return uncommitted_paths_; }

  /// Returns whether each of those has only been appended to, or matches `--allow-unclosed`.
  bool lacks_only_logs() const { return lacks_only_logs_; }

 private:
  Task<Status> watch_directory();
  Task<Status> cut_if_due();
  Task<> update_schedule(size_t entry_count,
                         std::function<void(InstantSchedule&, const Snapshot& latest)> update);
  Task<> warn_about_undeclared_changes();
  std::string describe_undeclared_change(const std::string& path) const;
  Task<Status> commit_repeatedly(Attempt& attempt);
  Task<Status> commit_running_cuts(const Attempt& attempt, CheckpointWriter& writer);
  Task<Status> free_space_for_results(CheckpointWriter& writer);
  Task<Result<CheckpointScan>> cut_final_state(const Attempt& attempt);
  Task<Status> commit_final_state(const Attempt& attempt, CheckpointWriter& writer);
  Task<Status> commit_cut(const Attempt& attempt, CheckpointWriter& writer,
                          std::shared_ptr<Cut> cut);
  Task<Status> begin_manifest(const Attempt& attempt, CheckpointWriter& writer,
                              const std::optional<Manifest>& previous);
  Task<Result<Snapshot>> select_archived_entries(const Attempt& attempt, const Snapshot& entries);
  Task<Status> compare_with_restored(const Manifest& previous, const CheckpointScan& scan,
                                     Manifest& next);
  Task<bool> needs_commit(const Cut& cut, const Manifest& committed) const;
  bool has_declarations() const;
  Task<Status> commit_snapshot(const Attempt& attempt, CheckpointWriter& writer, Cut& cut);
  Task<Status> commit_removals(const Attempt& attempt, uint64_t cut_serial);
  Task<> record_commit(const Manifest& committed);
  Task<> record_final_state(const CheckpointScan& scan);
  void warn(std::string_view topic, std::string_view text);

  DrainContext& context_;
  const Transfer& checkpoint_;
  std::list<ResultDrain>& results_;
  const StagingEnvironment& environment_ = context_.environment;
  std::atomic<uint64_t> writer_step_count_ = 0;
  MemoryCharge charge_{context_.environment};
  TaskGroup background_tasks_{context_.environment.executor};
  std::optional<CheckpointCutter> cutter_;
  InstantSchedule schedule_{Duration(checkpoint_.checkpoint_interval_ns)};
  uint64_t checked_serial_ = 0;  ///< Of the latest cut at the last check for undeclared changes.
  uint64_t round_count_ = 0;
  uint64_t space_fault_count_ = 0;  ///< Of `results_`, at the last removal of the previous commit.
  Duration commit_duration_{};
  bool lacks_only_logs_ = false;
  bool is_finished_ = false;
  bool has_failed_ = false;
  bool is_waiting_for_archive_ = false;
  bool is_archive_full_ = false;
  std::string error_;
  std::vector<std::string> uncommitted_paths_ = {""};
};

}  // namespace mayfly::staging
