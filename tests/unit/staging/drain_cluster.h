#pragma once

#include "staging/job/drain_client.h"
#include "staging/job/owner_stage_out.h"
#include "staging/precopy/recovery.h"
#include "staging/seeded_fault.h"

namespace mayfly {

/// A `StagingCluster` with the part of `mayfly run`, which lives on the host of
/// `SeededFault::kSurvivor`.
class DrainCluster : public StagingCluster {
 public:
  using StagingCluster::StagingCluster;

  /// Gives the daemons a plan with `transfers`, and returns when COMMAND may start.
  Status start_job(std::vector<Transfer> transfers);
  void set_end_time(Duration remaining_time);

  /// Gives the daemons `policy` and an unfinished job, and then sends no further heartbeat.
  void abandon_job(EndingPolicy policy);

  /// Ends the drain, and runs the final stage-out.
  Status finish_job(bool has_command_succeeded = true);

  DrainClient& get_client() { return *client_; }

  /// Prints the drain's messages, and returns the whole output.
  std::string read_output();

  /// Returns the archive as `mayfly recover` would leave it if the whole job were killed now.
  SimulatedArchive recover_copy(const std::string& archive_directory);

  RecoveryOptions make_recovery_options();

  /// As above, for a copy of the archive: waiting for heartbeats does not advance the simulation.
  RecoveryOptions make_copy_recovery_options();

  Status write_file(const std::string& path, const std::string& contents) {
    return run_on_survivor(write_store_file(get_survivor(), path, contents));
  }

  FileSystem& get_survivor() { return get_file_system(SeededFault::kSurvivor); }

  template <typename T>
  T run_on_survivor(Task<T> task) {
    return run_task(std::move(task), SeededFault::kSurvivor);
  }

  /// Runs `task` on the survivor while the test advances the simulation.
  void spawn_on_survivor(Task<> task);

 private:
  Status renew_plan();
  DaemonConnector make_survivor_connector();

  StageOutPlan plan_;
  EndingPolicy ending_policy_;
  uint64_t sequence_ = 0;
  DaemonChannel plan_channel_;
  std::optional<DrainClient> client_;
};

/// Returns the contents of the files and symlinks of `tree`, by path.
std::map<std::string, std::string> get_contents(const Tree& tree);

/// Returns the paths below `directory` that have a hidden component.
std::vector<std::string> get_hidden_paths(const SimulatedArchive& archive,
                                          const std::string& directory);

}  // namespace mayfly
