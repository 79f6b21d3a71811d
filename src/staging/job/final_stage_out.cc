#include "staging/job/final_stage_out.h"

#include <sys/stat.h>

#include <atomic>
#include <deque>
#include <filesystem>

#include "base/planted_bug.h"
#include "staging/archive/archive_directories.h"
#include "staging/archive/archive_wait.h"
#include "staging/archive/child_call.h"
#include "staging/archive/path_aliases.h"
#include "staging/archive/posix_archive.h"
#include "staging/job/drain_ending.h"
#include "staging/job/name_conflicts.h"
#include "staging/precopy/publication_journal.h"
#include "staging/report/carried_report.h"
#include "staging/report/job_report.h"
#include "staging/report/withheld_results.h"
#include "staging/transfer/detached_call.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// A job fails as a whole only if the store has no daemon that can coordinate it.
constexpr size_t kMaxJobFailureCount = 2;
constexpr Duration kCallPollInterval = 1s;

bool is_unclosed(const FileRecord& record) { return record.error_code == kFileNotClosed; }
bool is_name_conflict(const FileRecord& record) { return record.error == kNameConflictMessage; }
bool is_conflicting_file(const FileRecord& record) {
  return is_name_conflict(record) && record.type != EntryType::kDirectory;
}
bool is_any_failure(const FileRecord&) { return true; }

/// A directory's failure may be the consequence of a fault below it.
bool may_be_archive_fault(const FileRecord& record) {
  return record.error_code == kArchiveFault || record.error_code == kConflict ||
         (record.type == EntryType::kDirectory && !is_name_conflict(record));
}

bool may_be_transient(const FileRecord& record) { return !is_name_conflict(record); }

bool is_closed_file(const FileRecord& record) {
  return record.type != EntryType::kDirectory && !is_unclosed(record);
}

PathSelection select_everything() {
  PathSelection selection;
  MAYFLY_CHECK(selection.add_path("").is_ok());
  return selection;
}

/// Returns `transfer` with another destination, and without what belongs to the old one.
Transfer redirect_transfer(const Transfer& transfer, std::string destination) {
  return {.direction = Direction::kStageOut,
          .archive_directory = std::move(destination),
          .store_path = transfer.store_path,
          .filter = transfer.filter,
          .mount = transfer.mount,
          .allowed_unclosed = transfer.allowed_unclosed,
          .has_command_succeeded = transfer.has_command_succeeded,
          .result_directory = transfer.result_directory,
          .store_mounts = transfer.store_mounts};
}

/// Other users may have access to the parent, but not to the archive.
Status create_private_directory(const std::string& path, const std::optional<ArchiveMount>& mount) {
  if (mount) RETURN_IF_ERROR(MountChecker().check_mount(*mount));
  const Status status = create_root_directory(get_posix_archive(), path, S_IRWXU);
  if (status) return {};
  return make_error(status.get_code(), "cannot create the fallback directory {:?}: {}", path,
                    status.get_error().to_string());
}

class FinalStageOut {
 public:
  FinalStageOut(StageOutPlan plan, StageOutDriver& driver)
      : plan_(std::move(plan)), driver_(driver), wait_(plan_.policy, driver) {}

