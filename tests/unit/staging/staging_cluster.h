#pragma once

#include <set>

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"
#include "staging/archive/archive_limits.h"
#include "staging/job/job_ending.h"
#include "staging/report_files.h"
#include "staging/store_tree.h"
#include "staging/transfer/client.h"

namespace mayfly {

/// A simulated cluster with a `StagingService` on each node, an archive, and the real client.
///
/// The archive's directory /input holds a seeded tree with every kind of entry. `stage_in` copies
/// it to /data in the store, and `stage_out` copies that to /output in the archive.
class StagingCluster {
 public:
  explicit StagingCluster(uint32_t node_count = 4, uint64_t seed = 1, ArchiveLimits limits = {},
                          uint32_t shards_per_node = 4);

  Simulation& get_simulation() { return simulation_; }
  SimulatedCluster& get_nodes() { return nodes_; }
  SimulatedArchive& get_archive() { return archive_; }
  const ReportFiles& get_files() const { return files_; }
  FileSystem& get_file_system(NodeId node = {}) { return *file_systems_.at(node); }

  /// Returns the node that executes the current operation of the archive.
  NodeId get_calling_node() const { return calling_node_; }

  /// Counts the functions that the nodes have run outside their executors.
  uint64_t get_blocking_call_count() const { return blocking_call_count_; }

  /// Pauses `node` once it has decided on its next blocking call, which it makes when it resumes.
  void pause_before_next_archive_call(NodeId node) { node_to_pause_ = node; }

  /// Makes the current operation of the archive return only after `duration`.
  void hang_current_call(Duration duration = 1000h) { hang_duration_ = duration; }

  /// `check_mount` decides for a node whether it has the mount of a transfer.
  void set_mount_check(std::function<Status(NodeId)> check_mount) {
    check_mount_ = std::move(check_mount);
  }

  /// Returns the nodes whose `on_plan_finished` was called.
  const std::set<NodeId>& get_finished_nodes() const { return finished_nodes_; }

  /// Returns what all nodes have sent to their supervisors.
  const std::vector<SupervisorNotice>& get_notices() const { return notices_; }

  /// Reports `event` to every live node.
  void report_job_event(JobEvent event);

  /// Sets the supervisors' answer to an `OwnerNodeQuery`; without a value they do not answer.
  void set_worker_event(std::optional<JobEvent> event) { worker_event_ = event; }

  TreeEntry make_random_file(uint64_t size);

  /// Calls through the channel run the simulation.
  Result<DaemonChannel> open_channel(NodeId node);
  DaemonConnector make_connector();

  /// Uses `get_files()` and the simulated time. Interrupts the client after an hour at the latest.
  StagingClientOptions make_client_options(std::function<bool()> is_interrupted = [] {
    return false;
  });

  /// Both start with rank 0 as the coordinator, and write the report of `get_files()`.
  Status stage_in() { return run_transfer({Direction::kStageIn, "/input", "/data"}); }
  Status stage_out() { return run_transfer({Direction::kStageOut, "/output", "/data"}); }
  Status run_transfer(
      const Transfer& transfer, std::function<bool()> is_interrupted = [] { return false; });

  template <typename T>
  T run_task(Task<T> task, NodeId node = {}) {
    return nodes_.get_node(node).run_task(std::move(task));
  }

  Tree get_input() const { return archive_.get_tree("/input"); }
  Tree get_output() const { return archive_.get_tree("/output"); }
  Tree read_store(NodeId node = {});

  /// Returns the errors of the report, by path.
  std::map<std::string, std::string> get_failures() const;

  /// Checks that the report has one right and successful line for each file of `tree`, and no
  /// other.
  testing::AssertionResult compare_report(const Tree& tree) const;

 private:
  class Runner;
  struct Services;

  std::shared_ptr<void> attach_services(SimulatedNode& node);
  Tree make_input();

  const ArchiveLimits limits_;
  Simulation simulation_;
  SimulatedArchive archive_;
  ReportFiles files_;
  NodeId calling_node_;
  uint64_t blocking_call_count_ = 0;
  std::optional<NodeId> node_to_pause_;
  std::optional<Duration> hang_duration_;
  std::function<Status(NodeId)> check_mount_ = [](NodeId) { return Status(); };
  std::set<NodeId> finished_nodes_;
  std::vector<SupervisorNotice> notices_;
  std::optional<JobEvent> worker_event_ = JobEvent::kWorkersEnded;
  std::map<NodeId, FileSystem*> file_systems_;  ///< Those of applications.
  SimulatedCluster nodes_;
};

/// Names the first path at which the trees differ.
testing::AssertionResult compare_trees(const Tree& actual, const Tree& expected);

testing::AssertionResult check_success(const Status& status);

}  // namespace mayfly
