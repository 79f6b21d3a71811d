#include "simulator/simulated_cluster.h"

#include <algorithm>
#include <numeric>

#include "base/verify.h"
#include "cluster/membership/factory.h"
#include "cluster/membership/leases/exit_notice.h"
#include "simulator/shard_contents.h"

namespace mayfly {
namespace {

int64_t draw_drift_ppm(Simulation& simulation, int64_t limit) {
  return static_cast<int64_t>(simulation.get_random_below(2 * limit + 1)) - limit;
}

MembershipOptions make_membership_options(Simulation& simulation, const SimulatedExecutor& executor,
                                          const ClusterOptions& options, Incarnation incarnation) {
  std::vector<uint32_t> domain_ids(options.node_count);
  std::iota(domain_ids.begin(), domain_ids.end(), 0);
  if (!options.domain_ids.empty()) domain_ids = options.domain_ids;
  std::optional<Incarnation> exited_predecessor;
  if (incarnation.value > 0 && simulation.draw_bool(0.5))
    exited_predecessor = {incarnation.value - 1};
  return {
      .domain_ids = std::move(domain_ids),
      .shard_count = options.shard_count,
      .incarnation = incarnation,
      .exited_predecessor = exited_predecessor,
      .has_predecessor_exited = [=](const std::string&) { return exited_predecessor.has_value(); },
      .lease_duration = options.lease_duration,
      .get_processor_time = [&executor] { return executor.get_processor_time(); }};
}

StoreOptions make_store_options(const ClusterOptions& options, NodeId node) {
  const auto extra = options.extra_store_bytes.find(node);
  const uint64_t extra_bytes = extra == options.extra_store_bytes.end() ? 0 : extra->second;
  return {options.budget.store_bytes + extra_bytes, options.disk_bytes};
}

Status compare_shard(SimulatedCluster& cluster, ShardId shard) {
  const ShardAssignment assignment = cluster.get_latest_view().get_assignment(shard);
  if (assignment.state != ShardState::kProtected) return {};
  SimulatedNode& primary_node = cluster.get_node(assignment.primary.node);
  SimulatedNode& backup_node = cluster.get_node(assignment.backup.node);
  ShardStore* primary_store = primary_node.get_stack().find_copy(shard, assignment.primary);
  ShardStore* backup_store = backup_node.get_stack().find_copy(shard, assignment.backup);
  if (!primary_store || !backup_store) {
    return make_error(ENOENT, "node {} lacks its copy",
                      (primary_store ? backup_node : primary_node).get_id());
  }
  // Both snapshots precede `run_task`, during which a migration may commit and destroy a copy.
  auto primary_read = read_shard_contents(*primary_store);
  auto backup_read = read_shard_contents(*backup_store);
  const Result<ShardContents> primary = primary_node.run_server_task(std::move(primary_read));
  const Result<ShardContents> backup = backup_node.run_server_task(std::move(backup_read));
  if (!primary) return primary.get_error();
  if (!backup) return backup.get_error();
  return compare_shard_contents(*primary, *backup);
}

}  // namespace

SimulatedNode::SimulatedNode(Simulation& simulation, SimulatedNetwork& network,
                             const ClusterOptions& options, NodeId id, Incarnation incarnation)
    : incarnation_(incarnation),
      executor_(simulation, draw_drift_ppm(simulation, options.max_drift_ppm)),
      partitions_(executor_.create_partitions(options.is_partitioned)),
      transport_(network.create_transport(id, executor_)),
      cluster_access_(partitions_, *transport_, id, /*timeout_factor=*/1),
      client_([&] {
        cluster_access_.start_membership(
            make_membership_options(simulation, executor_, options, incarnation));
        return cluster_access_.get_client();
      }()),
      disk_(simulation),
      store_(create_store(partitions_.server, &disk_, make_store_options(options, id))),
      block_cache_region_(options.budget.block_cache_bytes),
      stack_(cluster_access_, *store_,
             {.layout = {options.shard_count, options.chunk_size},
              .budget = options.budget,
              .io_timeout = options.io_timeout,
              .block_cache_region = block_cache_region_,
              .rebalances = options.rebalances,
              .locality = options.locality}) {
  if (options.attach_services) services_ = options.attach_services(*this);
}

/// The process that outlives a crashed daemon and reports its exit.
class SimulatedCluster::Supervisor {
 public:
  Supervisor(SimulatedCluster& cluster, NodeId node, Incarnation incarnation)
      : executor_(cluster.simulation_),
        transport_(cluster.network_.create_transport(node, executor_, TransportRole::kClientOnly)),
        endpoint_(executor_, *transport_, node) {
    executor_.spawn(report_exit(cluster.options_.node_count, incarnation));
  }
  ~Supervisor() { executor_.stop(); }