  Task<StageOutOutcome> run_phases() {
    add_states(co_await end_drain(plan_, driver_, wait_));
    co_await copy_to_archive();
    for (; !states_.empty() && states_.back().are_logs && states_.back().is_saved;
         states_.pop_back()) {
      driver_.show_message(fmt::format(
          "stage-out: what was logged after the last commit is in {:?}",
          get_partial_directory(states_.back().transfer.archive_directory, plan_.policy)));
    }
    for (TransferState& state : states_) {
      if (state.needs_listing) co_await list_missing_files(state);
      co_await confirm_publication(state);
    }
    Status copy_status = co_await save_conflicting_files();
    if (has_fallback() && sum_counts().failure_count != 0) {
      const bool has_fallback_fault = !co_await copy_to_fallback();
      if (has_fallback_fault && wait_.abandon_fallback()) co_await copy_to_archive();
    }
    wait_.end_copying();
    if (!driver_.is_responsible()) co_return StageOutOutcome{Error{kLeaseEnded}};
    co_await driver_.run_callback([this] { show_warnings_and_failures(); });
    if (is_bug_planted("journals_removed_before_report")) co_await remove_precopies(states_[0]);
    if (copy_status && sum_counts().failure_count == 0)
      copy_status = co_await check_earlier_results();
    const Status report_status = co_await write_reports();
    const bool has_result_lists = co_await update_result_lists();
    const StageOutOutcome outcome{describe_outcome(report_status ? copy_status : report_status),
                                  sum_counts()};
    const bool has_succeeded = outcome.status && plan_.unfinished_cause.empty();
    const bool has_report = report_status && !plan_.report_paths.report.empty();
    // The journals are then the only list of the published files for the next attempt.
    if (!has_succeeded && !has_report && !has_result_lists) co_return outcome;
    for (TransferState& state : states_) co_await remove_precopies(state);
    if (has_succeeded) co_await remove_result_lists();
    co_return outcome;
  }

 private:
  struct TransferState {
    Transfer transfer;
    TransferLedger ledger;
    PathSelection selection;         ///< For a partial transfer: what it saves.
    bool needs_listing = false;      ///< No pass has covered the whole tree.
    bool has_retried_paths = false;  ///< The last pass to the archive covered only some paths.
    bool are_logs = false;           ///< See `UncommittedFiles`.
    bool is_saved = false;           ///< For a partial transfer: a pass has saved all of it.
    bool is_published = false;  ///< A job for the whole tree has left no precopy that is needed.
  };

  void add_states(const std::vector<UncommittedFiles>& uncommitted_files) {
    const bool is_last_commit_outdated = std::ranges::any_of(
        uncommitted_files,
        [](const UncommittedFiles& files) { return std::ranges::count(files.paths, "") != 0; });
    std::vector<Transfer> checkpoints;
    for (Transfer transfer : plan_.transfers) {
      transfer.is_last_commit_outdated = is_last_commit_outdated;
      if (transfer.is_checkpoint) {
        checkpoints.push_back(transfer);
      } else {
        states_.push_back(
            {transfer, TransferLedger(transfer.archive_directory), select_everything()});
      }
    }
    for (const UncommittedFiles& files : uncommitted_files) {
      const Transfer& checkpoint = checkpoints.at(files.checkpoint_index);
      TransferState& state =
          states_.emplace_back(redirect_transfer(checkpoint, checkpoint.archive_directory),
                               TransferLedger(checkpoint.archive_directory));
      state.transfer.is_partial = true;
      state.are_logs = files.are_logs;
      for (const std::string& path : files.paths)
        MAYFLY_CHECK(state.selection.add_path(path).is_ok());
    }
  }

  bool has_fallback() const { return !plan_.policy.fallback_directory.empty(); }
  bool can_run_jobs() { return job_failure_count_ < kMaxJobFailureCount && !wait_.is_abandoned(); }

  RecordCounts sum_counts() const {
    RecordCounts counts;
    for (const TransferState& state : states_) counts.add_counts(state.ledger.get_counts());
    return counts;
  }

  Task<PathSelection> select_paths(const TransferState& state,
                                   TransferLedger::Predicate predicate) {
    return driver_.run_function(
        [&state, predicate] { return state.ledger.select_paths(predicate); });
  }

