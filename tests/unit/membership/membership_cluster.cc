#include "membership/membership_cluster.h"

#include <algorithm>

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "cluster/membership/leases/exit_notice.h"
#include "cluster/membership/messages.h"

namespace mayfly {
namespace {

Task<> run_supervisor(Endpoint* endpoint, uint32_t node_count, Incarnation incarnation) {
  std::ignore = co_await announce_exit(*endpoint, node_count, incarnation, kNoDeadline);
}

}  // namespace

MembershipCluster::Process::Process(MembershipCluster& cluster, NodeId node, TransportRole role)
    : executor(cluster.simulation_,
               cluster.simulation_.draw_element({-1, 1}) * cluster.options_.drift_ppm),
      transport(cluster.network_.create_transport(node, executor, role)),
      endpoint(executor, *transport, node) {}

MembershipCluster::MembershipCluster(const MembershipClusterOptions& options)
    : options_(options),
      max_lease_duration_(get_lease_duration(options.node_count) * 1'000'000 /
                          (1'000'000 - options.drift_ppm)),
      simulation_(options.seed),
      nodes_(options.node_count) {
  spdlog::set_level(spdlog::level::off);
  planted_bug = options.planted_bug;
  for (NodeId node; node.value < options.node_count; ++node.value) {
    if (std::ranges::count(options.unstarted_nodes, node) == 0) start_node(node);
  }
}

MembershipCluster::~MembershipCluster() {
  planted_bug = {};
  EXPECT_EQ(violation_, "") << "seed " << options_.seed;
}

std::vector<NodeId> MembershipCluster::get_running_nodes() const {
  std::vector<NodeId> running;
  for (NodeId node; node.value < nodes_.size(); ++node.value) {
    if (is_running(node)) running.push_back(node);
  }
  return running;
}

bool MembershipCluster::is_running(NodeId node) const {
  return nodes_[node.value].process && nodes_[node.value].process->membership;
}

Membership& MembershipCluster::find_latest_membership() {
  return get_membership(std::ranges::max(get_running_nodes(), {},
                                         [&](NodeId node) { return get_view(node).get_epoch(); }));
}

Duration MembershipCluster::get_processor_time(NodeId node) {
  return options_.are_daemons_busy ? simulation_.get_time().time_since_epoch()
                                   : get_executor(node).get_processor_time();
}

void MembershipCluster::start_node(NodeId node, bool knows_predecessor_exit) {
  crash_node(node);
  NodeState& state = nodes_[node.value];
  std::optional<Incarnation> exited_predecessor;
  if (knows_predecessor_exit) exited_predecessor = {state.start_count - 1};
  // As in a node table, a second restart has replaced the address of the first incarnation.
  std::vector<std::string> first_addresses(nodes_.size(), "address");
  if (state.start_count > 1) first_addresses[node.value].clear();
  const auto has_predecessor_exited = [=](const std::string& address) {
    return knows_predecessor_exit && !address.empty();
  };
  state.process = std::make_unique<Process>(*this, node, TransportRole::kDaemon);
  state.process->membership = create_membership(
      get_executor(node), get_endpoint(node),
      {.domain_ids = std::vector<uint32_t>(nodes_.size()),
       .shard_count = 4 * options_.node_count,
       .incarnation = {state.start_count++},
       .address = "address",
       .exited_predecessor = exited_predecessor,
       .first_addresses = std::move(first_addresses),
       .has_predecessor_exited = has_predecessor_exited,
       .get_processor_time = std::bind_front(&MembershipCluster::get_processor_time, this, node)});
  get_membership(node).add_observer([this, node](const ViewChange& change, auto shards) {
    record_change(get_view(node), change);
    if (options_.completes_backfills) report_backfills(node, shards);
  });
}

void MembershipCluster::report_backfills(NodeId node, std::span<const ShardId> shards) {
  for (const ShardId shard : shards) {
    const ShardAssignment& assignment = get_view(node).get_assignment(shard);
    if (assignment.state == ShardState::kSyncing && assignment.primary.node == node) {
      get_membership(node).report_synced({shard, get_view(node).get_epoch()});
    }
  }
}

void MembershipCluster::crash_node(NodeId node) {
  nodes_[node.value].process.reset();
  if (decisions_.empty() || !decisions_.back().may_be_unilateral) return;
  if (find_latest_membership().get_view().get_epoch().value == decisions_.size()) {
    decisions_.pop_back();
  }
}

void MembershipCluster::crash_node_with_notice(NodeId node) {
  crash_node(node);
  NodeState& state = nodes_[node.value];
  state.process = std::make_unique<Process>(*this, node, TransportRole::kClientOnly);
  get_executor(node).spawn(
      run_supervisor(&get_endpoint(node), options_.node_count, {state.start_count - 1}));
}

void MembershipCluster::block_link(NodeId first, NodeId second) {
  network_.set_link_blocked(first, second, true);
  network_.set_link_blocked(second, first, true);
}

void MembershipCluster::isolate_node(NodeId node) {
  for (NodeId peer; peer.value < nodes_.size(); ++peer.value) block_link(node, peer);
}

void MembershipCluster::send_traffic(NodeId source, NodeId destination) {
  get_endpoint(source).send(destination, LinkProbe{});
}

bool MembershipCluster::run_until(const std::function<bool()>& predicate, Duration timeout) {
  return simulation_.run_until(
      [&] {
        check_leases();
        return predicate();
      },
      timeout);
}

bool MembershipCluster::wait_for_eviction(NodeId node, Duration timeout) {
  const std::vector<NodeId> running = get_running_nodes();
  const auto knows_eviction = [&](NodeId peer) {
    return peer == node || !get_view(peer).is_member(node);
  };
  return run_until([&] { return std::ranges::all_of(running, knows_eviction); }, timeout);
}

bool MembershipCluster::wait_for_all_leases(Duration timeout) {
  const std::vector<NodeId> running = get_running_nodes();
  const auto is_settled = [&](NodeId node) {
    return get_view(node).get_member_count() == running.size() &&
           get_view(node).get_epoch().value == decisions_.size() + 1 &&
           get_membership(node).has_lease();
  };
  return run_until([&] { return std::ranges::all_of(running, is_settled); }, timeout);
}

void MembershipCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void MembershipCluster::record_change(const View& view, const ViewChange& change) {
  const Epoch epoch = view.get_epoch();
  const size_t index = epoch.value - 2;
  if (index == decisions_.size()) {
    decisions_.push_back({encode(change).bytes, simulation_.get_time(),
                          view.get_member_count() == 2 && !change.changes_members()});
    for (const NodeId node : change.evicted) nodes_[node.value].last_eviction = epoch;
  } else if (decisions_.at(index).encoded_change != encode(change).bytes) {
    record_violation(fmt::format("nodes disagree on epoch {}", epoch));
  }
}

void MembershipCluster::check_leases() {
  for (NodeId node; node.value < nodes_.size(); ++node.value) {
    if (!is_running(node)) continue;
    const Membership& membership = get_membership(node);
    const size_t known_count = membership.get_view().get_epoch().value - 1;
    if (known_count < decisions_.size() &&
        simulation_.get_time() > decisions_[known_count].time + max_lease_duration_ &&
        membership.has_lease()) {
      record_violation(fmt::format("node {} has a lease with an old view", node));
    }
    // One change can evict a node and admit its next incarnation.
    const uint64_t join_epoch = membership.get_lease_id().value;
    if (join_epoch != 0 && join_epoch >= nodes_[node.value].last_eviction.value) continue;
    if (membership.has_lease() || membership.is_sole_survivor()) {
      record_violation(fmt::format("node {} serves under an ended lease id", node));
    }
  }
}

void MembershipCluster::record_violation(std::string violation) {
  if (violation_.empty()) violation_ = std::move(violation);
}

}  // namespace mayfly
