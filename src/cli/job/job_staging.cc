#include "cli/job/job_staging.h"

#include <csignal>

#include <absl/strings/numbers.h>
#include <fmt/chrono.h>

#include "cli/commands/log_files.h"
#include "cli/commands/staging_commands.h"
#include "cli/exit_codes.h"
#include "staging/archive/archive_wait.h"
#include "staging/archive/path_aliases.h"
#include "staging/archive/posix_archive.h"
#include "staging/checkpoint/checkpoint_commit.h"
#include "staging/checkpoint/enclosing_stage_in.h"
#include "staging/checkpoint/input_history.h"
#include "staging/checkpoint/linked_inputs.h"
#include "staging/checkpoint/result_locations.h"
#include "staging/job/drain_plan.h"
#include "staging/job/job_client.h"
#include "staging/job/owner_stage_out.h"
#include "staging/precopy/earlier_results.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/recovery.h"
#include "staging/precopy/removal_records.h"
#include "staging/precopy/replaced_results.h"
#include "staging/report/carried_report.h"
#include "staging/report/job_report.h"
#include "staging/report/withheld_results.h"
#include "staging/stage_in/input_symlinks.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

/// Longer than a failover takes.
constexpr Duration kRecoveryTimeout = 5s;

std::vector<Transfer> select_transfers(std::vector<Transfer> transfers, Direction direction) {
  std::erase_if(transfers,
                [&](const Transfer& transfer) { return transfer.direction != direction; });
  return transfers;
}

std::vector<Transfer> resolve_archive_aliases(std::vector<Transfer> transfers) {
  std::vector<std::string> directories(transfers.size());
  std::ranges::transform(transfers, directories.begin(), &Transfer::archive_directory);
  directories = resolve_aliases(std::move(directories));
  for (size_t index = 0; index < transfers.size(); ++index) {
    transfers[index].archive_directory = directories[index];
  }
  return transfers;
}

std::string get_control_directory(const Transfer& checkpoint) {
  return join_path(checkpoint.archive_directory, staging::kCheckpointControlName);
}

/// `plan` must have one.
const Transfer& get_first_checkpoint(const StageOutPlan& plan) {
  return *std::ranges::find_if(plan.transfers, &Transfer::is_checkpoint);
}

/// Returns those of `stage_ins` whose files a stage-out of `plan` may copy to the archive again.
std::vector<StagedInput> select_copied_inputs(const std::vector<Transfer>& stage_ins,
                                              const StageOutPlan& plan) {
  std::vector<StagedInput> inputs;
  for (const Transfer& input : stage_ins) {
    const auto copies_input = [&](const Transfer& transfer) {
      return !transfer.is_checkpoint && are_paths_nested(input.store_path, transfer.store_path);
    };
    if (std::ranges::any_of(plan.transfers, copies_input))
      inputs.push_back({input.archive_directory, input.store_path});
  }
  return inputs;
}

/// Returns where the stage-outs of `plan` put the checkpoint directories that they enclose.
std::vector<std::string> list_checkpoint_destinations(const StageOutPlan& plan) {
  std::vector<std::string> directories;
  for (const Transfer& checkpoint : plan.transfers) {
    for (const Transfer& stage_out : plan.transfers) {
      if (!checkpoint.is_checkpoint || stage_out.is_checkpoint ||
          !is_path_within(checkpoint.store_path.substr(1), stage_out.store_path.substr(1)))
        continue;
      directories.push_back(
          join_path(stage_out.archive_directory,
                    strip_directory(checkpoint.store_path, stage_out.store_path)));
    }
  }
  return directories;
}

Result<std::optional<staging::Manifest>> load_manifest(const Transfer& checkpoint,
                                                       const StageOutPlan& plan) {
  return staging::CheckpointDirectory(checkpoint.archive_directory, plan.drain_id)
      .load_manifest(get_posix_archive());
}

/// Returns whether one of `restores` has more than the directories that a job has emptied.
Result<bool> has_progress(const std::vector<Transfer>& restores, const StageOutPlan& plan) {
  for (const Transfer& restore : restores) {
    ASSIGN_OR_RETURN(const auto manifest, load_manifest(restore, plan));
    if (!manifest || !manifest->is_emptied) return true;
  }
  return false;
}