  /// Every failure gets a second round. Further rounds are only for archive faults.
  Task<> copy_to_archive() {
    for (size_t round_index = 0;; ++round_index) {
      const RecordCounts earlier = sum_counts();
      RecordCounts round;
      for (TransferState& state : states_) round.add_counts(co_await run_round(state, round_index));
      const RecordCounts counts = sum_counts();
      if (counts.failure_count == 0 || !can_run_jobs()) co_return;
      if (counts.verified_count > earlier.verified_count ||
          counts.partial_count > earlier.partial_count) {
        wait_.reset_backoff();
      }
      if (round.archive_fault_count != 0 && !is_bug_planted("staging_gives_up_at_archive_fault")) {
        const std::string fault =
            fmt::format("the archive failed for {} ({})",
                        format_count(round.archive_fault_count, "path"), round.archive_fault);
        if (!co_await wait_.wait_before_retry(fault, has_fallback()) &&
            (round_index != 0 || wait_.is_archive_hung()))
          co_return;
      } else if (round_index != 0) {
        co_return;
      } else if (counts.failure_count > counts.partial_count) {
        driver_.show_message(
            fmt::format("stage-out: {} failed; retrying before teardown",
                        format_count(counts.failure_count - counts.partial_count, "path")));
      }
    }
  }

  Task<RecordCounts> run_round(TransferState& state, size_t round_index) {
    const Transfer& transfer = state.transfer;
    Transfer partial = redirect_transfer(
        transfer, get_partial_directory(transfer.archive_directory, plan_.policy));
    if (transfer.is_partial) co_return co_await save_whole_transfer(state, std::move(partial));
    if (round_index == 0) {
      co_return co_await run_pass(state, PassKind::kArchive, transfer, select_everything());
    }
    const auto predicate = round_index == 1 ? may_be_transient : may_be_archive_fault;
    const PathSelection selection = co_await select_paths(state, predicate);
    if (!selection.is_empty()) state.has_retried_paths = !selection.contains_path("");
    RecordCounts counts = co_await run_pass(state, PassKind::kArchive, transfer, selection);
    counts.add_counts(co_await run_pass(state, PassKind::kPartial, std::move(partial),
                                        co_await select_paths(state, is_unclosed)));
    co_return counts;
  }

  Task<RecordCounts> save_whole_transfer(TransferState& state, Transfer partial) {
    if (state.is_saved) co_return RecordCounts();
    const RecordCounts counts =
        co_await run_pass(state, PassKind::kPartial, std::move(partial), state.selection);
    state.is_saved = counts.failure_count == counts.partial_count;
    co_return counts;
  }

  /// Only a job for the whole transfer shows that no precopy is left unpublished.
  Task<> confirm_publication(TransferState& state) {
    if (!state.has_retried_paths || state.transfer.precopy_directory.empty() ||
        state.ledger.get_counts().failure_count != 0 || wait_.should_skip_archive())
      co_return;
    co_await run_pass(state, PassKind::kArchive, state.transfer, select_everything());
  }

  /// Until the report is written, the journals are the only list of the published files.
  Task<> remove_precopies(TransferState& state) {
    const std::string& directory = state.transfer.precopy_directory;
    if (directory.empty() || !state.is_published) co_return;
    const OpenJob request{.transfer = state.transfer, .mode = JobMode::kRemovePrecopies};
    Result<Totals> result = Totals();
    do {
      result = co_await run_job(nullptr, request);
    } while (!result && can_run_jobs() && !wait_.is_archive_hung() &&
             co_await wait_.wait_before_retry(result.get_error().to_string(), has_fallback()));
    if (result) co_return;
    driver_.show_message(
        fmt::format("stage-out: cannot remove {:?}: {}; `mayfly recover` removes it", directory,
                    result.get_error().to_string()));
  }

  /// COMMAND may have created a symlink, so the aliases are resolved only now.
  Task<Result<std::vector<std::string>>> resolve_archive_directories() {
    const auto directories = std::make_shared<std::vector<std::string>>();
    for (const TransferState& state : states_)
      directories->push_back(state.transfer.archive_directory);
    if (states_.size() < 2 || wait_.is_archive_hung()) co_return *directories;
    wait_.begin_operation(directories->front(), has_fallback());
    const std::atomic<uint64_t> step_count = 0;
    CO_RETURN_IF_ERROR(co_await wait_for_call(start_detached_call([directories] {
                                                *directories = resolve_aliases(*directories);
                                                return Status();
                                              }),
                                              step_count));
    co_return *directories;
  }

