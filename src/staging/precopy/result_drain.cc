#include "staging/precopy/result_drain.h"

#include <sys/stat.h>

#include "base/planted_bug.h"
#include "staging/archive/archive_files.h"
#include "staging/checkpoint/control_links.h"
#include "staging/job/job_lock.h"
#include "staging/precopy/earlier_results.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/restored_files.h"
#include "staging/precopy/result_restorer.h"

namespace mayfly::staging {
namespace {

// A pass lists the whole tree. These delays keep that to a small part of the store's work.
constexpr Duration kMinPassDelay = 100ms;
constexpr Duration kPassDelayPerNode = 20ms;
constexpr Duration kPassDelayPerFile = 100us;
constexpr Duration kPassDelayPerDirectory = 2ms;
/// A closed file waits for the rest of one pass, this delay and another pass: at most 60 s.
constexpr Duration kMaxPassDelay = 15s;
/// After a failed COMMAND the job may have little time, which is better spent on publishing.
constexpr Duration kFinalPassTimeout = 2s;
/// A listing is no snapshot, so one pass can miss a file that is being renamed.
constexpr size_t kMinSavingPassCount = 2;
constexpr size_t kMaxSavingPassCount = 4;
constexpr Duration kOpenFileDelay = 50ms;
/// A shorter pass has no backlog that is worth another walk.
constexpr Duration kMinEstimatedPassTime = 2s;
constexpr uint64_t kMaxPassCountPerLeader = uint64_t{1} << 32;

/// Returns the latest start time of the precopy directories in `parent`, or 0.
int64_t find_latest_start_time_ns(Archive& archive, const std::string& parent) {
  int64_t time_ns = 0;
  // What cannot be read cannot be recovered either.
  std::ignore = visit_entries(archive, parent, [&](const ListedEntry& entry) {
    if (!is_precopy_directory_name(entry.name)) return Status();
    const Result<JobRecord> job = read_job_record(archive, join_path(parent, entry.name));
    if (job) time_ns = std::max(time_ns, job->start_time_ns);
    return Status();
  });
  return time_ns;
}

Status write_job_files(Archive& archive, const std::string& directory, JobRecord record) {
  RETURN_IF_ERROR(ignore_error(archive.make_directory(directory, S_IRWXU), EEXIST));
  RETURN_IF_ERROR(create_lock_file(archive, directory));
  if (!read_job_record(archive, directory)) {
    record.start_time_ns = std::max(
        record.start_time_ns, find_latest_start_time_ns(archive, get_parent_path(directory)) + 1);
    const std::string path = join_path(directory, kJobFileName);
    RETURN_IF_ERROR(ignore_error(archive.unlink_file(path), ENOENT));
    RETURN_IF_ERROR(write_text(archive, path, 0, format_record(record)));
  }
  RETURN_IF_ERROR(archive.sync_directory(directory, {}));
  return archive.sync_directory(get_parent_path(directory), {});
}

std::set<uint64_t> list_writer_ids(const StagingEnvironment& environment) {
  const View& view = environment.membership.get_view();
  std::set<uint64_t> ids;
  for (const NodeId node : view.get_members())
    ids.insert(make_writer_id(node, view.get_lease_id(node)));
  return ids;
}

Error make_pass_error(const Transfer& transfer, const Totals& totals) {
  const FileRecord& record = *totals.first_failure;
  return make_error(record.error_code == 0 ? EIO : record.error_code,
                    "{} cannot be saved, such as {:?}: {}",
                    format_count(totals.failure_count - totals.open_file_count, "path"),
                    join_path(transfer.store_path, record.path), *record.error);
}

}  // namespace

Task<Status> ResultDrain::run_passes() {
  if (!is_ready()) {
    const Credit lock = co_await pass_mutex_.acquire(1);
    co_await poll_recreated_results();
    context_.changed.notify_all();
  }
  Duration delay = get_pass_delay({});
  for (size_t failure_count = 0;;) {
    if (!context_.has_command_ended()) co_await context_.sleep_within_phase(delay);
    if (!context_.is_active()) co_return {};
    if (context_.has_command_ended()) {
      co_await restore_stage_out_path(context_, transfer_);
      // The last results do not wait for the last checkpoint, which may take the remaining time.
      if (has_checkpoints()) std::ignore = co_await run_pass(true);
      has_run_last_pass_ = true;
      context_.changed.notify_all();
      co_return {};
    }
    if (context_.get_phase() != DrainPhase::kRunning) continue;
    Result<Totals> totals = co_await run_pass(false);
    delay = totals ? get_pass_delay(*totals) : delay;
    const std::optional<FileRecord> failure = totals ? totals->first_failure : std::nullopt;
    if (failure) totals = make_pass_error(transfer_, *totals);
    if (totals || totals.get_code() == ECANCELED || totals.get_code() == EAGAIN) {
      failure_count = 0;
      continue;
    }
    delay = std::min(kMaxPassDelay, delay + kMinPassDelay * (1 << std::min(failure_count, 8UL)));
    // The loss of a node fails single files, which the next pass copies.
    if (++failure_count < 2) continue;
    context_.add_message(transfer_.precopy_directory, kWarningInterval,
                         fmt::format("background stage-out to {:?}: {}; retrying",
                                     transfer_.archive_directory, totals.get_error().to_string()));
    if (failure) co_await record_failure(*failure);
  }
}

Task<Result<CommittedResults>> ResultDrain::save_closed_files(SavePurpose purpose) {
  const uint64_t first_pass = last_pass_ + 1;
  const bool is_undeclared = purpose == SavePurpose::kUndeclaredCommit;
  bool had_open_files = false;
  Retirement retirement;
  for (size_t pass_count = 1;; ++pass_count) {
    const bool retires_missing_files = purpose != SavePurpose::kBacklog &&
                                       pass_count >= kMinSavingPassCount &&
                                       !is_bug_planted("commit_keeps_moved_results");
    retirement.first_pass = std::max(first_pass, first_pass_ + 1);
    retirement.may_have_missed_files = is_undeclared && pass_count < kMaxMissedPassCount;
    if (pass_count == 1 || !is_undeclared)
      retirement.writer_ids = list_writer_ids(context_.environment);
    CO_ASSIGN_OR_RETURN(const Totals totals,
                        co_await run_pass(true, retires_missing_files ? &retirement : nullptr));
    if (totals.first_failure) co_return make_pass_error(transfer_, totals);
    if ((pass_count >= kMinSavingPassCount && totals.open_file_count == 0 && !had_open_files &&
         !retirement.needs_another_pass) ||
        pass_count == kMaxSavingPassCount) {
      // Only this pass may have saved a file that the commit needs.
      if (had_open_files && unconfirmed_pass_ != 0) {
        const Credit lock = co_await pass_mutex_.acquire(1);
        CO_RETURN_IF_ERROR(co_await confirm_pass(unconfirmed_pass_));
      }
      if (purpose != SavePurpose::kBacklog) {
        const Credit lock = co_await pass_mutex_.acquire(1);
        CO_RETURN_IF_ERROR(co_await removed_publications_.update_records(
            std::bind_front(&ResultDrain::call_in_directory, this),
            first_pass_ > kMaxPassCountPerLeader));
      }
      CO_ASSIGN_OR_RETURN(const UnsavedRecord unsaved, co_await record_unsaved_files(totals));
      co_return CommittedResults{
          std::max(first_pass, first_pass_ + 1),
          unsaved.file_count == 0 ? "" : unsaved.format_warning(transfer_.archive_directory),
          last_pass_};
    }
    had_open_files = totals.open_file_count != 0;
    co_await sleep_for(kOpenFileDelay);
  }
}

Task<Result<UnsavedRecord>> ResultDrain::record_unsaved_files(const Totals& totals) {
  const UnsavedRecord record{totals.open_file_count,
                             fmt::format("{:?}", fmt::join(totals.open_file_paths, ", "))};
  if (record.file_count != 0) {
    context_.add_message(
        "open " + transfer_.precopy_directory, kWarningInterval,
        fmt::format("a checkpoint lacks the latest contents of {} below {:?}: open for writing: {}",
                    format_count(record.file_count, "file"), transfer_.store_path,
                    record.description));
  }
  if (std::exchange(unsaved_record_, std::nullopt) != record) {
    CO_RETURN_IF_ERROR(co_await call_archive([&](Archive& archive) {
      return write_unsaved_record(archive, transfer_.precopy_directory, record);
    }));
  }
  unsaved_record_ = record;
  co_return record;
}

Task<Status> ResultDrain::call_archive(std::function<Status(Archive&)> function) {
  const JobBody body = [&](Attempt& attempt) -> Task<Result<Totals>> {
    CO_RETURN_IF_ERROR(co_await attempt.confirm_lease());
    CO_RETURN_IF_ERROR(
        co_await attempt.call_archive([&](Archive& archive) { return function(archive); }));
    co_return Totals();
  };
  CO_RETURN_IF_ERROR(co_await context_.run_job({.transfer = transfer_, .mode = JobMode::kPrecopy},
                                               body, [](const Progress&) { return true; }));
  co_return {};
}

Task<> ResultDrain::poll_recreated_results() {
  return recreated_results_.poll_nodes(std::bind_front(&ResultDrain::call_archive, this));
}

Task<Status> ResultDrain::record_ambiguous_directory() {
  const std::string& path = transfer_.store_path;
  // The pass reports any other error of the lookup than ENOENT.
  if (has_directory_note_ || !has_checkpoints() || path == "/" ||
      !co_await look_up_store_path(context_.environment.file_system,
                                   join_path(path, get_last_component(path))))
    co_return {};
  const Status status = co_await call_archive([this](Archive& archive) {
    return record_directory_stage_out(archive, context_.plan, transfer_);
  });
  has_directory_note_ = status.is_ok();
  co_return ignore_error(status, ENOENT);
}

Task<Result<Totals>> ResultDrain::run_pass(bool must_copy_all_files, Retirement* retirement) {
  const Credit lock = co_await pass_mutex_.acquire(1);
  if (!context_.is_active()) co_return Error{ECANCELED};
  co_await poll_recreated_results();
  if (has_precopy_directory_ && has_last_pass_failed_) {
    const Status status = co_await call_in_directory([](Archive&) { return Status(); });
    if (has_precopy_directory_) CO_RETURN_IF_ERROR(status);
  }
  if (!has_precopy_directory_) CO_RETURN_IF_ERROR(co_await create_precopy_directory());
  has_precopy_directory_ = true;
  CO_RETURN_IF_ERROR(co_await record_ambiguous_directory());
  pass_start_time_ = context_.environment.executor.get_time();
  pass_progress_ = {};
  OpenJob request{
      .transfer = transfer_,
      .mode = JobMode::kPrecopy,
      .pass = {++last_pass_, must_copy_all_files, get_first_committed_pass(),
               has_unconfirmed_entries_, context_.has_command_ended(), has_last_pass_failed_,
               confirmed_pass_, std::max(completed_pass_, first_pass_), directory_version_}};
  const std::set<uint64_t> writer_ids = list_writer_ids(context_.environment);
  Result<Totals> totals =
      co_await context_.run_job(request, nullptr, [&](const Progress& progress) {
        pass_progress_ = progress;
        return must_copy_all_files || may_continue_pass();
      });
  pass_start_time_.reset();
  has_last_pass_failed_ = !totals || totals->first_failure;
  if (!totals || totals->first_failure) {
    space_fault_count_ +=
        is_space_fault(totals ? make_pass_error(transfer_, *totals) : totals.get_error()) ? 1 : 0;
  }
  if (!totals || totals->first_failure || totals->unlisted_directory_count != 0) {
    completed_tree_digest_ = 0;
  } else if (has_checkpoints() && request.pass.follows_command) {
    completed_pass_ = last_pass_;
    unconfirmed_pass_ = 0;
    CO_RETURN_IF_ERROR(co_await confirm_last_pass(request, *totals));
  } else if (has_checkpoints()) {
    completed_pass_ = last_pass_;
    if (unconfirmed_pass_ != 0) CO_RETURN_IF_ERROR(co_await confirm_pass(unconfirmed_pass_));
    has_unconfirmed_entries_ =
        std::exchange(completed_tree_digest_, totals->tree_digest) != totals->tree_digest;
    unconfirmed_pass_ = has_unconfirmed_entries_ || totals->copied_file_count != 0 ? last_pass_ : 0;
    if (unconfirmed_pass_ == 0) confirmed_pass_ = last_pass_;
  }
  if (retirement != nullptr && totals && !totals->first_failure)
    CO_RETURN_IF_ERROR(co_await retire_missing_precopies(request, *totals, *retirement));
  // Only the other passes fail for all files whose last closed version they cannot save.
  if (totals && !must_copy_all_files && writer_ids == list_writer_ids(context_.environment))
    co_await track_takeover(writer_ids, *totals);
  co_return totals;
}

/// Follows the pass `request`. If the passes have missed no result of the next commit, that needs
/// no precopy of an evicted node either. The `last_pass` of their record precedes the commit's
/// passes, so that it applies from that commit on.
Task<Status> ResultDrain::retire_missing_precopies(const OpenJob& request, const Totals& totals,
                                                   Retirement& retirement) {
  retirement.needs_another_pass =
      co_await context_.worker.get_context().precopies.retire_on_all_nodes(
          make_pass_job(request), totals, retirement.first_pass, retirement.may_have_missed_files);
  if (totals.failure_count != 0 || retirement.writer_ids != list_writer_ids(context_.environment) ||
      context_.environment.membership.get_view().get_eviction_count() == 0 ||
      retirement.writer_ids == committed_writer_ids_ ||
      is_bug_planted("commit_keeps_evicted_precopies"))
    co_return {};
  if (retirement.may_have_missed_files) {
    retirement.needs_another_pass = true;
    co_return {};
  }
  const TakeoverRecord record{last_pass_, retirement.first_pass - 1, retirement.writer_ids};
  CO_RETURN_IF_ERROR(co_await call_archive([&](Archive& archive) {
    return write_takeover_record(archive, transfer_.precopy_directory, record);
  }));
  committed_writer_ids_ = retirement.writer_ids;
  co_return {};
}

Job ResultDrain::make_pass_job(const OpenJob& request) const {
  const StagingEnvironment& environment = context_.environment;
  return {{environment.executor.get_random()},   request.transfer, environment.endpoint.get_self(),
          environment.membership.get_lease_id(), request.mode,     request.pass};
}

/// Confirms the pass `request`, which follows COMMAND and thus needs no successor, and repeats its
/// sweep, which frees the outdated precopies.
Task<Status> ResultDrain::confirm_last_pass(const OpenJob& request, const Totals& totals) {
  Status status = co_await confirm_pass(request.pass.number);
  // A full archive needs their space in any case.
  if (!status && !is_space_fault(status.get_error())) co_return status;
  Job job = make_pass_job(request);
  job.pass.confirmed_pass = request.pass.number;
  context_.worker.get_context().precopies.sweep_all_nodes(job, totals);
  co_return status;
}

/// Tells a recovery that it withholds later results because of `failure`, not because of the kill.
Task<> ResultDrain::record_failure(FileRecord failure) {
  const Credit lock = co_await pass_mutex_.acquire(1);
  if (!has_checkpoints() || !has_last_pass_failed_) co_return;
  const FailureRecord record{last_pass_, failure.path, *failure.error};
  // The next failing pass repeats it after an error.
  std::ignore = co_await call_archive([&](Archive& archive) {
    return write_failure_record(archive, transfer_.precopy_directory, record);
  });
}

/// Writes a `TakeoverRecord` once enough passes with the same members have followed an eviction.
/// While unsaved files prevent that, it removes the evicted writers' other precopies.
Task<> ResultDrain::track_takeover(std::set<uint64_t> writer_ids, const Totals& totals) {
  if (context_.environment.membership.get_view().get_eviction_count() == 0 ||
      totals.unlisted_directory_count != 0) {
    co_return;
  }
  if (writer_ids != takeover_.writer_ids) {
    takeover_ = {.first_pass = last_pass_, .writer_ids = std::move(writer_ids)};
    takeover_pass_count_ = 0;
  }
  if (takeover_.last_pass != 0) co_return;
  if (totals.failure_count != 0) {
    // A round waits for the next commit, and would keep the files that failed but were deleted
    // since.
    if (!has_checkpoints() || !totals.first_failure)
      evicted_precopies_.add_pass(last_pass_, takeover_.writer_ids, totals.unsaved_files);
    // A restart publishes the successors only if their pass is confirmed.
    const uint64_t first_needed_pass =
        has_checkpoints() ? std::min(get_first_committed_pass(), confirmed_pass_ + 1) : UINT64_MAX;
    co_return co_await evicted_precopies_.unlink_outdated_precopies(
        first_needed_pass, std::bind_front(&ResultDrain::call_archive, this));
  }
  if (++takeover_pass_count_ < kMaxMissedPassCount) co_return;
  takeover_.last_pass = last_pass_;
  const Status status = co_await call_archive([this](Archive& archive) {
    return write_takeover_record(archive, transfer_.precopy_directory, takeover_);
  });
  if (!status) takeover_.last_pass = 0;
}

/// A listing is no snapshot, so only the next pass finds all files that preceded those of `pass`.
Task<Status> ResultDrain::confirm_pass(uint64_t pass) {
  CO_RETURN_IF_ERROR(co_await call_in_directory(
      [this, pass](Archive& archive) { return append_pass_record(archive, pass); }));
  confirmed_pass_ = std::max(confirmed_pass_, pass);
  co_return {};
}

uint64_t ResultDrain::get_first_committed_pass() {
  uint64_t pass = UINT64_MAX;
  for (const Transfer& transfer : context_.plan.transfers) {
    if (transfer.is_checkpoint) pass = std::min(pass, first_committed_passes_[transfer.store_path]);
  }
  return pass;
}

/// Reserves pass numbers that exceed those of all earlier leaders, by an exclusive create.
Status ResultDrain::create_pass_journal(Archive& archive) {
  Status status;
  pass_journal_size_ = 0;
  do {
    last_pass_ = first_pass_ += kMaxPassCountPerLeader;
    status = append_pass_record(archive, 0);
  } while (status.get_code() == EEXIST);
  RETURN_IF_ERROR(status);
  return archive.sync_directory(transfer_.precopy_directory, {});
}

Status ResultDrain::append_pass_record(Archive& archive, uint64_t completed_pass) {
  const std::string path = fmt::format("{}/{}{:016x}.jsonl", transfer_.precopy_directory,
                                       kPassJournalPrefix, first_pass_);
  const std::string line = format_record(PassRecord{first_pass_, completed_pass});
  RETURN_IF_ERROR(write_text(archive, path, pass_journal_size_, line));
  pass_journal_size_ += line.size();
  return {};
}

Task<Status> ResultDrain::create_precopy_directory() {
  const std::string& directory = transfer_.precopy_directory;
  const JobRecord record{strip_directory(transfer_.archive_directory, get_parent_path(directory)),
                         context_.plan.report_paths.report,
                         context_.environment.executor.get_wall_time_ns(),
                         has_checkpoints() ? transfer_.store_path : "", transfer_.reserved_paths};
  CO_RETURN_IF_ERROR(co_await call_archive([&](Archive& archive) -> Status {
    RETURN_IF_ERROR(write_job_files(archive, directory, record));
    ASSIGN_OR_RETURN(const JobRecord job, read_job_record(archive, directory));
    directory_version_ = job.start_time_ns;
    RETURN_IF_ERROR(create_pass_journal(archive));
    ASSIGN_OR_RETURN(unsaved_record_, read_unsaved_record(archive, directory));
    for (const Transfer& checkpoint : context_.plan.transfers) {
      if (!checkpoint.is_checkpoint) continue;
      // A checkpoint directory that has been deleted does not keep the results from being saved.
      RETURN_IF_ERROR(ignore_error(
          link_control_directories(archive, checkpoint.precopy_directory, directory), ENOENT));
    }
    return {};
  }));
  context_.worker.get_locks().keep_locked(transfer_);
  co_return {};
}

/// As `call_archive`, but fails if the precopy directory is gone: COMMAND or the user may have
/// emptied the archive directory. The next pass then saves all files again.
Task<Status> ResultDrain::call_in_directory(std::function<Status(Archive&)> function) {
  const std::string& directory = transfer_.precopy_directory;
  bool is_removed = false;
  CO_RETURN_IF_ERROR(co_await call_archive([&](Archive& archive) {
    is_removed = archive.get_attributes(join_path(directory, kJobFileName)).get_code() == ENOENT &&
                 archive.get_attributes(get_parent_path(directory) + "/.");
    return is_removed ? Status() : function(archive);
  }));
  if (!is_removed) co_return {};
  has_precopy_directory_ = false;
  completed_tree_digest_ = unconfirmed_pass_ = 0;
  const std::string text = fmt::format("{:?} has been removed", directory);
  context_.add_message("removed " + directory, kWarningInterval,
                       text + ", so all results are saved again");
  co_return Error{ENOENT, text};
}

/// The final stage-out would repeat the copies that a cancellation discards.
bool ResultDrain::may_continue_pass() {
  if (context_.get_phase() != DrainPhase::kCommandFailed) return true;
  const TimePoint now = context_.environment.executor.get_time();
  if (!cancellation_time_) cancellation_time_ = now + kFinalPassTimeout;
  return now < *cancellation_time_ || has_checkpoints();
}

Duration ResultDrain::get_pass_delay(const Totals& totals) const {
  const uint32_t node_count = context_.environment.membership.get_view().get_node_count();
  return std::min<Duration>(kMaxPassDelay,
                            kMinPassDelay + kPassDelayPerNode * node_count +
                                kPassDelayPerFile * totals.found_file_count +
                                kPassDelayPerDirectory * totals.found_directory_count);
}

Task<Duration> ResultDrain::estimate_remaining_time() {
  Executor& executor = context_.environment.executor;
  if (!pass_start_time_ || executor.get_time() - *pass_start_time_ < kMinEstimatedPassTime) {
    co_return Duration::zero();
  }
  const std::chrono::duration<double> elapsed = executor.get_time() - *pass_start_time_;
  const auto copied_bytes = static_cast<double>(pass_progress_.copied_bytes + 1);
  const auto copied_file_count = static_cast<double>(pass_progress_.opened_file_count + 1);
  OpenJob request{.transfer = transfer_, .mode = JobMode::kBacklog};
  request.transfer.is_fallback = true;  // The pass occupies the other pools.
  const Result<Totals> backlog = co_await context_.run_job(
      request, nullptr, [this](const Progress&) { return !context_.has_command_ended(); });
  if (!backlog) co_return Duration::zero();
  const double ratio =
      std::max(static_cast<double>(backlog->copied_bytes) / copied_bytes,
               static_cast<double>(backlog->copied_file_count) / copied_file_count);
  co_return std::chrono::duration_cast<Duration>(
      std::min<std::chrono::duration<double>>(elapsed * ratio, 1000h));
}

}  // namespace mayfly::staging
