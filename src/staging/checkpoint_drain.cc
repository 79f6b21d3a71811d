#include "staging/checkpoint_drain.h"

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
constexpr size_t kMaxHoldTryCount = 8;
/// Two scans, the policy, two manifests and the writer each have an entry.
constexpr uint64_t kBytesPerEntry = 2 * kKiB;

}  // namespace

void CheckpointDrain::warn(std::string_view topic, std::string_view text) {
  context_.add_message(fmt::format("{} {}", topic, checkpoint_.archive_directory), kWarningInterval,
                       fmt::format("checkpoint {:?}: {}", checkpoint_.store_path, text));
}

Task<Status> CheckpointDrain::run_generations() {
  TaskGroup scanner(context_.environment.executor);
  scanner.spawn(scan_repeatedly());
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
      const bool may_wait = is_running || (is_ready() && result.get_code() == kArchiveFault);
      is_waiting_for_archive_ = result.get_code() == kArchiveFault;
      failure_count = may_wait ? 0 : failure_count + 1;
      has_failed_ = failure_count == kMaxFailureCount;
      if (is_ready()) {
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
  co_return co_await scanner.join();
}

Task<Status> CheckpointDrain::scan_repeatedly() {
  Executor& executor = context_.environment.executor;
  while (context_.is_active() && !is_finished_) {
    const TimePoint start_time = executor.get_time();
    const DrainPhase phase = context_.get_phase();
    if (policy_) {
      ++started_scan_count_;
      scan_status_ = co_await scan_once();
      ++finished_scan_count_;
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
  Result<CheckpointScan> scan =
      co_await scan_checkpoint(context_.environment.file_system, checkpoint_,
                               context_.get_phase() == DrainPhase::kCommandSucceeded);
  Status status =
      scan ? charge_.set_bytes((scan->synced.size() + scan->unsynced.size()) * kBytesPerEntry)
           : scan.get_error();
  const TimePoint now = context_.environment.executor.get_time();
  const bool had_obstacle = policy_->get_obstacle().has_value();
  if (status) {
    policy_->add_scan(*std::move(scan), now);
  } else {
    policy_->add_failed_scan(status.get_code() == kConflict ? "it keeps changing"
                                                            : status.get_error().to_string());
  }
  const std::optional<std::string>& obstacle = policy_->get_obstacle();
  if (!policy_->is_stable()) last_change_time_ = now;
  if (!policy_->is_stable() || had_obstacle != obstacle.has_value()) ++state_count_;
  if (!obstacle) last_acceptance_time_ = now;
  if (now - last_acceptance_time_ > kObstacleWarningDelay) {
    warn("obstacle",
         fmt::format("not committed for {} s: {}", (now - last_acceptance_time_) / 1s, *obstacle));
  }
  co_return status;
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
  if (!previous || previous->owner != context_.plan.drain_id) {
    CO_RETURN_IF_ERROR(co_await begin_manifest(attempt, writer, previous));
  }
  if (!policy_) {
    policy_.emplace(writer.get_committed().entries, writer.get_committed().marker_pattern,
                    checkpoint_.marker);
    last_change_time_ = last_acceptance_time_ = context_.environment.executor.get_time();
    error_.clear();
    context_.changed.notify_all();
  }
  for (std::optional<uint64_t> tried_state; !context_.has_command_ended();) {
    CO_RETURN_IF_ERROR(attempt.check_active());
    ++round_count_;
    Status status;
    if (!policy_->get_obstacle() && tried_state != state_count_) {
      tried_state = state_count_;
      status = co_await commit_snapshot(writer, make_snapshot(writer), false);
      if (status) continue;
      tried_state.reset();
    } else if (policy_->accepts_any_instant(context_.environment.executor.get_time())) {
      status = co_await commit_instant(writer);
      co_await writer.release_files();
    }
    CO_RETURN_IF_ERROR(ignore_error(status, kFileNotClosed));
    co_await scanned_.wait(context_.environment.executor.get_time() + kCancellationPollInterval);
  }
  CO_RETURN_IF_ERROR(co_await commit_final_state(writer));
  co_return co_await writer.finish_directory();
}

/// Records which files of the store the archive already has, so that they are not written back.
/// If the manifest has been deleted while COMMAND runs, the archive has none.
Task<Status> CheckpointDrain::begin_manifest(const Attempt& attempt, CheckpointWriter& writer,
                                             const std::optional<Manifest>& previous) {
  Manifest next{.owner = context_.plan.drain_id, .report_path = context_.plan.report_paths.report};
  if (previous && next.report_path.empty()) next.report_path = previous->report_path;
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
    } else {
      changed_paths.push_back(path);
    }
  }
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
  const Snapshot& committed = writer.get_committed().entries;
  Snapshot snapshot = policy_->get_scan().synced;
  for (const auto& [path, entry] : policy_->get_scan().unsynced) {
    if (const auto found = committed.find(path); found != committed.end()) snapshot.insert(*found);
  }
  return snapshot;
}

/// Returns false if that scan has failed, or COMMAND has ended.
Task<bool> CheckpointDrain::wait_for_new_scan() {
  const uint64_t started_count = started_scan_count_;
  while (finished_scan_count_ <= started_count && context_.is_active()) co_await scanned_.wait();
  co_return context_.is_active() && scan_status_ && !context_.has_command_ended();
}

/// Commits the state at the end of one scan of a directory that never stands still. That scan has
/// missed some earlier changes, which the next one finds by their ctimes.
Task<Status> CheckpointDrain::commit_instant(CheckpointWriter& writer) {
  // A file can be replaced before it is opened, but then its successor will last for a while.
  for (size_t try_count = 0; try_count < kMaxHoldTryCount; ++try_count) {
    if (!co_await wait_for_new_scan()) co_return {};
    if (!policy_->accepts_any_instant(context_.environment.executor.get_time())) continue;
    Snapshot snapshot = make_snapshot(writer);
    const int64_t instant_ns = context_.environment.executor.get_wall_time_ns();
    CO_ASSIGN_OR_RETURN(const bool is_held, co_await writer.hold_snapshot(snapshot));
    if (!is_held) continue;
    policy_->accept_instant();
    if (!co_await wait_for_new_scan()) co_return {};
    for (const auto& [path, entry] : policy_->get_scan().synced) {
      const auto [current, is_new] = snapshot.insert({path, entry});
      const bool is_directory = entry.type == EntryType::kDirectory;
      if (is_directory != (current->second.type == EntryType::kDirectory)) co_return {};
      if (is_directory || entry.ctime_ns <= instant_ns) {
        current->second = entry;
      } else if (is_new) {
        snapshot.erase(current);
      }
    }
    last_acceptance_time_ = context_.environment.executor.get_time();
    co_return co_await commit_snapshot(writer, std::move(snapshot), true);
  }
  co_return {};
}

Task<Status> CheckpointDrain::commit_snapshot(CheckpointWriter& writer, Snapshot snapshot,
                                              bool may_omit_files) {
  const Manifest& committed = writer.get_committed();
  // COMMAND may have closed the results that the last commit lacks.
  if (snapshot == committed.entries &&
      (committed.result_warnings.empty() || !context_.has_command_ended())) {
    error_.clear();
    co_return {};
  }
  const TimePoint start_time = context_.environment.executor.get_time();
  Manifest next{.owner = committed.owner,
                .directory_mode = policy_->get_scan().directory_mode,
                .marker_pattern = policy_->get_marker_pattern(),
                .precopy_directories = committed.precopy_directories,
                .report_path = committed.report_path};
  // After COMMAND's end, the remaining time belongs to its last state.
  const auto is_superseded = [&, checked_state = state_count_]() mutable {
    return has_final_scan() && std::exchange(checked_state, state_count_) != state_count_ &&
           !get_final_obstacle() && make_snapshot(writer) != snapshot;
  };
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count,
                      co_await writer.copy_snapshot(snapshot, may_omit_files, is_superseded));
  CO_ASSIGN_OR_RETURN(const auto saved_files, co_await save_results());
  for (size_t index = 0; const ResultDrain& results : results_) {
    const UnsavedRecord& unsaved = saved_files[index++].unsaved;
    if (unsaved.file_count == 0) continue;
    next.result_warnings[get_last_component(results.get_transfer().precopy_directory)] =
        unsaved.format_warning(results.get_transfer().archive_directory);
  }
  next.entries = std::move(snapshot);
  CO_RETURN_IF_ERROR(co_await writer.commit_snapshot(std::move(next)));
  for (size_t index = 0; ResultDrain & results : results_) {
    results.record_commit(checkpoint_, saved_files[index++]);
  }
  error_.clear();
  commit_duration_ = context_.environment.executor.get_time() - start_time;
  ++context_.progress_count;
  context_.add_message("commit " + checkpoint_.archive_directory,
                       context_.has_command_ended() ? 0s : kCommitMessageInterval,
                       fmt::format("checkpoint {:?}: committed {}, {} new", checkpoint_.store_path,
                                   format_count(writer.get_committed().copies.size(), "file"),
                                   format_bytes(static_cast<double>(byte_count))));
  co_return {};
}

