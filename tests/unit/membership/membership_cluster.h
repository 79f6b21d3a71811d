#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/membership/factory.h"
#include "support/simulated_network.h"

namespace mayfly {

struct MembershipClusterOptions {
  uint32_t node_count = 8;
  uint64_t seed = 1;
  int64_t drift_ppm = 0;  ///< Each clock is this much fast or slow.
  std::vector<NodeId> unstarted_nodes;
  std::string_view planted_bug;
  bool completes_backfills = false;  ///< Each primary reports a syncing shard as synced at once.
  bool are_daemons_busy = false;     ///< Each reports that it uses a whole core.
};

/// Simulated nodes that run only membership. After every event it checks that:
/// - all running nodes agree on the change of each epoch;
/// - no node has a lease, or is the sole survivor, once any view has ended its lease id;
/// - a node with a lease knows every view that is older than one lease duration.
class MembershipCluster {
 public:
  explicit MembershipCluster(const MembershipClusterOptions& options = {});

  /// Fails the test if a violation was not taken.
  ~MembershipCluster();

  Simulation& get_simulation() { return simulation_; }
  SimulatedNetwork& get_network() { return network_; }

  /// `node` must be running.
  Membership& get_membership(NodeId node) { return *nodes_[node.value].process->membership; }
  const View& get_view(NodeId node) { return get_membership(node).get_view(); }
  SimulatedExecutor& get_executor(NodeId node) { return nodes_[node.value].process->executor; }
  Endpoint& get_endpoint(NodeId node) { return nodes_[node.value].process->endpoint; }

  /// Includes paused nodes.
  std::vector<NodeId> get_running_nodes() const;
  bool is_running(NodeId node) const;

  /// Returns the running node with the highest epoch.
  Membership& find_latest_membership();

  /// Starts the next incarnation of `node`, which may know that its predecessors have exited.
  void start_node(NodeId node, bool knows_predecessor_exit = false);
  void crash_node(NodeId node);

  /// Crashes `node`, and sends the exit notice as its supervisor does.
  void crash_node_with_notice(NodeId node);
  void block_link(NodeId first, NodeId second);
  void isolate_node(NodeId node);

  /// Sends one frame, as the data path would, so that `source` notices a failed link.
  void send_traffic(NodeId source, NodeId destination);

  /// Return whether the condition held within `timeout`.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  bool wait_for_eviction(NodeId node, Duration timeout);  ///< On all other running nodes.
  bool wait_for_all_leases(Duration timeout = 5s);        ///< The members are the running nodes.
  void run_for(Duration duration);

  /// Returns the first violated invariant, or an empty string.
  std::string take_violation() { return std::exchange(violation_, {}); }

 private:
  struct Process {
    Process(MembershipCluster& cluster, NodeId node, TransportRole role);
    ~Process() { executor.stop(); }

    SimulatedExecutor executor;
    std::unique_ptr<Transport> transport;
    Endpoint endpoint;
    std::unique_ptr<Membership> membership;  ///< Null for a supervisor.
  };

  struct NodeState {
    std::unique_ptr<Process> process;
    uint64_t start_count = 0;
    Epoch last_eviction;
  };

  struct Decision {
    std::string encoded_change;
    TimePoint time;
    bool may_be_unilateral = false;  ///< One of two members may have decided it alone.
  };

  Duration get_processor_time(NodeId node);
  void record_change(const View& view, const ViewChange& change);
  void report_backfills(NodeId node, std::span<const ShardId> shards);
  void check_leases();
  void record_violation(std::string violation);

  const MembershipClusterOptions options_;
  const Duration max_lease_duration_;
  Simulation simulation_;
  SimulatedNetwork network_{simulation_};
  std::vector<NodeState> nodes_;
  std::vector<Decision> decisions_;  ///< Element `i` follows epoch `i + 1`.
  std::string violation_;
};

}  // namespace mayfly
