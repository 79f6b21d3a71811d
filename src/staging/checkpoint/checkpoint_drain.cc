#include "staging/checkpoint/checkpoint_drain.h"

#include <sys/stat.h>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "staging/precopy/removal_records.h"

namespace mayfly::staging {
namespace {

constexpr Duration kPollInterval = 40ms;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 10s;
constexpr Duration kUndeclaredCheckInterval = 60s;
constexpr Duration kCommitMessageInterval = 60s;
/// Before and after COMMAND, a failure other than an archive fault ends the drain at this count.
constexpr size_t kMaxFailureCount = 3;
/// After COMMAND's end, its last processes get this long to close their files.
constexpr Duration kFinalCloseTimeout = 2s;
constexpr size_t kMaxWarningPathCount = 64;

/// Returns the files of `entries` that `committed` lacks, or has in another version.
std::vector<std::string> list_changed_files(const Snapshot& entries, const Snapshot& committed) {
  std::vector<std::string> paths;
  for (const auto& [path, entry] : entries) {
    const auto found = committed.find(path);
    if (entry.type != EntryType::kDirectory && (found == committed.end() || found->second != entry))
      paths.push_back(path);
  }
  return paths;
}

}  // namespace

void CheckpointDrain::warn(std::string_view topic, std::string_view text) {
  warn_about_checkpoint(context_, checkpoint_, topic, text);
}

Task<Status> CheckpointDrain::run_generations() {
  const JobBody body = [this](Attempt& attempt) -> Task<Result<Totals>> {
    CO_RETURN_IF_ERROR(co_await commit_repeatedly(attempt));
    co_return Totals();
  };
  uint64_t step_count = 0;
  const auto record_progress = [&](const Progress&) {
    const uint64_t last_step_count = std::exchange(step_count, writer_step_count_);
    // While COMMAND runs, a commit that keeps failing is repeated without end.
    if (step_count != last_step_count && (error_.empty() || context_.has_command_ended())) {
      ++context_.progress_count;
    }
    return true;
  };
  Duration delay = kMinRetryDelay;
  for (size_t failure_count = 0; context_.is_active() && !has_failed_;) {
    const Result<Totals> result = co_await context_.run_job(
        {.transfer = checkpoint_, .mode = JobMode::kCheckpoint}, body, record_progress);
    if (result) break;
    // A node without a lease waits for its eviction or its renewal.
    if (result.get_code() != ECANCELED && result.get_code() != EAGAIN) {
      if (error_.empty()) delay = kMinRetryDelay;
      error_ = result.get_error().to_string();
      const bool is_running = context_.get_phase() == DrainPhase::kRunning;
      const bool may_wait = is_running || (cutter_ && result.get_code() == kArchiveFault);
      is_waiting_for_archive_ = result.get_code() == kArchiveFault;
      is_archive_full_ |= is_space_fault(result.get_error());
      failure_count = may_wait ? 0 : failure_count + 1;
      has_failed_ = failure_count == kMaxFailureCount;
      if (cutter_) {
        warn(has_failed_ ? "failure" : "error",
             fmt::format("cannot commit: {}{}", error_, has_failed_ ? "" : "; retrying"));
      }
      if (!may_wait) delay = kMinRetryDelay;
    }
    co_await context_.sleep_within_phase(delay);
    delay = std::min(2 * delay, kMaxRetryDelay);
  }
  is_finished_ = true;
  context_.changed.notify_all();
  if (cutter_) cutter_->stop_rounds();
  co_return co_await background_tasks_.join();
}

Task<Status> CheckpointDrain::watch_directory() {
  const Executor& executor = context_.environment.executor;
  TimePoint check_time = executor.get_time();
  for (TimePoint scan_time = check_time;
       context_.is_active() && !is_finished_ && !context_.has_command_ended();) {
    const TimePoint start_time = executor.get_time();
    if (cutter_->is_declared_only() && start_time - check_time > kUndeclaredCheckInterval) {
      check_time = start_time;
      co_await warn_about_undeclared_changes();
    } else if (!cutter_->is_declared_only() && start_time >= scan_time) {
      const Status status = co_await cut_if_due();
      if (!status && status.get_code() != kConflict)
        warn("scan", "cannot commit: " + status.get_error().to_string());
      const TimePoint now = executor.get_time();
      scan_time = now + schedule_.get_scan_delay(now - start_time, now);
    }
    co_await context_.sleep_within_phase(InstantSchedule::kMinScanDelay);
  }
  co_return {};
}

/// Until `update` has returned, `schedule_` keeps all of its state but the entries.
Task<> CheckpointDrain::update_schedule(
    size_t entry_count, std::function<void(InstantSchedule&, const Snapshot& latest)> update) {
  const SharedSnapshot latest = cutter_->get_latest_entries();
  InstantSchedule schedule = std::move(schedule_);
  co_await process_table(environment_, entry_count + latest->size() + schedule.get_entry_count(),
                         [&] { update(schedule, *latest); });
  schedule_ = std::move(schedule);
}

Task<Status> CheckpointDrain::cut_if_due() {
  const Executor& executor = context_.environment.executor;
  Result<CheckpointScan> scan = co_await scan_checkpoint(context_.environment, checkpoint_);
  if (scan) {
    CO_RETURN_IF_ERROR(charge_.set_bytes(scan->estimate_memory_bytes()));
    const auto add_scan = [&](InstantSchedule& schedule, const Snapshot& latest) {
      schedule.add_scan(std::move(scan->entries), latest, executor.get_time());
    };
    co_await update_schedule(scan->entries.size(), add_scan);
  } else {
    schedule_.add_failed_scan(executor.get_time());
  }
  if (schedule_.is_round_due(executor.get_time())) {
    scan = co_await cutter_->run_round([&](const CheckpointScan& locked) -> Task<bool> {
      bool is_accepted = false;
      const auto accept_state = [&](InstantSchedule& schedule, const Snapshot& latest) {
        is_accepted = schedule.accept_state(locked.entries, latest, executor.get_time());
      };
      co_await update_schedule(locked.entries.size(), accept_state);
      co_return is_accepted && !cutter_->is_declared_only();
    });
    if (scan) clear_table(environment_, scan->entries);
    if (!scan && scan.get_code() != kConflict) schedule_.add_failed_round(executor.get_time());
  }
  co_return scan ? Status() : scan.get_error();
}

Task<> CheckpointDrain::warn_about_undeclared_changes() {
  const uint64_t serial = cutter_->get_latest_serial();
  if (std::exchange(checked_serial_, serial) != serial) co_return;
  Result<CheckpointScan> scan = co_await scan_checkpoint(context_.environment, checkpoint_);
  if (!scan) co_return;
  const SharedSnapshot latest = cutter_->get_latest_entries();
  const auto changed = co_await process_table(environment_, scan->entries.size(), [&] {
    return std::ranges::find_if(scan->entries, [&](const auto& item) {
      const auto found = latest->find(item.first);
      return item.second.type != EntryType::kDirectory &&
             (found == latest->end() || !found->second.has_same_attributes(item.second));
    });
  });
  if (changed != scan->entries.end() && cutter_->get_latest_serial() == serial) {
    warn("obstacle", fmt::format("not committed for over {} s: {}", kUndeclaredCheckInterval / 1s,
                                 describe_undeclared_change(changed->first)));
  }
  clear_table(environment_, scan->entries);
}

std::string CheckpointDrain::describe_undeclared_change(const std::string& path) const {
  return fmt::format(
      "no {} has followed the change of {:?}",
      checkpoint_.marker.rules.empty() ? "`mayfly checkpoint`" : "--checkpoint-marker", path);
}

Task<Status> CheckpointDrain::commit_repeatedly(Attempt& attempt) {
  CheckpointWriter writer(context_.worker.get_context(), attempt, writer_step_count_);
  const bool is_restored = context_.get_phase() == DrainPhase::kRestored;
  const LockOwner owner{context_.plan.drain_id, context_.plan.scheduler_job_id};
  CO_ASSIGN_OR_RETURN(std::optional<Manifest> previous,
                      co_await writer.take_over(owner, is_restored));
  if (std::exchange(is_archive_full_, false)) {
    CO_RETURN_IF_ERROR(co_await writer.remove_previous_commit());
    writer.skip_previous_commit();
  }
  if (!previous || previous->owner != context_.plan.drain_id) {
    CO_RETURN_IF_ERROR(co_await begin_manifest(attempt, writer, previous));
  }
  if (previous) clear_manifest(environment_, *previous);
  const Manifest& committed = writer.get_committed();
  if (!cutter_) {
    SharedSnapshot entries = co_await duplicate_snapshot(environment_, committed.entries);
    background_tasks_.spawn(
        cutter_.emplace(context_, checkpoint_, committed, std::move(entries), results_)
            .run_rounds());
    checked_serial_ = committed.cut_serial;
    background_tasks_.spawn(watch_directory());
    error_.clear();
    context_.changed.notify_all();
  }
  co_await record_commit(committed);
  CO_RETURN_IF_ERROR(co_await commit_running_cuts(attempt, writer));
  CO_RETURN_IF_ERROR(co_await commit_final_state(attempt, writer));
  while (context_.is_active() && !std::ranges::all_of(results_, &ResultDrain::has_run_last_pass))
    co_await context_.sleep_within_phase(kPollInterval);
  CO_RETURN_IF_ERROR(co_await free_space_for_results(writer));
  if (context_.get_phase() == DrainPhase::kCommandSucceeded)
    CO_RETURN_IF_ERROR(co_await commit_removals(attempt, UINT64_MAX));
  if (context_.get_phase() == DrainPhase::kCommandSucceeded && uncommitted_paths_.empty())
    CO_RETURN_IF_ERROR(co_await writer.remove_previous_commit());
  co_return co_await writer.finish_directory();
}

Task<Status> CheckpointDrain::commit_running_cuts(const Attempt& attempt,
                                                  CheckpointWriter& writer) {
  while (!context_.has_command_ended()) {
    CO_RETURN_IF_ERROR(attempt.check_active());
    CO_RETURN_IF_ERROR(co_await free_space_for_results(writer));
    if (cutter_->is_declared_only() || !schedule_.awaits_quiet_state()) ++round_count_;
    if (const std::shared_ptr<Cut> cut = cutter_->find_next_cut()) {
      const Status status = co_await commit_cut(attempt, writer, cut);
      CO_RETURN_IF_ERROR(ignore_error(status, kFileNotClosed));
      if (status || context_.has_command_ended()) continue;
      warn("skipped", fmt::format("a generation is skipped: {}", status.get_error().to_string()));
    } else {
      co_await cutter_->wait_for_round(kCancellationPollInterval);
    }
  }
  co_return {};
}

/// A success declares its state. After a failure, an unclean state would only stop the restart.
Task<Result<CheckpointScan>> CheckpointDrain::cut_final_state(const Attempt& attempt) {
  const Executor& executor = context_.environment.executor;
  const bool has_succeeded = context_.get_phase() == DrainPhase::kCommandSucceeded;
  for (const TimePoint deadline = executor.get_time() + kFinalCloseTimeout;;) {
    bool is_final = true;
    Result<CheckpointScan> scan =
        co_await cutter_->run_round([&](const CheckpointScan& locked) -> Task<bool> {
          if (!has_succeeded && cutter_->is_declared_only()) co_return false;
          const bool is_clean_state = co_await process_table(
              environment_, locked.entries.size(), [&] { return is_clean(locked.entries); });
          is_final = is_clean_state || executor.get_time() >= deadline;
          if (has_succeeded) co_return is_final;
          co_return (is_clean_state || is_bug_planted("failure_commits_unclosed_files")) &&
              has_files(locked.entries);
        });
    if (is_final && scan.get_code() != kConflict) co_return scan;
    if (scan) clear_table(environment_, scan->entries);
    CO_RETURN_IF_ERROR(attempt.check_active());
    co_await sleep_for(kPollInterval);
  }
}

Task<Status> CheckpointDrain::commit_final_state(const Attempt& attempt, CheckpointWriter& writer) {
  Result<CheckpointScan> scan = co_await cut_final_state(attempt);
  const absl::Cleanup clear_scan = [&] {
    if (scan) clear_table(environment_, scan->entries);
  };
  CO_RETURN_IF_ERROR(attempt.check_active());
  while (const std::shared_ptr<Cut> cut = cutter_->find_next_cut()) {
    const Status status = co_await commit_cut(attempt, writer, cut);
    if (status.get_code() != kFileNotClosed || !cutter_->find_next_cut())
      CO_RETURN_IF_ERROR(status);
  }
  if (scan) {
    co_await record_final_state(*scan);
  } else {
    warn("end", fmt::format("the last state is not committed: {}", scan.get_error().to_string()));
  }
  co_return {};
}

/// Removes the previous commit if a result has found the archive full since the last call.
Task<Status> CheckpointDrain::free_space_for_results(CheckpointWriter& writer) {
  uint64_t fault_count = 0;
  for (const ResultDrain& results : results_) fault_count += results.get_space_fault_count();
  if (fault_count == space_fault_count_) co_return {};
  CO_RETURN_IF_ERROR(co_await writer.remove_previous_commit());
  space_fault_count_ = fault_count;
  co_return {};
}

/// Records which files of the store the archive already has, so that they are not written back.
/// If the manifest has been deleted while COMMAND runs, the archive has none.
Task<Status> CheckpointDrain::begin_manifest(const Attempt& attempt, CheckpointWriter& writer,
                                             const std::optional<Manifest>& previous) {
  Manifest next{.owner = context_.plan.drain_id, .report_path = context_.plan.report_paths.report};
  // The directory was created before its mode in the store was known.
  if (writer.has_created_directory()) next.directory_mode = ACCESSPERMS;
  for (const Transfer& transfer : context_.plan.transfers) {
    if (!transfer.is_checkpoint) next.precopy_directories.push_back(transfer.precopy_directory);
  }
  if (context_.get_phase() == DrainPhase::kRestored) {
    CO_ASSIGN_OR_RETURN(CheckpointScan scan,
                        co_await scan_checkpoint(context_.environment, checkpoint_));
    const absl::Cleanup clear_scan = [&] { clear_table(environment_, scan.entries); };
    CO_ASSIGN_OR_RETURN(next.entries, co_await select_archived_entries(attempt, scan.entries));
    if (scan.directory_mode) next.directory_mode = scan.directory_mode;
    co_await process_table(environment_, next.entries.size(), [&] {
      for (const auto& [path, entry] : next.entries) {
        if (entry.type == EntryType::kDirectory) continue;
        next.copies[path] = {entry.contents.size, entry.attributes.mtime_ns};
      }
    });
    next.is_emptied = previous && previous->is_emptied && next.copies.empty();
    if (previous) CO_RETURN_IF_ERROR(co_await compare_with_restored(*previous, scan, next));
  }
  co_return co_await writer.commit_unchanged(std::move(next));
}

/// A stage-in of an enclosing directory may have put files there that the archive does not have.
Task<Result<Snapshot>> CheckpointDrain::select_archived_entries(const Attempt& attempt,
                                                                const Snapshot& entries) {
  std::vector<const Snapshot::value_type*> list;
  co_await process_table(environment_, entries.size(), [&] {
    for (const auto& item : entries) list.push_back(&item);
  });
  const auto find_copy = [&](Archive& archive, size_t index) -> Status {
    const auto& [path, entry] = *list[index];
    ASSIGN_OR_RETURN(const auto copy, find_entry(archive, attempt.get_archive_path(path)));
    const FileIdentity expected{entry.contents.size, entry.attributes.mtime_ns};
    if (!copy || copy->type != entry.type ||
        (entry.type != EntryType::kDirectory && get_identity(*copy) != expected)) {
      list[index] = nullptr;
    }
    return {};
  };
  CO_RETURN_IF_ERROR(
      co_await context_.worker.get_context().run_archive_step(attempt, {list.size(), find_copy}));
  co_return co_await process_table(environment_, list.size(), [&] {
    Snapshot archived;
    for (const auto* item : list) {
      if (item != nullptr) archived.insert(archived.end(), *item);
    }
    return archived;
  });
}

Task<Status> CheckpointDrain::compare_with_restored(const Manifest& previous,
                                                    const CheckpointScan& scan, Manifest& next) {
  if (!previous.operations.empty()) {
    co_return make_error(EIO,
                         "the last commit of {:?} was completed only after the restore had begun; "
                         "`mayfly run` needs the archive on its own host",
                         checkpoint_.archive_directory);
  }
  std::vector<std::string> changed_paths;
  for (StepCounter steps; const auto& [path, copy] : previous.copies) {
    if (steps.count_entry()) co_await yield_executor();
    const auto restored = next.copies.find(path);
    if (restored != next.copies.end() && restored->second.size == copy.size &&
        restored->second.mtime_ns == copy.mtime_ns) {
      restored->second.checksum = copy.checksum;
    } else {
      changed_paths.push_back(path);
    }
  }
  next.has_declarations = previous.has_declarations && !next.copies.empty();
  if (changed_paths.empty()) co_return {};
  warn("restore",
       fmt::format("{} of the last commit to {:?} {}, such as {:?}",
                   format_count(changed_paths.size(), "file"), checkpoint_.archive_directory,
                   scan.directory_mode ? "changed or vanished since" : "vanished since",
                   changed_paths.front()));
  clear_table(environment_, changed_paths);
  co_return {};
}

Task<Status> CheckpointDrain::commit_cut(const Attempt& attempt, CheckpointWriter& writer,
                                         std::shared_ptr<Cut> cut) {
  cut->is_in_use = true;
  Status status;
  if (co_await needs_commit(*cut, writer.get_committed()))
    status = co_await commit_snapshot(attempt, writer, *cut);
  cut->is_in_use = false;
  if (status) error_.clear();
  if (status || status.get_code() == kFileNotClosed) cutter_->release_cut(cut);
  co_return status;
}

bool CheckpointDrain::has_declarations() const {
  return cutter_->has_declarations() && context_.get_phase() != DrainPhase::kCommandSucceeded;
}

Task<bool> CheckpointDrain::needs_commit(const Cut& cut, const Manifest& committed) const {
  const bool has_all_results = std::ranges::all_of(
      committed.results, [](const auto& item) { return item.second.warning.empty(); });
  const bool has_changes =
      co_await process_table(environment_, cut.entries.size() + committed.entries.size(), [&] {
        return cut.entries != committed.entries ||
               list_unclosed_paths(cut.entries) != list_unclosed_paths(committed.entries);
      });
  // COMMAND may have closed the results that the last commit lacks.
  co_return has_changes || (cut.is_declared && !results_.empty()) ||
      (!has_all_results && context_.has_command_ended()) ||
      has_declarations() != committed.has_declarations;
}

Task<Status> CheckpointDrain::commit_snapshot(const Attempt& attempt, CheckpointWriter& writer,
                                              Cut& cut) {
  const Manifest& committed = writer.get_committed();
  const TimePoint start_time = context_.environment.executor.get_time();
  Manifest next{
      .owner = committed.owner,
      .directory_mode = cut.directory_mode,
      .has_declarations = has_declarations(),
      .precopy_directories = committed.precopy_directories,
      .cut_serial = cut.serial,
      .report_path = committed.report_path,
      .is_emptied = (committed.is_emptied || !committed.copies.empty()) && !has_files(cut.entries)};
  const absl::Cleanup clear_next = [&] { clear_manifest(environment_, next); };
  next.entries =
      co_await process_table(environment_, cut.entries.size(), [&] { return cut.entries; });
  // The results do not wait for the copy: the program may delete them after its next generation.
  TaskGroup result_tasks(context_.environment.executor);
  result_tasks.spawn(cutter_->save_results(cut.results, next));
  // After COMMAND's end, the remaining time belongs to its last state.
  const Result<uint64_t> byte_count = co_await writer.copy_snapshot(cut.entries, cut.files, [&] {
    return context_.has_command_ended() && cutter_->has_intact_successor(cut);
  });
  const Status result_status = co_await result_tasks.join();
  CO_RETURN_IF_ERROR(byte_count);
  CO_RETURN_IF_ERROR(result_status);
  if (cut.is_clean) CO_RETURN_IF_ERROR(co_await commit_removals(attempt, cut.serial));
  // The last clean commit keeps its results.
  for (auto& [name, results] : next.results) {
    if (!cut.is_clean)
      results.first_pass = std::min(results.first_pass, committed.find_results(name).first_pass);
  }
  CO_RETURN_IF_ERROR(
      co_await writer.commit_snapshot(std::move(next), cut.is_declared, [this](const Error& error) {
        warn("previous", fmt::format("the previous commit is not kept: {}", error.to_string()));
      }));
  if (!cut.is_clean) {
    warn(context_.has_command_ended() ? "final unclean" : "unclean",
         fmt::format("warning: a restart from this commit needs --allow-unclosed, because {}",
                     describe_unclosed_files(cut.entries)));
  }
  co_await record_commit(committed);
  commit_duration_ = context_.environment.executor.get_time() - start_time;
  ++context_.progress_count;
  context_.add_message("commit " + checkpoint_.archive_directory,
                       context_.has_command_ended() ? 0s : kCommitMessageInterval,
                       fmt::format("checkpoint {:?}: committed {}, {} new", checkpoint_.store_path,
                                   format_count(writer.get_committed().copies.size(), "file"),
                                   format_bytes(static_cast<double>(*byte_count))));
  co_return {};
}

/// The new names of renamed results are saved by now. This precedes the manifest, so that no commit
/// lacks a removal.
Task<Status> CheckpointDrain::commit_removals(const Attempt& attempt, uint64_t cut_serial) {
  if (results_.empty()) co_return {};
  const auto first = std::ranges::find_if(context_.plan.transfers, &Transfer::is_checkpoint);
  if (first->store_path != checkpoint_.store_path) co_return {};
  CO_RETURN_IF_ERROR(co_await attempt.confirm_lease());
  co_return co_await attempt.call_archive([&](Archive& archive) {
    return RemovalRecords(archive, get_removal_directory(checkpoint_.precopy_directory))
        .commit_records(cut_serial);
  });
}

Task<> CheckpointDrain::record_commit(const Manifest& committed) {
  for (ResultDrain& results : results_) results.record_commit(checkpoint_, committed);
  cutter_->set_committed(co_await duplicate_snapshot(environment_, committed.entries));
}

Task<> CheckpointDrain::record_final_state(const CheckpointScan& scan) {
  const SharedSnapshot committed = cutter_->get_committed();
  std::vector<std::string> changed_paths =
      co_await process_table(environment_, scan.entries.size(),
                             [&] { return list_changed_files(scan.entries, *committed); });
  const absl::Cleanup clear_paths = [&] { clear_table(environment_, changed_paths); };
  bool has_only_logs = !changed_paths.empty() && has_files(*committed);
  for (StepCounter steps; const std::string& path : changed_paths) {
    if (!has_only_logs) break;
    if (steps.count_entry()) co_await yield_executor();
    has_only_logs =
        checkpoint_.allows_unclosed(path) || cutter_->extends_commit(path, scan.entries.at(path));
  }
  // A line that follows the last marker must not replace an exit code that requeues the job.
  if (has_only_logs) {
    uncommitted_paths_ = std::exchange(changed_paths, {});
    lacks_only_logs_ = true;
    co_return;
  }
  if (!changed_paths.empty()) {
    warn("end", "the last state is not committed: " +
                    (cutter_->is_declared_only() || is_clean(scan.entries)
                         ? describe_undeclared_change(changed_paths.front())
                         : describe_unclosed_files(scan.entries)));
    co_return;
  }
  // A failed job has named the unclosed files of its last commit, and keeps its exit code.
  if (is_clean(*committed) || context_.get_phase() != DrainPhase::kCommandSucceeded)
    uncommitted_paths_.clear();
  const std::set<std::string>& paths = scan.interrupted_paths;
  if (paths.empty()) co_return;
  const auto end = std::ranges::next(paths.begin(), kMaxWarningPathCount, paths.end());
  warn("interrupted",
       fmt::format("warning: {} of the last commit may be incomplete, because a writer died before "
                   "a confirmed close: {:?}{}",
                   format_count(paths.size(), "file"), fmt::join(paths.begin(), end, ", "),
                   end == paths.end() ? "" : ", ..."));
}

}  // namespace mayfly::staging