  /// Each transfer saves its file in a partial directory of its own.
  Task<Status> save_conflicting_files() {
    std::vector<TransferLedger*> ledgers;
    ledgers.reserve(states_.size());
    for (TransferState& state : states_) ledgers.push_back(&state.ledger);
    CO_ASSIGN_OR_RETURN(const auto directories, co_await resolve_archive_directories());
    const auto conflicts = std::make_shared<NameConflicts>(directories);
    CO_RETURN_IF_ERROR(
        co_await driver_.run_function([&] { return conflicts->find_conflicts(ledgers); }));
    if (conflicts->has_similar_paths()) {
      wait_.begin_operation(directories.front(), has_fallback());
      const auto step_count = std::make_shared<std::atomic<uint64_t>>(0);
      std::future<Status> result = start_detached_call([conflicts, step_count] {
        conflicts->read_similar_paths(get_posix_archive(), *step_count);
        return Status();
      });
      CO_RETURN_IF_ERROR(co_await wait_for_call(std::move(result), *step_count));
    }
    CO_RETURN_IF_ERROR(
        co_await driver_.run_function([&] { return conflicts->reject_conflicts(ledgers); }));
    for (size_t index = 0; index < states_.size(); ++index) {
      TransferState& state = states_[index];
      const std::string directory = fmt::format(
          "{}-{}", get_partial_directory(state.transfer.archive_directory, plan_.policy),
          index + 1);
      PathSelection selection = co_await select_paths(state, is_name_conflict);
      // The files of one transfer can also conflict with each other in its partial directory.
      for (size_t number = 1; !selection.is_empty(); ++number) {
        const uint64_t saved_count = state.ledger.get_counts().partial_count;
        const std::string path = number == 1 ? directory : fmt::format("{}.{}", directory, number);
        co_await run_pass(state, PassKind::kConflict, redirect_transfer(state.transfer, path),
                          selection);
        if (state.ledger.get_counts().partial_count <= saved_count) break;
        selection = co_await select_paths(state, is_conflicting_file);
      }
    }
    co_return {};
  }

  /// A dry run to a directory that no copy has used makes no call to the archive.
  Task<> list_missing_files(TransferState& state) {
    Transfer listing = redirect_transfer(state.transfer, "/.mayfly-listing");
    listing.mount.reset();
    listing.is_fallback = true;
    co_await run_pass(state, PassKind::kListing, std::move(listing), state.selection);
  }

  Transfer make_fallback_transfer(const Transfer& transfer, std::string_view subdirectory) const {
    Transfer fallback = redirect_transfer(
        transfer, fmt::format("{}/{}{}", get_fallback_directory(), subdirectory,
                              transfer.store_path == "/" ? "" : transfer.store_path));
    fallback.mount = plan_.policy.fallback_mount;
    fallback.is_fallback = true;
    return fallback;
  }

  std::string get_fallback_directory() const {
    return join_path(plan_.policy.fallback_directory, "mayfly-" + plan_.policy.job_label);
  }

  Task<Status> create_fallback_directory() {
    if (std::exchange(has_fallback_directory_, true)) co_return fallback_status_;
    wait_.begin_operation(get_fallback_directory(), false);
    wait_.use_full_timeout();
    fallback_status_ = co_await call_file_system(
        get_fallback_directory(),
        [path = get_fallback_directory(), mount = plan_.policy.fallback_mount](
            std::atomic<uint64_t>&) { return create_private_directory(path, mount); });
    if (!fallback_status_)
      driver_.show_message("stage-out: " + fallback_status_.get_error().to_string());
    co_return fallback_status_;
  }