 private:
  Task<> report_exit(uint32_t node_count, Incarnation incarnation) {
    std::ignore = co_await announce_exit(endpoint_, node_count, incarnation, kNoDeadline);
  }

  SimulatedExecutor executor_;
  std::unique_ptr<Transport> transport_;
  Endpoint endpoint_;
};

SimulatedCluster::SimulatedCluster(Simulation& simulation, ClusterOptions options)
    : simulation_(simulation),
      options_(std::move(options)),
      network_(simulation),
      slots_(options_.node_count) {
  is_violation_fatal = true;
  for (uint32_t rank = 0; rank < options_.node_count; ++rank) {
    slots_[rank].node = std::make_unique<SimulatedNode>(simulation_, network_, options_,
                                                        NodeId{rank}, Incarnation{});
  }
}

std::vector<NodeId> SimulatedCluster::get_live_nodes() const {
  std::vector<NodeId> nodes;
  for (const Slot& slot : slots_) {
    if (slot.node) nodes.push_back(slot.node->get_id());
  }
  return nodes;
}

SimulatedNode& SimulatedCluster::get_node(NodeId node) const {
  MAYFLY_CHECK(is_alive(node));
  return *slots_[node.value].node;
}

const View& SimulatedCluster::get_latest_view() const {
  const View* latest = nullptr;
  for (const Slot& slot : slots_) {
    if (slot.node && (!latest || slot.node->get_view().get_epoch() > latest->get_epoch())) {
      latest = &slot.node->get_view();
    }
  }
  MAYFLY_CHECK(latest != nullptr);
  return *latest;
}

void SimulatedCluster::crash_node(NodeId node, bool announces_exit) {
  MAYFLY_CHECK(is_alive(node));
  Slot& slot = slots_[node.value];
  slot.node.reset();
  if (announces_exit) slot.supervisor = std::make_shared<Supervisor>(*this, node, slot.incarnation);
}

void SimulatedCluster::restart_node(NodeId node) {
  MAYFLY_CHECK(!is_alive(node));
  Slot& slot = slots_[node.value];
  slot.supervisor.reset();
  network_.drop_frames_to(node);
  ++slot.incarnation.value;
  slot.node =
      std::make_unique<SimulatedNode>(simulation_, network_, options_, node, slot.incarnation);
}

void SimulatedCluster::partition_nodes(const std::vector<NodeId>& side, bool is_one_way) {
  for (const NodeId inside : side) {
    for (NodeId outside; outside.value < options_.node_count; ++outside.value) {
      if (std::ranges::count(side, outside) > 0) continue;
      network_.set_link_blocked(inside, outside, true);
      if (!is_one_way) network_.set_link_blocked(outside, inside, true);
    }
  }
}

bool SimulatedCluster::is_stable() const {
  const View& view = get_latest_view();
  for (NodeId id; id.value < options_.node_count; ++id.value) {
    if (view.is_member(id) != is_alive(id)) return false;
    if (!is_alive(id)) continue;
    SimulatedNode& node = get_node(id);
    if (node.get_view().get_epoch() != view.get_epoch() || !node.get_membership().has_lease()) {
      return false;
    }
  }
  return true;
}

bool SimulatedCluster::wait_until_protected(Duration timeout) {
  const auto is_settled = [this] {
    const View& view = get_latest_view();
    return view.count_shards(ShardState::kSyncing) == 0 &&
           view.count_shards(ShardState::kWaiting) == 0 && is_stable();
  };
  return simulation_.run_until(is_settled, timeout) &&
         get_latest_view().count_shards(ShardState::kLost) == 0;
}

Status SimulatedCluster::compare_copies() {
  for (ShardId shard; shard.value < options_.shard_count; ++shard.value) {
    if (const Status status = compare_shard(*this, shard); !status) {
      return make_error(status.get_code(), "copies of shard {}: {}", shard,
                        status.get_error().to_string());
    }
  }
  return {};
}

}  // namespace mayfly
