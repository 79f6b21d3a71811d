#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "node/node.h"
#include "support/simulated_disk.h"
#include "support/simulated_network.h"

namespace mayfly {

class SimulatedNode;

struct ClusterOptions {
  uint32_t node_count = 3;
  std::vector<uint32_t> domain_ids;  ///< By rank. If it is empty, each node is a failure domain.
  uint32_t shard_count = 8;
  uint64_t chunk_size = 4 * kBlockSize;
  MemoryBudget budget = {.store_bytes = 64 * kMiB,
                         .client_bytes = 4 * kMiB,
                         .request_bytes = 4 * kMiB,
                         .replication_bytes = 4 * kMiB,
                         .reply_bytes = 4 * kMiB,
                         .backfill_bytes = 2 * kMiB,
                         .front_end_bytes = 4 * kMiB,
                         .staging_bytes = 4 * kMiB,
                         .metadata_cache_bytes = kMiB};
  LocalityOptions locality;
  uint64_t disk_bytes = 0;
  std::map<NodeId, uint64_t> extra_store_bytes;  ///< Beyond `budget.store_bytes`.
  Duration io_timeout = 60s;
  Duration lease_duration = 2s;
  int64_t max_drift_ppm = 0;  ///< Each daemon's clock gains or loses a random part of this.
  bool rebalances = false;
  bool is_partitioned = false;  ///< See base/partitions.h.

  /// Called on the executor of each daemon as it starts, restarts included. The result is destroyed
  /// after that executor has stopped and before the node's other parts.
  std::function<std::shared_ptr<void>(SimulatedNode&)> attach_services;
};

/// One incarnation of one node: the production protocol stack on simulated time, network and disk.
class SimulatedNode {
 public:
  SimulatedNode(Simulation& simulation, SimulatedNetwork& network, const ClusterOptions& options,
                NodeId id, Incarnation incarnation);
  ~SimulatedNode() { executor_.stop(); }

  NodeId get_id() const { return client_.endpoint.get_self(); }
  Incarnation get_incarnation() const { return incarnation_; }
  SimulatedExecutor& get_executor() { return executor_; }
  Endpoint& get_endpoint() { return client_.endpoint; }
  Membership& get_membership() { return client_.membership; }
  const View& get_view() const { return client_.membership.get_view(); }
  SimulatedDisk& get_disk() { return disk_; }
  Store& get_store() { return *store_; }
  StoreUsage get_store_usage() const {
    return call_locked(partitions_.server, [this] { return store_->get_usage(); });
  }
  Node& get_stack() { return stack_; }
  FileSystem& get_file_system() { return stack_.get_file_system(); }

  /// Returns the result of `ClusterOptions::attach_services`, which must have the type `T`.
  template <typename T>
  T& get_services() {
    return *static_cast<T*>(services_.get());
  }

  /// Runs the whole simulation until `task` has completed on this node.
  template <typename T>
  T run_task(Task<T> task) {
    return executor_.run_task(std::move(task));
  }

  /// As above, for a task that uses the node's store.
  template <typename T>
  T run_server_task(Task<T> task) {
    return run_task(run_on(partitions_.server, [&] { return std::move(task); }));
  }

 private:
  const Incarnation incarnation_;
  SimulatedExecutor executor_;
  const Partitions partitions_;
  std::unique_ptr<Transport> transport_;
  ClusterAccess cluster_access_;
  const PartitionServices client_;
  SimulatedDisk disk_;
  std::unique_ptr<Store> store_;
  std::vector<std::byte> block_cache_region_;
  Node stack_;
  std::shared_ptr<void> services_;
};

/// A whole cluster in one thread. `simulation` must outlive it, and must not run afterwards.
/// Call its methods from the test or from a `Simulation` event, not from a node's executor.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(Simulation& simulation, ClusterOptions options = {});

  Simulation& get_simulation() { return simulation_; }
  const ClusterOptions& get_options() const { return options_; }
  Layout get_layout() const { return {options_.shard_count, options_.chunk_size}; }

  /// Gives access to loss, delay, single links and the frame filter.
  SimulatedNetwork& get_network() { return network_; }

  /// Returns false from a crash until the restart. A paused node is alive.
  bool is_alive(NodeId node) const { return slots_.at(node.value).node != nullptr; }
  std::vector<NodeId> get_live_nodes() const;

  /// `node` must be alive. The result is valid until the node crashes.
  SimulatedNode& get_node(NodeId node) const;

  /// Returns the view with the highest epoch on any live node.
  const View& get_latest_view() const;

  /// Destroys the daemon and its data. With `announces_exit`, its supervisor survives and reports
  /// the exit; otherwise the eviction waits for the lease.
  void crash_node(NodeId node, bool announces_exit = false);

  /// Starts a crashed node again, empty and as a new incarnation.
  void restart_node(NodeId node);

  void pause_node(NodeId node) { get_node(node).get_executor().set_paused(true); }
  void resume_node(NodeId node) { get_node(node).get_executor().set_paused(false); }

  /// Drops the frames from `side` to all other nodes and, unless `is_one_way`, those to `side`.
  void partition_nodes(const std::vector<NodeId>& side, bool is_one_way = false);
  void heal_partitions() { network_.unblock_all_links(); }

  /// Returns whether all live nodes have a lease in the same view, and are its only members.
  bool is_stable() const;

  /// Runs the simulation until `is_stable()` holds and all shards are protected. Returns false at
  /// `timeout`, or if a shard is lost.
  [[nodiscard]] bool wait_until_protected(Duration timeout = 120s);

  /// Compares all records and file data of each protected shard's two copies, and describes the
  /// first difference. It runs the simulation, and no mutation may be in progress.
  Status compare_copies();

 private:
  class Supervisor;

  struct Slot {
    Incarnation incarnation;
    std::unique_ptr<SimulatedNode> node;
    std::shared_ptr<Supervisor> supervisor;
  };

  Simulation& simulation_;
  const ClusterOptions options_;
  SimulatedNetwork network_;
  std::vector<Slot> slots_;
};

}  // namespace mayfly