  /// Returns false if the fallback directory has a fault.
  Task<bool> copy_to_fallback() {
    bool is_healthy = true;
    for (TransferState& state : states_) {
      for (const PassKind kind : {PassKind::kFallback, PassKind::kPartial}) {
        const bool is_partial = kind == PassKind::kPartial;
        if (state.transfer.is_partial && !is_partial) continue;
        const auto predicate = state.transfer.is_partial ? is_any_failure
                               : is_partial              ? is_unclosed
                                                         : is_closed_file;
        const PathSelection selection = co_await select_paths(state, predicate);
        if (selection.is_empty() || !can_run_jobs()) continue;
        if (!co_await create_fallback_directory()) co_return false;
        const RecordCounts counts = co_await run_pass(
            state, kind, make_fallback_transfer(state.transfer, is_partial ? "partial" : "files"),
            selection);
        if (counts.archive_fault_count == 0) continue;
        is_healthy = false;
        driver_.show_message(
            fmt::format("stage-out: the fallback directory failed too ({})", counts.archive_fault));
      }
    }
    co_return is_healthy;
  }

  /// Runs the jobs that copy `selection` with `transfer`, and merges their records into `state`.
  Task<RecordCounts> run_pass(TransferState& state, PassKind kind, Transfer transfer,
                              const PathSelection& selection) {
    if (selection.is_empty()) co_return RecordCounts();
    transfer.is_partial = kind == PassKind::kPartial || kind == PassKind::kConflict;
    TransferLedger& ledger = state.ledger;
    co_await driver_.run_callback([&] { ledger.begin_pass(kind, transfer.archive_directory); });
    Status status;
    for (std::vector<std::string>& paths : selection.split_into_parts()) {
      ledger.begin_job();
      const Result<Totals> totals = co_await run_job(
          &ledger, {.transfer = transfer,
                    .mode = kind == PassKind::kListing ? JobMode::kDryRun : JobMode::kCopy,
                    .selected_paths = std::move(paths)});
      if (!totals) {
        status = totals.get_error();
        break;
      }
      state.is_published |= kind == PassKind::kArchive && selection.contains_path("") &&
                            totals->kept_precopy_count == 0;
    }
    co_return co_await driver_.run_function([&] {
      if (status) return ledger.end_pass(selection);
      FileRecord record = make_unlisted_record("", status.get_error().to_string());
      record.error_code = status.get_code();
      record.filter_digest = transfer.filter.compute_digest();
      ledger.add_event(record);
      state.needs_listing |= !transfer.is_fallback &&
                             (status.get_code() == kArchiveFault || status.get_code() == ECANCELED);
      return ledger.end_pass({});
    });
  }

  /// Fails with `kArchiveFault` if the job makes no progress for too long. `ledger` may be null.
  Task<Result<Totals>> run_job(TransferLedger* ledger, OpenJob request) {
    // The user who interrupts the copy still has to learn which files it lacks.
    const bool is_listing = request.mode == JobMode::kDryRun;
    const auto is_cancelled = [&] {
      return is_listing ? !driver_.is_responsible() : wait_.is_abandoned();
    };
    if (is_cancelled()) co_return Error{ECANCELED, "staging was interrupted"};
    if (job_failure_count_ >= kMaxJobFailureCount) co_return job_status_.get_error();
    const bool uses_archive = !request.transfer.is_fallback;
    const std::string destination = request.transfer.archive_directory;
    const Error hang_error =
        make_error(kArchiveFault, "{:?} does not respond, or is too slow", destination);
    if (uses_archive && wait_.should_skip_archive()) co_return hang_error;
    wait_.begin_operation(destination, uses_archive && has_fallback());
    if (wait_.is_abandoned()) {
      wait_.mark_archive_hung();
    } else if (!uses_archive) {
      wait_.use_full_timeout();
    }
    const Duration start_time = wait_.get_running_time();
    std::string last_progress;
    bool is_stalled = false;
    const JobWatcher watcher{
        .on_event =
            [&](const ReportEvent& event) {
              if (ledger != nullptr) ledger->add_event(event);
            },
        .on_progress =
            [&](const Progress& progress) {
              if (std::exchange(last_progress, encode(progress).bytes) != last_progress)
                wait_.record_progress();
              is_stalled |= uses_archive &&
                            wait_.is_too_slow(progress, wait_.get_running_time() - start_time);
            },
        .should_cancel =
            [&] {
              is_stalled = is_stalled || wait_.check_stall();
              return is_stalled || is_cancelled();
            }};
    Result<Totals> totals = co_await driver_.run_job(request, watcher);
    if (!totals && is_stalled) {
      if (uses_archive) wait_.mark_archive_hung();
      co_return hang_error;
    }
    job_failure_count_ = totals ? 0 : job_failure_count_ + 1;
    job_status_ = totals ? Status() : totals.get_error();
    co_return totals;
  }

