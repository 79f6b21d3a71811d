#pragma once

// Control connections carry the handshake, frames and codec of docs/wire-format.md. Each request is
// one of its service's variant, and is answered with a `Result<Request::Reply>`.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "replication/traffic_counters.h"
#include "runtime/rendezvous/domain_assignment.h"
#include "runtime/tcp/address.h"
#include "staging/job/discarded_paths.h"
#include "staging/job/job_ending.h"
#include "staging/transfer/staging_activity.h"

namespace mayfly {

/// The value of `ConnectionIdentity::channel`.
enum class ControlService : uint8_t { kLaunchMonitor = 252, kDataProcess = 253, kSupervisor = 254 };

/// One incarnation of a node.
struct NodeDescription {
  NodeId rank;
  Incarnation incarnation;
  std::string host_name;
  Address supervisor;         ///< Numeric.
  Address transport;          ///< Numeric.
  uint16_t control_port = 0;  ///< Of the data process, on the host of `transport`.
  int32_t pid = 0;            ///< Of the data process.
  int32_t supervisor_pid = 0;
  uint32_t host_index =
      0;  ///< Of the rank's first incarnation, since the transport's secret has it.
  std::string mount;
  uint64_t memory_limit_bytes = 0;
  /// Why bring-up excluded the rank. Of the other fields, only `rank`, `host_index` and those of
  /// the domain are then set.
  std::string exclusion_cause;
  std::string domain_name;
  DomainSource domain_source = DomainSource::kBlocks;  ///< The same for all ranks.
  uint32_t first_domain_id = 0;                        ///< In the first view.

  bool is_excluded() const { return !exclusion_cause.empty(); }
  bool is_restarted() const { return incarnation.value != 0; }
  Address get_control_address() const { return {transport.host, control_port}; }
};

/// Indexed by rank.
using NodeTable = std::vector<NodeDescription>;

struct StoreDescription {
  NodeTable nodes;
  bool has_data_process = false;  ///< On the node that answers.
};

struct DescribeStore {
  using Reply = StoreDescription;
};

/// From a restarted node to all supervisors. The reply lists the restarted nodes that they know.
struct AnnounceNode {
  using Reply = std::vector<NodeDescription>;
  NodeDescription node;
};

/// Is answered after the node's teardown.
struct TearDownNode {
  using Reply = Empty;

  /// For workers whose grace period is over: without the mount they would write to the local disk.
  bool should_kill_workers = false;
};

/// As `TearDownNode`, from a new daemon of `rank`. Fails with EEXIST if the data process is alive.
struct ReplaceNode {
  using Reply = Empty;
  NodeId rank;
};

/// Asks for the number of termination signals that the supervisor has received.
struct GetSignalCount {
  using Reply = uint32_t;
};

/// Asks whether a worker of the job may be running on the supervisor's host.
struct DetectWorkers {
  using Reply = bool;
};

/// Asks whether the supervisor's data process is alive.
struct DetectDataProcess {
  using Reply = bool;
};

using SupervisorRequest = std::variant<DescribeStore, AnnounceNode, TearDownNode, ReplaceNode,
                                       GetSignalCount, DetectWorkers, DetectDataProcess>;

/// One data process's usage, and its view of the store.
struct NodeReport {
  uint64_t memory_used_bytes = 0;
  uint64_t disk_used_bytes = 0;
  /// This node's share of the store's space as applications count it: one copy.
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  bool has_lease = false;
  bool is_retired = false;
  bool has_failed_disk = false;  ///< It returns errors, is stalled, or has yet to recover.
  bool is_sole_survivor = false;
  bool has_stage_out_plan = false;
  bool has_job = false;  ///< It holds the plan of a `mayfly run`, with or without transfers.
  Epoch epoch;
  uint64_t eviction_count = 0;
  std::vector<NodeId> evicted_nodes;
  std::vector<NodeId> voters;
  std::vector<NodeId> plan_holders;
  uint32_t same_domain_shard_count = 0;  ///< Protected, but with both copies in one failure domain.
  uint32_t syncing_shard_count = 0;
  uint32_t reprotected_shard_count = 0;  ///< Since `syncing_shard_count` was last 0.
  uint32_t unavailable_shard_count = 0;
  /// The shards that the view calls protected, although this node's failed disk holds a copy.
  uint32_t failed_copy_count = 0;
  TrafficCounters counters;
  StagingActivity staging;
  std::vector<FileId> damaged_files;  ///< A few of them. Two nodes report each.
};

struct GetNodeReport {
  using Reply = NodeReport;

  bool lists_damaged_files = false;  ///< That searches each of the node's copies.
};

/// Carries a request to the connection's `StagingSession`.
struct CallStaging {
  using Reply = std::string;
  std::string request;
};

struct GetS3Address {
  using Reply = Address;
};

struct ReportJobEvent {
  using Reply = Empty;
  JobEvent event = JobEvent::kTerminationSignal;
};

struct ListDiscardedPaths {
  using Reply = DiscardedPaths;
  std::vector<std::string> staged_paths;
};

/// From a supervisor to its data process.
struct ReportRestart {
  using Reply = Empty;
  NodeDescription node;
};

using DataProcessRequest = std::variant<GetNodeReport, GetS3Address, CallStaging, ReportJobEvent,
                                        ListDiscardedPaths, ReportRestart>;

/// The view has a later incarnation of the sender's rank.
struct ReportReplacement {};

/// What a data process sends to its supervisor after bring-up, through their pipe.
using DataProcessMessage = std::variant<TearDownNode, SupervisorNotice, ReportReplacement>;

struct RendezvousLocation {
  Address address;
  int64_t remaining_ms = 0;  ///< Until the deadline of bring-up.
  /// The launch monitor's further addresses, fastest first; see daemon/fast_networks.h.
  std::vector<Address> fast_monitor_addresses;
};

/// Its reply proves that the launch monitor is reachable at an address.
struct ProbeNetwork {
  using Reply = Empty;
};

/// Is answered once rank 0 has sent its `address`.
struct LocateRendezvous {
  using Reply = RendezvousLocation;
  NodeId rank;
  uint32_t node_count = 0;
  std::optional<Address> address;
};

/// Success comes from rank 0. A failure comes from any rank, but with --min-nodes only from rank 0.
struct ReportBringUp {
  using Reply = Empty;
  Result<NodeTable> verdict;
  std::string slurm_step_id;  ///< The sender's SLURM_STEP_ID, if that step can outlive its srun.
};

using LaunchMonitorRequest = std::variant<LocateRendezvous, ReportBringUp, ProbeNetwork>;

}  // namespace mayfly