Status prepare_carried_lines(const StageOutPlan& plan, const std::vector<Transfer>& restores) {
  const std::string& report_path = plan.report_paths.report;
  const auto checkpoint = std::ranges::find_if(plan.transfers, &Transfer::is_checkpoint);
  ASSIGN_OR_RETURN(const bool is_resumed, has_progress(restores, plan));
  ASSIGN_OR_RETURN(const auto manifest, load_manifest(*checkpoint, plan));
  const AttemptIds ids{plan.drain_id, manifest ? manifest->owner : 0};
  const std::string control_directory = get_control_directory(*checkpoint);
  for (const Transfer& transfer : plan.transfers) {
    if (transfer.is_checkpoint)
      RETURN_IF_ERROR(restore_retired_result_list(plan, get_control_directory(transfer)));
  }
  // Version 0.1.0 recorded neither the report's path nor its lines.
  const bool is_unrecorded =
      manifest && manifest->report_path.empty() && !has_result_list(control_directory) &&
      (!has_carried_lines(report_path) || has_own_carried_lines(report_path, ids.earlier));
  const std::string earlier_path = is_unrecorded ? report_path
                                   : manifest    ? manifest->report_path
                                                 : "";
  const bool has_failed_before_commit =
      manifest && manifest->copies.empty() && has_own_carried_lines(earlier_path, ids.earlier);
  if (is_resumed || has_failed_before_commit) {
    return update_carried_lines(report_path, earlier_path,
                                is_unrecorded ? AttemptIds{plan.drain_id} : ids, control_directory);
  }
  // An attempt has failed before its first commit, and has left no report.
  if (manifest && manifest->copies.empty() && has_result_list(control_directory)) {
    RETURN_IF_ERROR(prune_result_list(control_directory));
    RETURN_IF_ERROR(reset_carried_lines(report_path, ids));
    return update_carried_lines(report_path, "", ids, control_directory);
  }
  for (const Transfer& transfer : plan.transfers) {
    if (transfer.is_checkpoint)
      RETURN_IF_ERROR(remove_result_list(get_control_directory(transfer)));
  }
  return reset_carried_lines(report_path, ids);
}

/// Makes the result list and the carried lines of `plan`, which has a checkpoint, describe what
/// this attempt inherits.
Status prepare_earlier_results(StageOutPlan& plan, const std::vector<Transfer>& restores) {
  Archive& archive = get_posix_archive();
  const std::string control_directory = get_control_directory(get_first_checkpoint(plan));
  ASSIGN_OR_RETURN(const auto moved, staging::find_moved_results(archive, control_directory, plan));
  if (!moved.empty()) RETURN_IF_ERROR(relocate_lines("", control_directory, moved));
  std::ignore = record_moved_results(control_directory);  // The later readers report an error.
  RETURN_IF_ERROR(prepare_carried_lines(plan, restores));
  // The earlier reports have added lines.
  if (!moved.empty())
    RETURN_IF_ERROR(relocate_lines(plan.report_paths.report, control_directory, moved));
  RETURN_IF_ERROR(staging::copy_removal_records(archive, plan, control_directory, moved));
  RETURN_IF_ERROR(resolve_withheld_results(plan, control_directory, !restores.empty()));
  if (!restores.empty()) return {};
  ASSIGN_OR_RETURN(const bool has_results,
                   staging::abandon_earlier_results(archive, plan, control_directory));
  for (Transfer& transfer : plan.transfers) {
    if (has_results && !transfer.is_checkpoint)
      transfer.removal_directory = staging::get_removal_directory(control_directory);
  }
  return {};
}

std::string get_scheduler_job_id() {
  const char* job_id = std::getenv("SLURM_JOB_ID");
  return job_id == nullptr ? "" : job_id;
}

uint32_t get_scheduler_restart_count() {
  const char* text = std::getenv("SLURM_RESTART_COUNT");
  uint32_t count = 0;
  return text != nullptr && absl::SimpleAtoi(text, &count) ? count : 0;
}

}  // namespace

