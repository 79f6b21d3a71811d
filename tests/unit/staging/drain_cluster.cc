#include "staging/drain_cluster.h"

#include "staging/precopy/hidden_names.h"
#include "staging/transfer/paths.h"

namespace mayfly {

DaemonConnector DrainCluster::make_survivor_connector() {
  DaemonConnector connector = make_connector();
  connector.local_node = SeededFault::kSurvivor;
  return connector;
}

// The open channel keeps the plan alive without further heartbeats.
Status DrainCluster::renew_plan() {
  if (!plan_channel_) plan_channel_ = *open_channel(SeededFault::kSurvivor);
  const staging::RenewPlan request{.sequence = ++sequence_,
                                   .plan = plan_,
                                   .host_name = fmt::format("host{}", SeededFault::kSurvivor),
                                   .ending_policy = ending_policy_};
  return call_session(plan_channel_, request, 2s);
}

Status DrainCluster::start_job(std::vector<Transfer> transfers) {
  plan_ = {.transfers = std::move(transfers), .drain_id = get_simulation().get_random() | 1};
  for (Transfer& transfer : plan_.transfers) {
    transfer.has_committed_precopies =
        std::ranges::any_of(plan_.transfers, &Transfer::is_checkpoint);
    const bool exists = get_archive().get_attributes(transfer.archive_directory).is_ok();
    transfer.precopy_directory =
        transfer.is_checkpoint
            ? join_path(transfer.archive_directory, staging::kCheckpointControlName)
            : join_path(exists ? transfer.archive_directory : "/",
                        staging::make_precopy_directory_name(get_simulation().get_random()));
  }
  RETURN_IF_ERROR(renew_plan());
  client_.emplace(make_survivor_connector(), make_client_options());
  return client_->start_drain(std::ranges::any_of(plan_.transfers, &Transfer::is_checkpoint));
}

void DrainCluster::set_end_time(Duration remaining_time) {
  plan_.end_time_ns = make_client_options().runtime.get_wall_time_ns() + remaining_time.count();
  EXPECT_TRUE(check_success(renew_plan()));
}

void DrainCluster::abandon_job(EndingPolicy policy) {
  ending_policy_ = std::move(policy);
  plan_.unfinished_cause = "the owner was lost";
  EXPECT_TRUE(check_success(renew_plan()));
  plan_channel_ = nullptr;
}

Status DrainCluster::finish_job(bool has_command_succeeded) {
  StageOutPlan plan = plan_;
  plan.report_paths = {get_files().get_report_path()};
  plan.unfinished_cause = has_command_succeeded ? "" : "COMMAND failed";
  return run_stage_out_as_owner(make_survivor_connector(), *client_, plan, make_client_options(),
                                [] { return std::nullopt; })
      .status;
}

std::string DrainCluster::read_output() {
  EXPECT_TRUE(client_->advance_drain(staging::DrainPhase::kRunning));
  return get_files().read_log();
}

RecoveryOptions DrainCluster::make_recovery_options() {
  const StagingClientOptions options = make_client_options();
  return {.report_path = get_files().get_report_path(),
          .thread_count = 1,
          .output = options.output,
          .runtime = options.runtime};
}

RecoveryOptions DrainCluster::make_copy_recovery_options() {
  RecoveryOptions options = make_recovery_options();
  const auto time = std::make_shared<TimePoint>();
  options.runtime.get_time = [time] { return *time; };
  options.runtime.sleep_for = [time](Duration duration) { *time += duration; };
  return options;
}

SimulatedArchive DrainCluster::recover_copy(const std::string& archive_directory) {
  SimulatedArchive copy = get_archive().make_copy();
  RecoveryOptions options = make_copy_recovery_options();
  options.replace_policy = ReplacePolicy::kAll;
  options.report_path.clear();
  options.precedes_restart = true;  // It writes no report.
  MAYFLY_CHECK(options.allowed_unclosed.add_rule(false, "*").is_ok());
  EXPECT_TRUE(check_success(recover_archive_directory(copy, archive_directory, options)));
  return copy;
}

void DrainCluster::spawn_on_survivor(Task<> task) {
  Executor& executor = get_nodes().get_node(SeededFault::kSurvivor).get_executor();
  executor.post([&executor, task = std::move(task)]() mutable { executor.spawn(std::move(task)); });
}

std::map<std::string, std::string> get_contents(const Tree& tree) {
  std::map<std::string, std::string> contents;
  for (const auto& [path, entry] : tree) {
    if (entry.type != EntryType::kDirectory && path.find(".mayfly-") == std::string::npos) {
      contents[path] = entry.contents;
    }
  }
  return contents;
}

std::vector<std::string> get_hidden_paths(const SimulatedArchive& archive,
                                          const std::string& directory) {
  std::vector<std::string> paths;
  for (const auto& [path, entry] : archive.get_tree(directory)) {
    if (path.find(".mayfly-") != std::string::npos) paths.push_back(path);
  }
  return paths;
}

}  // namespace mayfly