  /// Runs `function`, which writes `path` and may hang, as the current operation of `wait_`. It
  /// counts its steps in its argument.
  Task<Status> call_file_system(std::string path,
                                std::function<Status(std::atomic<uint64_t>&)> function) {
    const auto step_count = create_shared_counter();
    std::future<Status> result = start_detached_call([=, can_fork = driver_.can_fork()] {
      const auto call = [&] { return function(*step_count); };
      return can_fork ? call_in_child_process(path, call) : call();
    });
    co_return co_await wait_for_call(std::move(result), *step_count);
  }

  Task<Status> wait_for_call(std::future<Status> result, const std::atomic<uint64_t>& step_count) {
    const auto is_ready = [&] {
      return result.wait_for(kCallPollInterval) == std::future_status::ready;
    };
    for (uint64_t last_count = 0; !co_await driver_.run_function(is_ready);) {
      if (std::exchange(last_count, step_count) != last_count) wait_.record_progress();
      if (wait_.is_abandoned()) wait_.mark_archive_hung();
      if (wait_.check_stall()) co_return Error{EINPROGRESS, "the file system does not respond"};
    }
    co_return result.get();
  }

  /// The result does not refer to this object.
  LineSource get_report_lines() const {
    std::vector<std::pair<std::shared_ptr<const RecordSpool>, std::string>> spools;
    spools.reserve(states_.size());
    for (const TransferState& state : states_)
      spools.emplace_back(state.ledger.get_records(), state.transfer.store_path);
    const ReportLine unfinished_line =
        make_unfinished_job_line(plan_.transfers.front().archive_directory, plan_.unfinished_cause);
    return [=, is_finished = plan_.unfinished_cause.empty()](const LineHandler& on_line) -> Status {
      if (!is_finished) on_line(unfinished_line);
      for (const auto& [spool, store_path] : spools) {
        RETURN_IF_ERROR(spool->read_lines([&, &store_path = store_path](const ReportLine& line) {
          on_line({line.archive_directory, line.record, "", store_path});
        }));
      }
      return {};
    };
  }

  std::vector<PublicationSource> list_publication_sources() const {
    std::vector<PublicationSource> sources;
    for (const Transfer& transfer : plan_.transfers) {
      if (transfer.has_committed_precopies && !transfer.is_checkpoint && !wait_.is_archive_hung())
        sources.push_back({transfer.precopy_directory, transfer.archive_directory});
    }
    return sources;
  }

  /// As `get_report_lines`, with the files that only COMMAND has staged out. It reads the archive.
  LineSource get_result_lines() const {
    return [lines = get_report_lines(),
            sources = list_publication_sources()](const LineHandler& on_line) -> Status {
      RETURN_IF_ERROR(lines(on_line));
      // The job's own lines are kept in any case.
      if (const Status status = read_published_lines(get_posix_archive(), sources, lines, on_line);
          !status) {
        on_line({sources.front().archive_directory,
                 make_unlisted_record("", status.get_error().to_string())});
      }
      return {};
    };
  }

  void show_warnings_and_failures() const {
    const RecordCounts counts = sum_counts();
    if (counts.failure_count == 0 && counts.warning_count == 0) return;
    uint64_t lost_count = 0;
    const Status status = get_report_lines()([&](const ReportLine& line) {
      if (!line.record.warning.empty()) driver_.show_message(describe_warning(line));
      if (!line.record.error || line.record.marks_unfinished_job) return;
      driver_.show_message(describe_failure(line));
      if (!line.record.saved_copy && line.record.type != EntryType::kDirectory) ++lost_count;
    });
    if (!status) driver_.show_message("stage-out: " + status.get_error().to_string());
    if (lost_count == 0) return;
    driver_.show_message(
        fmt::format("stage-out: giving up {} named above as failed and not saved; teardown "
                    "discards what the store has of them",
                    format_count(lost_count, "file")));
  }