Status begin_job_staging(const Arguments& arguments) {
  const ReportPaths& paths = arguments.staging.report_paths;
  RETURN_IF_ERROR(set_earlier_report_aside(paths));
  std::vector<Transfer> transfers = arguments.transfers;
  RETURN_IF_ERROR(normalize_transfers(transfers));
  RETURN_IF_ERROR(check_checkpoint_paths(resolve_archive_aliases(transfers)));
  RETURN_IF_ERROR(check_report_paths(paths));
  transfers = select_transfers(std::move(transfers), Direction::kStageOut);
  if (!transfers.empty()) write_unfinished_report(paths, transfers.front().archive_directory);
  return {};
}

bool wait_until_available(absl::FunctionRef<StoreStatus()> query_status) {
  return poll_until([&] { return query_status().state != StoreState::kUnavailable; },
                    kRecoveryTimeout, kRecoveryTimeout / 20);
}

JobStaging::JobStaging(const Arguments& arguments, const StoreAccess& store,
                       const TerminationSignals& signals, JobSummary& summary)
    : arguments_(arguments),
      store_(store),
      signals_(signals),
      summary_(summary),
      plan_{.transfers = select_transfers(arguments.transfers, Direction::kStageOut),
            .report_paths = arguments.staging.report_paths,
            .policy = arguments.stage_out_policy,
            .unfinished_cause = "`mayfly run` was lost before COMMAND had ended"},
      drain_(make_daemon_connector(store),
             {.is_interrupted = [this] { return signals_.is_pending(); }}) {
  plan_.scheduler_job_id = get_scheduler_job_id();
  plan_.scheduler_restart_count = get_scheduler_restart_count();
  if (std::ranges::any_of(plan_.transfers, &Transfer::is_checkpoint)) {
    plan_.drain_id = make_drain_id(make_system_client_runtime());
  }
  plan_.policy.job_label = fmt::format(
      "{:%Y%m%dT%H%M%SZ}{}", fmt::gmtime(summary.wall_start_time),
      make_label_suffix(plan_.drain_id != 0 ? plan_.drain_id
                                            : make_system_client_runtime().get_random()));
}

Status JobStaging::check_paths() {
  RETURN_IF_ERROR(check_transfer_paths(store_, arguments_.transfers));
  RETURN_IF_ERROR(normalize_transfers(plan_.transfers));
  plan_.reserved_paths = list_reserved_paths(arguments_, store_, list_log_files());
  for (Transfer& transfer : plan_.transfers) {
    ASSIGN_OR_RETURN(transfer.mount, inspect_destination(transfer.archive_directory));
    transfer.store_mounts = list_store_mounts(store_);
    // This process decides what is restored, even if its host is no node.
    if (transfer.is_checkpoint && transfer.mount)
      RETURN_IF_ERROR(MountChecker().check_mount(*transfer.mount));
    reserve_report_paths(transfer, plan_.reserved_paths);
  }
  StageOutPolicy& policy = plan_.policy;
  policy.report_mount = find_report_mount();
  if (policy.fallback_directory.empty()) return {};
  RETURN_IF_ERROR(
      check_transfer_paths(store_, {{Direction::kStageOut, policy.fallback_directory, "/"}}));
  if (store_.get_local_nodes().empty()) return {};
  ASSIGN_OR_RETURN(policy.fallback_mount, inspect_destination(policy.fallback_directory));
  return {};
}

/// Returns the reserved paths within the directories of the job's stage-outs and its checkpoint.
std::vector<std::string> JobStaging::list_destination_logs() const {
  std::vector<std::string> paths = plan_.reserved_paths;
  std::erase_if(paths, [&](const std::filesystem::path& path) {
    return std::ranges::none_of(plan_.transfers, [&](const Transfer& transfer) {
      return find_relative_path(path.parent_path() / ".", transfer.archive_directory).has_value();
    });
  });
  return paths;
}

/// A report elsewhere may be on a local disk, and then goes to that of the node that writes it.
std::optional<ArchiveMount> JobStaging::find_report_mount() const {
  if (plan_.report_paths.report.empty()) return std::nullopt;
  const std::optional<ArchiveMount> mount = find_destination_mount(
      store_, std::filesystem::path(plan_.report_paths.report).remove_filename() / ".");
  const auto has_same_mount = [&](const Transfer& transfer) {
    return mount && transfer.mount && transfer.mount->mount_point == mount->mount_point;
  };
  return std::ranges::any_of(plan_.transfers, has_same_mount) ? mount : std::nullopt;
}

