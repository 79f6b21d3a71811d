#include "staging/checkpoint/checkpoint_drain.h"

#include <sys/stat.h>

#include "base/task_group.h"

namespace mayfly::staging {
namespace {

constexpr Duration kMinScanDelay = 20ms;
constexpr Duration kMaxIdleScanDelay = 1s;
constexpr Duration kMaxScanDelay = 10s;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 10s;
constexpr Duration kObstacleWarningDelay = 60s;
constexpr Duration kCommitMessageInterval = 60s;
/// Before and after COMMAND, a failure other than an archive fault ends the drain at this count.
constexpr size_t kMaxFailureCount = 3;
/// After COMMAND's end, its last processes get this many scans to close their files.
constexpr size_t kMaxFinalScanCount = 40;
constexpr size_t kMaxUncommittedPathCount = 64;
constexpr size_t kMaxWarningPathCount = 64;

}  // namespace

void CheckpointDrain::warn(std::string_view topic, std::string_view text) {
  context_.add_message(fmt::format("{} {}", topic, checkpoint_.archive_directory), kWarningInterval,
                       fmt::format("checkpoint {:?}: {}", checkpoint_.store_path, text));
}

Task<Status> CheckpointDrain::run_generations() {
  background_tasks_.spawn(scan_repeatedly());
  const JobBody body = [this](Attempt& attempt) -> Task<Result<Totals>> {
    CO_RETURN_IF_ERROR(co_await commit_repeatedly(attempt));
    co_return Totals();
  };
  Duration delay = kMinRetryDelay;
  for (size_t failure_count = 0; context_.is_active() && !has_failed_;) {
    const Result<Totals> result =
        co_await context_.run_job({.transfer = checkpoint_, .mode = JobMode::kCheckpoint}, body,
                                  [](const Progress&) { return true; });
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

Task<Status> CheckpointDrain::scan_repeatedly() {
  Executor& executor = context_.environment.executor;
  while (context_.is_active() && !is_finished_) {
    const TimePoint start_time = executor.get_time();
    const DrainPhase phase = context_.get_phase();
    if (policy_) {
      scan_status_ = co_await scan_once();
      if (phase >= DrainPhase::kCommandFailed) ++final_scan_count_;
      scanned_.notify_all();
    }
    const TimePoint deadline =
        executor.get_time() + get_scan_delay(executor.get_time() - start_time);
    const bool is_awaited = context_.has_command_ended() && policy_ && final_scan_count_ < 2;
    while (!is_awaited && !is_finished_ && context_.get_phase() == phase &&
           co_await context_.changed.wait(deadline)) {
    }
  }
  scanned_.notify_all();
  co_return {};
}

Task<Status> CheckpointDrain::scan_once() {
  const TimePoint start_time = context_.environment.executor.get_time();
  // The final commit must not change how the later scans classify its files.
  if (context_.get_phase() == DrainPhase::kCommandSucceeded && !committed_at_success_)
    committed_at_success_ = cutter_->get_committed();
  Result<CheckpointScan> scan =
      co_await scan_checkpoint(context_.environment.file_system, checkpoint_,
                               committed_at_success_ ? &*committed_at_success_ : nullptr);
  Status status = scan ? charge_.set_bytes(scan->estimate_memory_bytes()) : scan.get_error();
  const TimePoint now = context_.environment.executor.get_time();
  const bool had_obstacle = policy_->get_obstacle().has_value();
  if (status) {
    cutter_->get_change_order().order_scan(*scan, start_time);
    policy_->add_scan(*std::move(scan), now);
  } else {
    policy_->add_failed_scan(status.get_code() == kConflict ? "it keeps changing"
                                                            : status.get_error().to_string());
  }
  const std::optional<std::string>& obstacle = policy_->get_obstacle();
  if (!policy_->is_stable()) last_change_time_ = now;
  if (!policy_->is_stable() || had_obstacle != obstacle.has_value()) ++state_count_;
  if (!obstacle) last_acceptance_time_ = now;
  if (now - last_acceptance_time_ > kObstacleWarningDelay) warn_about_obstacle(*obstacle);
  co_return status;
}

void CheckpointDrain::warn_about_obstacle(std::string_view obstacle) {
  const Duration duration = context_.environment.executor.get_time() - last_acceptance_time_;
  warn("obstacle", fmt::format("not committed for {} s: {}", duration / 1s, obstacle));
}

/// A change is followed closely, so that the pause after a marker is not missed.
Duration CheckpointDrain::get_scan_delay(Duration scan_duration) const {
  const Duration idle_time = context_.environment.executor.get_time() - last_change_time_;
  if (context_.has_command_ended()) return 2 * kMinScanDelay;
  // The first generation shows the marker, and an empty directory costs little.
  if (!policy_ || policy_->get_scan().synced.empty())
    return std::clamp(4 * scan_duration, kMinScanDelay, kMaxIdleScanDelay);
  const int factor = idle_time < 10 * scan_duration + 1s ? 1 : 20;
  return std::clamp(std::max(factor * scan_duration, std::min(idle_time / 16, kMaxIdleScanDelay)),
                    kMinScanDelay, kMaxScanDelay);
}

Task<Status> CheckpointDrain::commit_repeatedly(Attempt& attempt) {
  CheckpointWriter writer(context_.worker.get_context(), attempt, clones_files_);
  const bool is_restored = context_.get_phase() == DrainPhase::kRestored;
  const LockOwner owner{context_.plan.drain_id, context_.plan.scheduler_job_id};
  CO_ASSIGN_OR_RETURN(const std::optional<Manifest> previous,
                      co_await writer.take_over(owner, is_restored));
  const bool is_archive_full = std::exchange(is_archive_full_, false);
  if (is_archive_full) CO_RETURN_IF_ERROR(co_await writer.remove_previous_commit());
  if (!previous || previous->owner != context_.plan.drain_id) {
    CO_RETURN_IF_ERROR(co_await begin_manifest(attempt, writer, previous));
  }
  const Manifest& committed = writer.get_committed();
  if (!cutter_) {
    if (checkpoint_.marker.rules.empty())
      policy_.emplace(committed.entries, committed.marker_pattern, committed.is_marker_confirmed);
    background_tasks_.spawn(
        cutter_.emplace(context_, checkpoint_, committed, results_).run_rounds());
    last_change_time_ = last_acceptance_time_ = context_.environment.executor.get_time();
    error_.clear();
    context_.changed.notify_all();
  }
  record_commit(committed);
  if (policy_) {
    CO_RETURN_IF_ERROR(co_await commit_inferred_states(attempt, writer));
    while (context_.is_active() && !std::ranges::all_of(results_, &ResultDrain::has_run_last_pass))
      co_await context_.sleep_within_phase(kMinScanDelay);
    CO_RETURN_IF_ERROR(co_await free_space_for_results(writer));
  } else {
    if (is_archive_full) CO_RETURN_IF_ERROR(co_await commit_removals(writer));
    CO_RETURN_IF_ERROR(co_await commit_marked_states(attempt, writer));
  }
  if (context_.get_phase() == DrainPhase::kCommandSucceeded && uncommitted_paths_.empty())
    CO_RETURN_IF_ERROR(co_await writer.remove_previous_commit());
  co_return co_await writer.finish_directory();
}

/// Frees the space of the files that the next commit would remove only after its copies.
Task<Status> CheckpointDrain::commit_removals(CheckpointWriter& writer) {
  Manifest next = writer.get_committed();
  const std::vector<std::string> paths = cutter_->list_removable_paths(next.cut_serial);
  if (paths.empty()) co_return {};
  for (const std::string& path : paths) next.entries.erase(path);
  next.copies.clear();
  CO_RETURN_IF_ERROR(co_await writer.commit_snapshot(std::move(next), nullptr));
  cutter_->set_committed(writer.get_committed().entries);
  co_return {};
}

Task<Status> CheckpointDrain::commit_marked_states(const Attempt& attempt,
                                                   CheckpointWriter& writer) {
  const Executor& executor = context_.environment.executor;
  for (TimePoint check_time = last_acceptance_time_; !context_.has_command_ended();) {
    CO_RETURN_IF_ERROR(attempt.check_active());
    ++round_count_;
    if (const std::shared_ptr<Cut> cut = cutter_->find_ready_cut()) {
      const Status status = co_await commit_cut(writer, cut);
      CO_RETURN_IF_ERROR(ignore_error(status, kFileNotClosed));
      if (status) check_time = last_acceptance_time_ = executor.get_time();
      if (status || context_.has_command_ended()) continue;
      warn("skipped", fmt::format("a generation is skipped: {}", status.get_error().to_string()));
    } else if (executor.get_time() - check_time > kObstacleWarningDelay) {
      check_time = executor.get_time();
      std::ignore = co_await cutter_->cut_current_state();
      if (!cutter_->get_obstacle().empty()) warn_about_obstacle(cutter_->get_obstacle());
    } else {
      co_await cutter_->wait_for_round(kCancellationPollInterval);
    }
  }
  co_return co_await commit_final_cut(attempt, writer);
}

Task<Status> CheckpointDrain::commit_final_cut(const Attempt& attempt, CheckpointWriter& writer) {
  Result<CheckpointScan> scan = co_await cutter_->cut_current_state();
  const auto has_open_file = [&] {
    return scan && !(scan->unsynced.empty() && scan->unwritten_paths.empty());
  };
  for (size_t scan_count = 1;
       scan.get_code() == kConflict || (has_open_file() && ++scan_count < kMaxFinalScanCount);) {
    CO_RETURN_IF_ERROR(attempt.check_active());
    co_await sleep_for(2 * kMinScanDelay);
    scan = co_await cutter_->cut_current_state();
  }
  // The last state may only amend a cut once that is committed.
  if (const auto cut = cutter_->find_ready_cut(); cut && !cutter_->get_obstacle().empty()) {
    CO_RETURN_IF_ERROR(co_await commit_cut(writer, cut));
    if (scan && !has_open_file()) co_return co_await commit_final_cut(attempt, writer);
  }
  const std::string obstacle = cutter_->get_obstacle();
  if (const std::shared_ptr<Cut> cut = cutter_->find_ready_cut())
    CO_RETURN_IF_ERROR(co_await commit_cut(writer, cut));
  if (scan && obstacle.empty()) {
    record_final_commit(*scan);
    co_return {};
  }
  warn("end", fmt::format("the last state is not committed: {}", obstacle));
  if (scan && scan->get_all_entries().empty()) uncommitted_paths_.clear();
  co_return {};
}

Task<Status> CheckpointDrain::commit_inferred_states(Attempt& attempt, CheckpointWriter& writer) {
  for (std::optional<uint64_t> tried_state; !context_.has_command_ended();) {
    CO_RETURN_IF_ERROR(attempt.check_active());
    CO_RETURN_IF_ERROR(co_await free_space_for_results(writer));
    ++round_count_;
    Status status;
    if (!policy_->get_obstacle() && tried_state != state_count_) {
      tried_state = state_count_;
      status = co_await commit_scanned_state(attempt, writer);
      if (status) continue;
      tried_state.reset();
    } else if (policy_->accepts_any_instant(context_.environment.executor.get_time())) {
      status = co_await commit_instant(writer);
    }
    CO_RETURN_IF_ERROR(ignore_error(status, kFileNotClosed));
    co_await scanned_.wait(context_.environment.executor.get_time() + kCancellationPollInterval);
  }
  co_return co_await commit_final_state(attempt, writer);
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
    CO_ASSIGN_OR_RETURN(const CheckpointScan scan,
                        co_await scan_checkpoint(context_.environment.file_system, checkpoint_));
    CO_ASSIGN_OR_RETURN(next.entries, co_await select_archived_entries(attempt, scan.synced));
    if (scan.directory_mode) next.directory_mode = scan.directory_mode;
    for (const auto& [path, entry] : next.entries) {
      if (entry.type == EntryType::kDirectory) continue;
      next.copies[path] = {entry.contents.size, entry.attributes.mtime_ns};
    }
    const auto is_restored = [&](const auto& item) { return next.entries.contains(item.first); };
    if (previous && std::ranges::all_of(previous->copies, is_restored)) {
      next.input_digest = previous->input_digest;
      next.omitted_paths = previous->omitted_paths;
    }
    next.is_emptied = previous && previous->is_emptied && next.copies.empty();
    if (previous) CO_RETURN_IF_ERROR(compare_with_restored(*previous, scan, next));
  }
  co_return co_await writer.commit_unchanged(std::move(next));
}

/// A stage-in of an enclosing directory may have put files there that the archive does not have.
Task<Result<Snapshot>> CheckpointDrain::select_archived_entries(const Attempt& attempt,
                                                                Snapshot entries) {
  const std::vector<std::pair<std::string, SnapshotEntry>> list(entries.begin(), entries.end());
  std::vector<std::optional<ArchiveAttributes>> copies(list.size());
  const auto find_copy = [&](Archive& archive, size_t index) -> Status {
    ASSIGN_OR_RETURN(copies[index],
                     find_entry(archive, attempt.get_archive_path(list[index].first)));
    return {};
  };
  CO_RETURN_IF_ERROR(
      co_await context_.worker.get_context().run_archive_step(attempt, {list.size(), find_copy}));
  for (size_t index = 0; index < list.size(); ++index) {
    const auto& [path, entry] = list[index];
    const std::optional<ArchiveAttributes>& copy = copies[index];
    const FileIdentity expected{entry.contents.size, entry.attributes.mtime_ns};
    if (!copy || copy->type != entry.type ||
        (entry.type != EntryType::kDirectory && get_identity(*copy) != expected)) {
      entries.erase(path);
    }
  }
  co_return entries;
}

Status CheckpointDrain::compare_with_restored(const Manifest& previous, const CheckpointScan& scan,
                                              Manifest& next) {
  if (!previous.operations.empty()) {
    return make_error(EIO,
                      "the last commit of {:?} was completed only after the restore had begun; "
                      "`mayfly run` needs the archive on its own host",
                      checkpoint_.archive_directory);
  }
  std::vector<std::string> changed_paths;
  for (const auto& [path, copy] : previous.copies) {
    const auto restored = next.copies.find(path);
    if (restored != next.copies.end() && restored->second.size == copy.size &&
        restored->second.mtime_ns == copy.mtime_ns) {
      restored->second.checksum = copy.checksum;
      next.entries.at(path).is_log = previous.entries.at(path).is_log;
      next.entries.at(path).is_retained = previous.entries.at(path).is_retained;
    } else {
      changed_paths.push_back(path);
    }
  }
  next.is_marker_confirmed = previous.is_marker_confirmed;
  if (changed_paths.empty()) next.marker_pattern = previous.marker_pattern;
  if (changed_paths.empty()) return {};
  warn("restore",
       fmt::format("{} of the last commit to {:?} {}, such as {:?}",
                   format_count(changed_paths.size(), "file"), checkpoint_.archive_directory,
                   scan.directory_mode ? "changed or vanished since" : "vanished since",
                   changed_paths.front()));
  return {};
}

Snapshot CheckpointDrain::make_snapshot(const CheckpointWriter& writer) const {
  return policy_->get_scan().make_snapshot(writer.get_committed().entries);
}

/// Commits a cut of a directory that never stands still.
Task<Status> CheckpointDrain::commit_instant(CheckpointWriter& writer) {
  // The scans report an error that lasts.
  if (!co_await cutter_->cut_current_state()) co_return {};
  policy_->accept_instant();
  last_acceptance_time_ = context_.environment.executor.get_time();
  const std::shared_ptr<Cut> cut = cutter_->find_ready_cut();
  const Status status = co_await commit_cut(writer, cut);
  cutter_->release_cut(cut);
  co_return status;
}

/// Only a cut can copy a file while it is being written.
Task<Status> CheckpointDrain::commit_with_open_logs(CheckpointWriter& writer) {
  const Snapshot accepted = policy_->get_scan().synced;
  const Result<CheckpointScan> scan = co_await cutter_->cut_current_state(true);
  if (!scan) co_return Error{kFileNotClosed, scan.get_error().to_string()};
  const std::shared_ptr<Cut> cut = cutter_->find_ready_cut();
  Status status = Error{kFileNotClosed, "the checkpoint changed before its cut"};
  if (scan->synced == accepted) status = co_await commit_cut(writer, cut);
  cutter_->release_cut(cut);
  co_return status;
}

Task<Status> CheckpointDrain::commit_cut(CheckpointWriter& writer, std::shared_ptr<Cut> cut) {
  const auto is_superseded = [&, checked_state = state_count_]() mutable {
    if (!policy_) return context_.has_command_ended() && cutter_->has_intact_successor(*cut);
    return has_new_final_state(checked_state);
  };
  Manifest next{
      .directory_mode = cut->directory_mode, .cut_serial = cut->serial, .entries = cut->entries};
  next.record_input(checkpoint_.input_digest, cut->unclosed_paths, writer.get_committed());
  if (policy_) {
    next.marker_pattern = policy_->get_marker_pattern();
    next.is_marker_confirmed = policy_->is_marker_confirmed();
  }
  cut->is_in_use = true;
  const Status status =
      co_await commit_snapshot(writer, std::move(next), cut->files, cut->results, is_superseded);
  cut->is_in_use = false;
  if (status || status.get_code() == kFileNotClosed) cutter_->release_cut(cut);
  co_return status;
}

Task<Status> CheckpointDrain::commit_scanned_state(Attempt& attempt, CheckpointWriter& writer) {
  if (!policy_->get_scan().select_extended_files(writer.get_committed().entries).empty())
    co_return co_await commit_with_open_logs(writer);
  Manifest next{.directory_mode = policy_->get_scan().directory_mode,
                .marker_pattern = policy_->get_marker_pattern(),
                .is_marker_confirmed = policy_->is_marker_confirmed(),
                .entries = make_snapshot(writer)};
  next.record_input(checkpoint_.input_digest, policy_->get_scan().list_unclosed_paths(),
                    writer.get_committed());
  const auto is_superseded = [&, checked_state = state_count_]() mutable {
    return has_new_final_state(checked_state) && make_snapshot(writer) != next.entries;
  };
  HeldFiles files(context_.worker.get_context(), attempt);
  const Status status = co_await commit_snapshot(writer, next, files, nullptr, is_superseded);
  co_await files.release_all();
  co_return status;
}

/// After COMMAND's end, the remaining time belongs to its last state, so the commit ends early once
/// `is_superseded` returns true.
Task<Status> CheckpointDrain::commit_snapshot(CheckpointWriter& writer, Manifest next,
                                              HeldFiles& files,
                                              std::shared_ptr<MarkedResults> results,
                                              std::function<bool()> is_superseded) {
  const Manifest& committed = writer.get_committed();
  const bool has_all_results = std::ranges::all_of(
      committed.results, [](const auto& item) { return item.second.warning.empty(); });
  // COMMAND may have closed the results that the last commit lacks.
  if (next.entries == committed.entries && (has_all_results || !context_.has_command_ended())) {
    CO_RETURN_IF_ERROR(co_await writer.record_retained_files(next.entries));
    error_.clear();
    co_return {};
  }
  const TimePoint start_time = context_.environment.executor.get_time();
  next.owner = committed.owner;
  next.precopy_directories = committed.precopy_directories;
  next.report_path = committed.report_path;
  const auto is_directory = [](const auto& item) {
    return item.second.type == EntryType::kDirectory;
  };
  next.is_emptied = (committed.is_emptied || !committed.copies.empty()) &&
                    std::ranges::all_of(next.entries, is_directory);
  // The results do not wait for the copy: the program may delete them after its next generation.
  TaskGroup result_tasks(context_.environment.executor);
  result_tasks.spawn(cutter_->save_results(std::move(results), next));
  const Result<uint64_t> byte_count =
      co_await writer.copy_snapshot(next.entries, files, std::move(is_superseded));
  if (!byte_count && !files.has_protection_check()) co_await files.release_all();
  const Status result_status = co_await result_tasks.join();
  CO_RETURN_IF_ERROR(byte_count);
  CO_RETURN_IF_ERROR(result_status);
  std::function<void(const Error&)> on_irreversible;
  if (policy_ && context_.get_phase() != DrainPhase::kCommandSucceeded) {
    on_irreversible = [this](const Error& error) {
      warn("previous", fmt::format("the previous commit is not kept: {}", error.to_string()));
    };
  }
  CO_RETURN_IF_ERROR(co_await writer.commit_snapshot(std::move(next), std::move(on_irreversible)));
  record_commit(committed);
  error_.clear();
  commit_duration_ = context_.environment.executor.get_time() - start_time;
  ++context_.progress_count;
  context_.add_message("commit " + checkpoint_.archive_directory,
                       context_.has_command_ended() ? 0s : kCommitMessageInterval,
                       fmt::format("checkpoint {:?}: committed {}, {} new", checkpoint_.store_path,
                                   format_count(writer.get_committed().copies.size(), "file"),
                                   format_bytes(static_cast<double>(*byte_count))));
  co_return {};
}

void CheckpointDrain::record_commit(const Manifest& committed) {
  cutter_->set_committed(committed.entries);
  for (ResultDrain& results : results_) results.record_commit(checkpoint_, committed);
}

bool CheckpointDrain::has_final_scan() const {
  const bool is_settled = policy_->is_stable() && policy_->get_scan().unsynced.empty();
  return final_scan_count_ >= (is_settled ? 2 : kMaxFinalScanCount);
}

/// Returns whether COMMAND's last state may be committed, once for each `state_count_`.
bool CheckpointDrain::has_new_final_state(uint64_t& checked_state) const {
  return has_final_scan() && std::exchange(checked_state, state_count_) != state_count_ &&
         !get_final_obstacle();
}

std::optional<std::string> CheckpointDrain::get_final_obstacle() const {
  const bool has_succeeded = context_.get_phase() == DrainPhase::kCommandSucceeded;
  return policy_->get_final_obstacle(has_succeeded ? std::nullopt
                                                   : std::optional(context_.plan.command_ending));
}

Task<Status> CheckpointDrain::commit_final_state(Attempt& attempt, CheckpointWriter& writer) {
  while (!has_final_scan()) {
    if (!context_.is_active()) co_return Error{ECANCELED};
    co_await scanned_.wait();
  }
  if (const std::optional<std::string> obstacle = get_final_obstacle()) {
    warn("end", fmt::format("the last state is not committed: {}", *obstacle));
    if (policy_->get_scan().synced.empty() && policy_->get_scan().unsynced.empty() &&
        scan_status_) {
      uncommitted_paths_.clear();
    }
    co_return {};
  }
  const CheckpointScan scan = policy_->get_scan();
  CO_RETURN_IF_ERROR(co_await commit_scanned_state(attempt, writer));
  record_final_commit(scan);
  co_return {};
}

void CheckpointDrain::record_final_commit(const CheckpointScan& scan) {
  std::vector<std::string> uncommitted_paths;
  for (const auto& [path, entry] : scan.unsynced) uncommitted_paths.push_back(path);
  // After a torn append, the commit lacks all appends since the cut before it.
  for (const auto& [path, committed] : cutter_->get_committed()) {
    const auto current = scan.synced.find(path);
    if (committed.type == EntryType::kRegular && current != scan.synced.end() &&
        committed.contents.size < current->second.contents.size) {
      uncommitted_paths.push_back(path);
    }
  }
  if (uncommitted_paths.size() <= kMaxUncommittedPathCount)
    uncommitted_paths_ = std::move(uncommitted_paths);
  const std::set<std::string>& paths = scan.interrupted_paths;
  if (paths.empty()) return;
  const auto end = std::ranges::next(paths.begin(), kMaxWarningPathCount, paths.end());
  warn("interrupted",
       fmt::format("warning: {} of the last commit may be incomplete, because a writer died before "
                   "a confirmed close: {:?}{}",
                   format_count(paths.size(), "file"), fmt::join(paths.begin(), end, ", "),
                   end == paths.end() ? "" : ", ..."));
}

}  // namespace mayfly::staging