  Task<Status> write_report(const ReportPaths& paths, const std::optional<ArchiveMount>& mount) {
    // A stream has to be written by this process.
    const bool is_list_a_stream =
        paths.checksum_list.starts_with("/dev/") || paths.checksum_list.starts_with("/proc/");
    const std::string path =
        paths.report.empty() || is_list_a_stream ? paths.checksum_list : paths.report;
    const bool has_succeeded = plan_.unfinished_cause.empty() && sum_counts().failure_count == 0;
    const auto checkpoint = std::ranges::find_if(plan_.transfers, &Transfer::is_checkpoint);
    const std::string control_directory =
        checkpoint == plan_.transfers.end() || path.empty() || wait_.is_archive_hung()
            ? ""
            : checkpoint->precopy_directory;
    const Status status = co_await call_file_system(
        path,
        [paths, mount, has_succeeded, control_directory, label = plan_.policy.job_label,
         lines = get_result_lines()](std::atomic<uint64_t>& step_count) -> Status {
          if (mount) RETURN_IF_ERROR(MountChecker().check_mount(*mount));
          RETURN_IF_ERROR(write_report_unless_poorer(paths, label, [&](const LineHandler& on_line) {
            return read_with_carried_lines(paths.report, control_directory, lines,
                                           [&](const ReportLine& line) {
                                             ++step_count;
                                             on_line({line.archive_directory, line.record});
                                           });
          }));
          return has_succeeded ? remove_carried_lines(paths.report) : Status();
        });
    if (status.get_code() != EINPROGRESS) co_return status;
    co_return make_error(EINPROGRESS, "cannot write the report {:?}: {}", path,
                         status.get_error().to_string());
  }

  /// Fails, and marks the job as unfinished, if a restart has withheld a result.
  Task<Status> check_earlier_results() {
    const auto checkpoint = std::ranges::find_if(plan_.transfers, &Transfer::is_checkpoint);
    if (checkpoint == plan_.transfers.end() || !plan_.unfinished_cause.empty() ||
        wait_.is_archive_hung())
      co_return {};
    wait_.begin_operation(checkpoint->precopy_directory, has_fallback());
    const Status status = co_await call_file_system(
        checkpoint->precopy_directory,
        [report_path = plan_.report_paths.report, directory = checkpoint->precopy_directory,
         lines = get_result_lines()](std::atomic<uint64_t>& step_count) {
          return check_withheld_results(report_path, directory, lines, [&] { ++step_count; });
        });
    if (!status) plan_.unfinished_cause = status.get_error().to_string();
    co_return status;
  }

  /// Returns false if an update has failed.
  Task<bool> update_result_lists() {
    bool is_complete = true;
    for (const Transfer& checkpoint : plan_.transfers) {
      if (!checkpoint.is_checkpoint || wait_.is_archive_hung()) continue;
      wait_.begin_operation(checkpoint.precopy_directory, has_fallback());
      const Status status = co_await call_file_system(
          checkpoint.precopy_directory,
          [checkpoint, lines = get_result_lines(), has_results = sum_counts().verified_count != 0,
           sources = list_publication_sources()](std::atomic<uint64_t>& step_count) -> Status {
            if (!has_results && !has_publication_journals(get_posix_archive(), sources)) return {};
            if (checkpoint.mount) RETURN_IF_ERROR(MountChecker().check_mount(*checkpoint.mount));
            return update_result_list(checkpoint.precopy_directory,
                                      [&](const LineHandler& on_line) {
                                        return lines([&](const ReportLine& line) {
                                          ++step_count;
                                          on_line(line);
                                        });
                                      });
          });
      if (!status) driver_.show_message("stage-out: " + status.get_error().to_string());
      is_complete = is_complete && status;
    }
    co_return is_complete;
  }