Result<std::optional<ArchiveMount>> JobStaging::inspect_destination(const std::string& path) const {
  // Only nodes have to mount it.
  if (!store_.get_local_nodes().empty()) RETURN_IF_ERROR(check_destination(path));
  ASSIGN_OR_RETURN(const MountSurvey survey,
                   survey_store_nodes(store_, path, make_client_options()));
  return survey.mount;
}

StagingClientOptions JobStaging::make_client_options() const {
  return {.is_interrupted = [this] { return signals_.is_pending(); }};
}

Status JobStaging::register_job() {
  ASSIGN_OR_RETURN(heartbeat_, start_plan_heartbeat(make_daemon_connector(store_),
                                                    {.unfinished_cause = plan_.unfinished_cause}));
  return {};
}

Status JobStaging::stage_in() {
  std::vector<Transfer> transfers = select_transfers(arguments_.transfers, Direction::kStageIn);
  RETURN_IF_ERROR(normalize_transfers(transfers));
  ASSIGN_OR_RETURN(const std::vector<Transfer> restores, prepare_restores_with_retries());
  copied_inputs_ = select_copied_inputs(transfers, plan_);
  if (!restores.empty()) RETURN_IF_ERROR(protect_earlier_results());
  RETURN_IF_ERROR(std::ranges::any_of(plan_.transfers, &Transfer::is_checkpoint)
                      ? prepare_earlier_results(plan_, restores)
                      : remove_carried_lines(plan_.report_paths.report));
  RETURN_IF_ERROR(exclude_checkpoint_files(transfers, restores));
  transfers.insert(transfers.end(), restores.begin(), restores.end());
  if (transfers.empty()) return {};
  Status status = run_stage_in(std::move(transfers));
  summary_.end_phase("stage-in");
  return status;
}

/// The stage-in itself reports the paths that fail.
Result<std::vector<FileRecord>> JobStaging::list_input_files(Transfer stage_in,
                                                             const std::string& directory) const {
  const StagingClientOptions options = make_client_options();
  exclude_job_files(stage_in, arguments_, store_, list_destination_logs(),
                    /*prints_messages=*/false);
  ASSIGN_OR_RETURN(const MountSurvey survey,
                   survey_store_nodes(store_, stage_in.archive_directory, options));
  stage_in.mount = survey.mount;
  std::vector<FileRecord> records;
  const auto add_record = [&](const ReportEvent& event) {
    const auto* record = std::get_if<FileRecord>(&event);
    if (record != nullptr && !record->error) records.push_back(*record);
  };
  RETURN_IF_ERROR(staging::run_job(
      make_daemon_connector(store_),
      {.transfer = stage_in, .mode = staging::JobMode::kDryRun, .selected_paths = {directory}},
      options, {.on_event = add_record}));
  return records;
}

Status JobStaging::exclude_checkpoint_files(std::vector<Transfer>& stage_ins,
                                            const std::vector<Transfer>& restores) const {
  for (Transfer& stage_in : stage_ins) {
    exclude_checkpoint_sources(stage_in, plan_.transfers);
    for (const Transfer& checkpoint : plan_.transfers) {
      const auto directory = find_enclosed_checkpoint(stage_in, checkpoint);
      if (!directory) continue;
      ASSIGN_OR_RETURN(const auto files, list_input_files(stage_in, *directory));
      const bool is_restored =
          std::ranges::count(restores, checkpoint.store_path, &Transfer::store_path) != 0;
      RETURN_IF_ERROR(exclude_enclosed_checkpoint(stage_in, checkpoint, files, is_restored));
    }
  }
  return {};
}

Status JobStaging::protect_earlier_results() {
  ASSIGN_OR_RETURN(
      copied_inputs_,
      staging::add_earlier_inputs(
          get_posix_archive(), get_control_directory(get_first_checkpoint(plan_)), copied_inputs_));
  for (Transfer& transfer : plan_.transfers) {
    if (transfer.is_checkpoint) continue;
    transfer.result_directory = transfer.archive_directory;
    transfer.removal_directory =
        staging::get_removal_directory(get_control_directory(get_first_checkpoint(plan_)));
    transfer.replaced_directory =
        staging::get_replaced_directory(transfer.archive_directory, plan_.policy.job_label);
    for (const StagedInput& input : copied_inputs_) {
      if (are_paths_nested(input.store_path, transfer.store_path)) transfer.inputs.push_back(input);
    }
  }
  return {};
}