/// A job that resumes from the checkpoint does not compute the earlier results again.
Task<Result<std::vector<ResultDrain::SavedFiles>>> CheckpointDrain::save_results() {
  std::vector<ResultDrain::SavedFiles> saved_files;
  for (ResultDrain& results : results_) {
    Result<ResultDrain::SavedFiles> saved = co_await results.save_closed_files();
    // The loss of a node fails single files.
    if (!saved && saved.get_code() != ECANCELED) saved = co_await results.save_closed_files();
    CO_RETURN_IF_ERROR(saved);
    saved_files.push_back(*saved);
  }
  co_return saved_files;
}

bool CheckpointDrain::has_final_scan() const {
  const bool is_settled = policy_->is_stable() && policy_->get_scan().unsynced.empty();
  return final_scan_count_ >= (is_settled ? 2 : kMaxFinalScanCount);
}

std::optional<std::string> CheckpointDrain::get_final_obstacle() const {
  const bool has_succeeded = context_.get_phase() == DrainPhase::kCommandSucceeded;
  return policy_->get_final_obstacle(has_succeeded ? std::nullopt
                                                   : std::optional(context_.plan.command_ending));
}

Task<Status> CheckpointDrain::commit_final_state(CheckpointWriter& writer) {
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
  std::vector<std::string> unsynced_paths;
  for (const auto& [path, entry] : policy_->get_scan().unsynced) unsynced_paths.push_back(path);
  CO_RETURN_IF_ERROR(co_await commit_snapshot(writer, make_snapshot(writer), false));
  if (unsynced_paths.size() <= kMaxUncommittedPathCount) uncommitted_paths_ = unsynced_paths;
  warn_about_interrupted_files();
  co_return {};
}

void CheckpointDrain::warn_about_interrupted_files() {
  const std::set<std::string>& paths = policy_->get_scan().interrupted_paths;
  if (paths.empty()) return;
  const auto end = std::ranges::next(paths.begin(), kMaxWarningPathCount, paths.end());
  warn("interrupted",
       fmt::format("warning: {} of the last commit may be incomplete, because a writer died before "
                   "a confirmed close: {:?}{}",
                   format_count(paths.size(), "file"), fmt::join(paths.begin(), end, ", "),
                   end == paths.end() ? "" : ", ..."));
}

}  // namespace mayfly::staging