  Task<> remove_result_lists() {
    const auto checkpoint = std::ranges::find_if(plan_.transfers, &Transfer::is_checkpoint);
    if (checkpoint == plan_.transfers.end() || wait_.is_archive_hung()) co_return;
    wait_.begin_operation(checkpoint->precopy_directory, has_fallback());
    const Status status = co_await call_file_system(
        checkpoint->precopy_directory,
        [plan = plan_](std::atomic<uint64_t>&) { return retire_unneeded_result_lists(plan); });
    if (!status) driver_.show_message("stage-out: " + status.get_error().to_string());
  }

  Task<> write_fallback_report() {
    if (!co_await create_fallback_directory()) co_return;
    const ReportPaths paths{join_path(get_fallback_directory(), "report.jsonl")};
    wait_.begin_operation(paths.report, false);
    wait_.use_full_timeout();
    const Status status = co_await write_report(paths, plan_.policy.fallback_mount);
    driver_.show_message(status ? fmt::format("stage-out: wrote the report to {:?}", paths.report)
                                : "stage-out: " + status.get_error().to_string());
  }

  /// The report usually lies in the archive, and shares its faults.
  Task<Status> write_reports() {
    const bool has_used_fallback = has_fallback_directory_;
    if (has_used_fallback) co_await write_fallback_report();
    const ReportPaths& paths = plan_.report_paths;
    if (paths.report.empty() && paths.checksum_list.empty()) co_return {};
    Status status;
    do {
      wait_.begin_operation(paths.report, has_fallback() && !has_used_fallback);
      status = co_await write_report(paths, plan_.policy.report_mount);
    } while (!has_used_fallback && is_archive_fault(status.get_code()) &&
             co_await wait_.wait_before_retry(status.get_error().to_string(), has_fallback()));
    if (!status && status.get_code() != EEXIST && has_fallback() && !has_used_fallback)
      co_await write_fallback_report();
    co_return status;
  }

  Status describe_outcome(const Status& report_status) {
    const RecordCounts counts = sum_counts();
    if (counts.failure_count == 0)
      return report_status.get_code() == EEXIST ? Status() : report_status;
    Error error =
        make_error(EIO, "staging failed for {}", format_count(counts.failure_count, "path"));
    if (wait_.is_abandoned()) {
      error = {ECANCELED, "staging was interrupted"};
    } else if (!job_status_) {
      error = {job_status_.get_code(), job_status_.get_error().to_string()};
    }
    if (counts.partial_count != 0) {
      error.message +=
          fmt::format("; {} saved as partial", format_count(counts.partial_count, "file"));
    }
    if (counts.fallback_count != 0) {
      error.message +=
          fmt::format("; {} saved in {:?}", format_count(counts.fallback_count, "file"),
                      get_fallback_directory());
    }
    if (!report_status) error.message += "; " + report_status.get_error().to_string();
    return error;
  }

  StageOutPlan plan_;
  StageOutDriver& driver_;
  ArchiveWait wait_;
  std::deque<TransferState> states_;
  size_t job_failure_count_ = 0;  ///< Consecutive ones.
  Status job_status_;             ///< Of the last job.
  bool has_fallback_directory_ = false;
  Status fallback_status_;
};

}  // namespace

Task<StageOutOutcome> run_final_stage_out(StageOutPlan plan, StageOutDriver& driver) {
  if (plan.transfers.empty()) co_return StageOutOutcome();
  for (Transfer& transfer : plan.transfers)
    transfer.has_command_succeeded = plan.unfinished_cause.empty();
  FinalStageOut stage_out(std::move(plan), driver);
  co_return co_await stage_out.run_phases();
}

std::string get_partial_directory(const std::string& archive_directory,
                                  const StageOutPolicy& policy) {
  return join_path(join_path(archive_directory, kPartialDirectoryName), policy.job_label);
}

}  // namespace mayfly::staging