Result<std::vector<Transfer>> JobStaging::prepare_restores() {
  claims_.clear();
  RecoveryOptions options{.claim_checkpoint = [this](const std::string& control_directory) {
    return claims_.emplace_back(get_posix_archive(), control_directory)
        .acquire_lock({plan_.drain_id, plan_.scheduler_job_id});
  }};
  // Slurm starts a requeued job only after its earlier processes have ended, or their node has.
  if (std::getenv("SLURM_RESTART_COUNT") != nullptr)
    options.requeued_job_id = plan_.scheduler_job_id;
  options.reserved_paths = plan_.reserved_paths;
  options.allowed_unclosed = arguments_.allowed_unclosed;
  options.restored_directories = list_checkpoint_destinations(plan_);
  std::vector<Transfer> restores;
  for (const Transfer& transfer : plan_.transfers) {
    if (!transfer.is_checkpoint) continue;
    if (store_.get_local_nodes().empty() &&
        !get_posix_archive().get_attributes(get_parent_path(transfer.archive_directory))) {
      return make_error(ENOENT, "--checkpoint needs the parent of {:?} on this host",
                        transfer.archive_directory);
    }
    const Result<bool> has_files =
        prepare_checkpoint_restore(get_posix_archive(), transfer.archive_directory, options);
    if (!has_files) {
      return make_error(has_files.get_code(), "cannot restore {:?}: {}", transfer.archive_directory,
                        has_files.get_error().to_string());
    }
    if (*has_files) restores.push_back(make_restore_transfer(transfer));
  }
  // Later jobs replace these files, so they must not become a part of a commit.
  for (const std::string& path : {plan_.report_paths.report, plan_.report_paths.checksum_list}) {
    for (Transfer& restore : restores) {
      if (path.empty() || !find_relative_path(std::filesystem::path(path).parent_path() / ".",
                                              restore.archive_directory))
        continue;
      ASSIGN_OR_RETURN(const std::vector<std::string> reports, list_earlier_reports(path));
      reserve_report_paths(restore, reports);
    }
  }
  return restores;
}

/// A recovery can be interrupted at any point, so it can also be repeated.
Result<std::vector<Transfer>> JobStaging::prepare_restores_with_retries() {
  const TimePoint deadline = get_steady_time() + Duration(plan_.policy.archive_timeout_ns);
  for (Duration delay{};;) {
    Result<std::vector<Transfer>> restores = prepare_restores();
    const TimePoint now = get_steady_time();
    if (!is_archive_fault(restores.get_code()) || now >= deadline) return restores;
    report_error(make_error(restores.get_code(), "{}; retrying for up to {} s",
                            restores.get_error().to_string(),
                            std::chrono::ceil<std::chrono::seconds>(deadline - now).count()),
                 0);
    delay = staging::get_next_retry_delay(delay);
    if (wait_for_input({signals_.get_descriptor()}, std::min(now + delay, deadline)) >= 0) {
      return restores;
    }
  }
}

Status JobStaging::run_stage_in(std::vector<Transfer> transfers) {
  const StagingClientOptions options = make_client_options();
  RETURN_IF_ERROR(normalize_transfers(transfers));
  staging::assign_job_input_layouts(transfers, plan_.transfers);
  Status mount_status;
  for (Transfer& transfer : transfers) {
    exclude_job_files(transfer, arguments_, store_, list_destination_logs(),
                      /*prints_messages=*/true);
    ASSIGN_OR_RETURN(const MountSurvey survey,
                     survey_store_nodes(store_, transfer.archive_directory, options));
    transfer.mount = survey.mount;
    // A blocking stage-in moves the work of such a node to the others.
    if (survey.is_missing_on_a_node) {
      mount_status = make_error(ENOMEDIUM, "some node lacks the file system of {:?}",
                                transfer.archive_directory);
    }
  }
  if (!can_overlap_stage_in(transfers, mount_status)) {
    return run_transfers(make_daemon_connector(store_), transfers, options);
  }
  for (const Transfer& transfer : transfers)
    plan_.import_directories.push_back(transfer.archive_directory);
  stage_in_monitor_.emplace(make_daemon_connector(store_), std::move(transfers), options);
  return stage_in_monitor_->begin_stage_in();
}

bool JobStaging::can_overlap_stage_in(const std::vector<Transfer>& inputs,
                                      const Status& mount_status) const {
  if (arguments_.staging_mode == StagingMode::kBlocking) return false;
  std::vector<Transfer> transfers = inputs;
  transfers.insert(transfers.end(), plan_.transfers.begin(), plan_.transfers.end());
  Status support = mount_status ? check_overlap_support(std::move(transfers)) : mount_status;
  if (support) support = check_linked_inputs(inputs);
  if (!support) {
    report_error({ENOTSUP, support.get_error().to_string() + "; COMMAND waits for the stage-in"},
                 0);
  }
  return support.is_ok();
}

Status JobStaging::prepare_stage_out() {
  // A checkpoint is committed together with the results, whatever the staging mode.
  const bool has_checkpoints = std::ranges::any_of(plan_.transfers, &Transfer::is_checkpoint);
  const bool has_drain = has_checkpoints || (arguments_.staging_mode == StagingMode::kOverlapped &&
                                             !plan_.transfers.empty());
  if (has_drain) enable_drain(plan_, make_system_client_runtime());
  if (!heartbeat_) RETURN_IF_ERROR(register_job());
  RETURN_IF_ERROR(heartbeat_->update_plan(plan_, [] { return false; }));
  if (!has_drain) return {};
  RETURN_IF_ERROR(drain_.start_drain(has_checkpoints));
  for (staging::CheckpointClaim& claim : claims_) claim.keep_lock_file();
  claims_.clear();
  if (has_checkpoints) {
    // Without the history, a later attempt with other input refuses to replace these copies.
    std::ignore = staging::write_input_history(
        get_posix_archive(), get_control_directory(get_first_checkpoint(plan_)), copied_inputs_);
    // A full archive must not prevent the job.
    std::ignore = staging::write_result_locations(
        get_posix_archive(), get_control_directory(get_first_checkpoint(plan_)), plan_);
  }
  drain_monitor_.emplace(drain_);
  return {};
}

std::optional<Duration> JobStaging::get_remaining_time() const {
  const int64_t end_time_ns = heartbeat_->get_end_time_ns();
  if (end_time_ns == 0) return std::nullopt;
  return Duration(end_time_ns) - std::chrono::system_clock::now().time_since_epoch();
}

void JobStaging::record_command_ending(std::string unfinished_cause,
                                       absl::FunctionRef<bool()> is_cancelled) {
  if (plan_.transfers.empty()) return;
  plan_.unfinished_cause = std::move(unfinished_cause);
  std::ignore = heartbeat_->update_plan(plan_, is_cancelled);  // Later steps report a failure.
}

Status JobStaging::stage_out() {
  if (plan_.transfers.empty()) return {};
  StoreAccess store = store_;
  std::ignore = store.refresh_nodes();
  bool is_interrupted = false;
  bool has_signal = summary_.was_command_terminated;
  // A scheduler may repeat SIGTERM, so only a user's SIGINT abandons the data.
  const auto poll_signals = [&] {
    const int number = is_interrupted ? 0 : signals_.take_signal();
    has_signal |= number != 0;
    return is_interrupted |= number == SIGINT;
  };
  const StagingClientOptions options{.is_interrupted = poll_signals,
                                     .has_termination_signal = [&] { return has_signal; }};
  drain_monitor_.reset();
  summary_.stage_out = run_stage_out_as_owner(make_daemon_connector(store), drain_, plan_, options,
                                              [this] { return get_remaining_time(); });
  summary_.end_phase("stage-out");
  return summary_.stage_out->status;
}

Status JobStaging::finish_stage_in() {
  if (!stage_in_monitor_) return {};
  return stage_in_monitor_->finish_stage_in(plan_.report_paths);
}

}  // namespace mayfly
