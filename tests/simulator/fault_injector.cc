#include "simulator/fault_injector.h"

#include <algorithm>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace mayfly {
namespace {

/// A burst of operations, and a failover with its backfill, each take a few milliseconds.
constexpr Duration kMaxInjectionDelay = 5ms;

/// Lengthens the faults whose detection and eviction take about 8 s.
constexpr int kSlowDetectionFactor = 3;
constexpr int kLongPauseFactor = 10;

bool is_protected(const View& view) {
  return view.count_shards(ShardState::kProtected) == view.get_shard_count();
}

size_t count_domains(const View& view, bool (View::*is_counted)(NodeId) const) {
  std::set<uint32_t> domain_ids;
  for (const NodeId node : view.get_members()) {
    if ((view.*is_counted)(node)) domain_ids.insert(view.get_domains().get_domain_id(node));
  }
  return domain_ids.size();
}

/// With fewer, one domain has at least half of the voters.
constexpr size_t kMinDomainCount = 3;

std::vector<NodeId> draw_node_order(Simulation& simulation, uint32_t node_count) {
  std::vector<NodeId> nodes;
  for (uint32_t rank = 0; rank < node_count; ++rank) {
    nodes.push_back({rank});
    std::swap(nodes.back(), nodes[simulation.draw_between(0, rank)]);
  }
  return nodes;
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, const Scenario& scenario,
                             checker::History& history, std::function<void()> start_burst)
    : cluster_(cluster),
      simulation_(cluster.get_simulation()),
      scenario_(scenario),
      history_(history),
      start_burst_(std::move(start_burst)),
      faulty_disk_node_(simulation_.draw_element(cluster.get_live_nodes())),
      remaining_view_faults_(scenario.fault_count / 2) {
  cluster_.get_network().set_frame_filter([this](const FrameSummary& frame) {
    spdlog::trace("frame {} -> {}: {:08x}{}", frame.source, frame.destination, frame.message_type,
                  frame.is_reply ? " reply" : "");
    const MessageKind kind(frame.message_type, frame.is_reply);
    seen_messages_.insert(kind);
    return dropped_messages_.contains(kind) ? FrameAction::kDrop : FrameAction::kDeliver;
  });
}

void FaultInjector::schedule_faults(Duration period) {
  for (uint32_t index = 0; index < scenario_.fault_count; ++index) {
    simulation_.schedule_event(simulation_.get_random_duration(0s, period),
                               [this] { inject_fault_soon(); });
    simulation_.schedule_event(simulation_.get_random_duration(0s, period),
                               [this] { start_migration(); });
  }
}

void FaultInjector::handle_new_view(const ViewChange& change) {
  record_excess_faults();
  const View& view = cluster_.get_latest_view();
  may_have_same_domain_shards_ |=
      !change.replaced.empty() || count_domains(view, &View::is_storage_member) < 2;
  for (const NodeId node : view.get_members()) {
    if (view.is_retired(node)) coverage_.mark_point(CoveragePoint::kRetirement);
  }
  if (remaining_view_faults_ == 0 || simulation_.draw_bool(0.6)) return;
  --remaining_view_faults_;
  // The primary of a syncing shard holds its only complete copy.
  std::vector<NodeId> victims;
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    const ShardAssignment& assignment = view.get_assignment(shard);
    if (assignment.state == ShardState::kSyncing) victims.push_back(assignment.primary.node);
  }
  const bool is_directed = !victims.empty() && simulation_.draw_bool(0.7);
  inject_fault_soon(is_directed ? std::optional(simulation_.draw_element(victims)) : std::nullopt);
}

void FaultInjector::heal_faults() {
  is_healed_ = true;
  while (!repairs_.empty()) run_repair(repairs_.begin()->first);
}

void FaultInjector::inject_fault_soon(std::optional<NodeId> victim) {
  start_burst_();
  simulation_.schedule_event(
      simulation_.get_random_duration(0s, kMaxInjectionDelay), [this, victim] {
        if (is_healed_) return;
        const bool crashes = victim && simulation_.draw_bool(0.4);
        inject_fault(crashes ? Fault::kCrash : simulation_.draw_element(scenario_.faults), victim);
      });
}

void FaultInjector::inject_fault(Fault fault, std::optional<NodeId> victim) {
  std::vector<NodeId> nodes = draw_node_order(simulation_, scenario_.cluster.node_count);
  if (victim) std::iter_swap(nodes.begin(), std::ranges::find(nodes, *victim));
  const size_t victim_count =
      simulation_.draw_bool(0.6) ? 1 : simulation_.draw_between(1, nodes.size());
  const auto split = nodes.begin() + static_cast<ptrdiff_t>(victim_count);
  switch (fault) {
    case Fault::kUnreliableNetwork:
      return degrade_network();
    case Fault::kMessageTypeLoss:
      return drop_message_kind();
    case Fault::kConnectionReset:
      spdlog::info("fault: reset of the connections of node {}", nodes[0]);
      for (const NodeId peer : nodes) cluster_.get_network().reset_connections(nodes[0], peer);
      return;
    case Fault::kBlockedLink:
      return block_links({nodes[0]}, {nodes[1]});
    case Fault::kDegradedLink:
      return degrade_link(nodes[0]);
    case Fault::kPartition:
      return block_links({nodes.begin(), split}, {split, nodes.end()});
    case Fault::kPause:
      std::for_each(nodes.begin(), split, [this](NodeId node) { pause_node(node); });
      return;
    case Fault::kLongPause:
      return pause_node(nodes[0], kLongPauseFactor);
    case Fault::kSlowNode:
      return slow_down_node(nodes[0]);
    case Fault::kCrash:
      return crash_node(nodes[0]);
    case Fault::kDomainCrash:
      return crash_domain(nodes[0]);
    case Fault::kRetirement:
      return retire_node(nodes[0]);
    default:
      return damage_disk();
  }
}

void FaultInjector::degrade_network() {
  const auto draw_probability = [this] { return simulation_.draw_element({0.0, 0.01, 0.05, 0.3}); };
  cluster_.get_network().set_conditions(
      {.maximum_latency = simulation_.draw_element<Duration>({300us, 3ms, 100ms}),
       .loss_probability = draw_probability(),
       .duplicate_probability = draw_probability(),
       .reorder_probability = draw_probability(),
       .maximum_reorder_delay = 8s});
  schedule_repair("unreliable network", [this] { cluster_.get_network().set_conditions({}); });
}

void FaultInjector::drop_message_kind() {
  if (seen_messages_.empty()) return;
  const MessageKind kind = simulation_.draw_element(seen_messages_);
  dropped_messages_.insert(kind);
  schedule_repair(fmt::format("loss of {:08x}{}", kind.first, kind.second ? " reply" : ""),
                  [this, kind] { dropped_messages_.erase(kind); });
}

void FaultInjector::degrade_link(NodeId node) {
  using enum CoveragePoint;
  const auto [point, faults] = simulation_.draw_element<std::pair<CoveragePoint, LinkFaults>>(
      {{kMtuMismatch, {.max_sent_bytes = 1000}},
       {kMtuMismatch, {.max_received_bytes = 1000}},
       {kPacketLoss, {.packet_loss_probability = 0.2}},
       {kSlowLink, {.packet_time = 15ms, .extra_latency = 20ms}}});
  cluster_.get_network().set_link_faults(node, faults);
  if (cluster_.is_alive(node)) coverage_.mark_point(point);
  schedule_repair(
      fmt::format("{} on node {}", get_name(point), node),
      [this, node] { cluster_.get_network().clear_link_faults(node); }, kSlowDetectionFactor);
}

void FaultInjector::block_links(const std::vector<NodeId>& sources,
                                const std::vector<NodeId>& destinations) {
  const bool blocks_forward = simulation_.draw_bool(0.8);
  const bool blocks_backward = !blocks_forward || simulation_.draw_bool(0.75);
  const auto set_blocked = [=, &network = cluster_.get_network()](bool is_blocked) {
    for (const NodeId first : sources) {
      for (const NodeId second : destinations) {
        if (blocks_forward) network.set_link_blocked(first, second, is_blocked);
        if (blocks_backward) network.set_link_blocked(second, first, is_blocked);
      }
    }
  };
  set_blocked(true);
  schedule_repair(
      fmt::format("blocked links {} {}-{} {}", fmt::join(sources, ","), blocks_backward ? "<" : "",
                  blocks_forward ? ">" : "", fmt::join(destinations, ",")),
      [set_blocked] { set_blocked(false); });
}

void FaultInjector::pause_node(NodeId node, int duration_factor) {
  if (!cluster_.is_alive(node)) return;
  add_pauses(node, 1);
  schedule_repair(
      fmt::format("pause of node {}", node), [this, node] { add_pauses(node, -1); },
      duration_factor);
}

void FaultInjector::slow_down_node(NodeId node) {
  if (!cluster_.is_alive(node)) return;
  coverage_.mark_point(CoveragePoint::kSlowNode);
  const auto set_throttle_period = [this, node](Duration period) {
    if (cluster_.is_alive(node)) cluster_.get_node(node).get_executor().set_throttle_period(period);
  };
  set_throttle_period(100ms);
  schedule_repair(
      fmt::format("slow node {}", node), [=] { set_throttle_period(0s); }, kSlowDetectionFactor);
}

void FaultInjector::add_pauses(NodeId node, int count) {
  const bool is_paused = (pause_counts_[node] += count) > 0;
  if (cluster_.is_alive(node)) cluster_.get_node(node).get_executor().set_paused(is_paused);
}

void FaultInjector::crash_node(NodeId node) {
  if (!cluster_.is_alive(node) || cluster_.get_live_nodes().size() == 1) return;
  const bool is_tolerable = is_crash_tolerable(node);
  if (!is_tolerable) {
    if (!scenario_.allows_excess_crashes) return;
    history_.allow_data_loss();
  }
  kill_node(node, simulation_.draw_bool(0.5), is_tolerable ? "crash" : "excess crash");
}

void FaultInjector::crash_domain(NodeId node) {
  if (!is_domain_crash_tolerable()) return;
  const FailureDomains& domains = cluster_.get_latest_view().get_domains();
  std::vector<NodeId> victims = cluster_.get_live_nodes();
  std::erase_if(victims, [&](NodeId other) { return !domains.share_domain(other, node); });
  if (victims.size() > 1) coverage_.mark_point(CoveragePoint::kDomainCrash);
  has_crashed_domain_ = true;
  const bool announces_exit = simulation_.draw_bool(0.5);
  for (const NodeId victim : victims) kill_node(victim, announces_exit, "domain crash");
}

void FaultInjector::kill_node(NodeId node, bool announces_exit, std::string_view kind) {
  ++history_.crash_count;
  cluster_.crash_node(node, announces_exit);
  record_excess_faults();  // The node may have been the only one to know the latest view.
  std::string description = fmt::format("{} of node {}", kind, node);
  if (!scenario_.allows_excess_crashes && simulation_.draw_bool(0.25)) {
    spdlog::info("fault: permanent {}", description);
  } else {
    schedule_repair(std::move(description), [this, node] { cluster_.restart_node(node); });
  }
}

void FaultInjector::damage_disk() {
  const NodeId node = faulty_disk_node_;
  if (scenario_.cluster.disk_bytes == 0 || !cluster_.is_alive(node)) return;
  const auto draw_probability = [this] { return simulation_.draw_element({0.0, 0.1, 1.0}); };
  using enum CoveragePoint;
  const auto [point, faults] = simulation_.draw_element<std::pair<CoveragePoint, DiskFaults>>(
      {{kIntermittentDiskErrors,
        {.max_latency = simulation_.draw_element<Duration>({2ms, 200ms}),
         .read_error_probability = draw_probability(),
         .write_error_probability = draw_probability(),
         .read_bit_flip_probability = draw_probability()}},
       {kFailedDisk, {.read_error_probability = 1, .write_error_probability = 1}},
       {kCorruptReads, {.read_bit_flip_probability = simulation_.draw_element({0.1, 1.0})}},
       {kReadOnlyDisk, {.write_error_probability = 1}},
       {kSlowDisk, {.min_latency = 5ms, .max_latency = 200ms}},
       {kSlowDisk, {.min_latency = 200ms, .max_latency = 2s}},
       {kFullDisk, {.available_bytes = 0}},
       {kHungDisk, {.is_hung = true}}});
  SimulatedDisk& disk = cluster_.get_node(node).get_disk();
  disk.set_faults(faults);
  coverage_.mark_point(point);
  if (simulation_.draw_bool(0.3) && disk.get_statistics().write_count > 0) {
    disk.flip_stored_bit();
    coverage_.mark_point(kCorruptStoredBlock);
    history_.may_have_corrupt_blocks = true;
  }
  is_disk_failing_ = true;
  record_excess_faults();
  schedule_repair(fmt::format("{} on node {}", get_name(point), node), [this, node] {
    is_disk_failing_ = false;
    if (cluster_.is_alive(node)) cluster_.get_node(node).get_disk().set_faults({});
  });
}

void FaultInjector::retire_node(NodeId id) {
  if (!cluster_.is_alive(id)) return;
  spdlog::info("fault: node {} reports a failed disk", id);
  SimulatedNode& node = cluster_.get_node(id);
  node.get_executor().post(
      [&node] { node.get_membership().report_disk_health({DiskState::kFailed}); });
}

void FaultInjector::start_migration() {
  const std::vector<NodeId> nodes = cluster_.get_live_nodes();
  const ShardId shard{
      static_cast<uint32_t>(simulation_.get_random_below(scenario_.cluster.shard_count))};
  const MigrationStep step{
      simulation_.draw_bool(0.3) ? MigrationAction::kHandOver : MigrationAction::kBegin,
      shard,
      {simulation_.draw_element(nodes),
       cluster_.get_latest_view().get_assignment(shard).backup.created}};
  SimulatedNode& node = cluster_.get_node(simulation_.draw_element(nodes));
  node.get_executor().post([&node, step] { node.get_membership().propose_migration_step(step); });
}

void FaultInjector::record_excess_faults() {
  const View& view = cluster_.get_latest_view();
  const bool has_two_members = view.get_member_count() == 2;
  // A node may crash just after the leader has chosen it as one of the last two members.
  if (has_two_members && has_dead_member()) history_.allow_data_loss();
  // Likewise, a domain may crash just before the eviction of a third one.
  has_crashed_domain_ = has_crashed_domain_ && has_dead_member();
  if (has_crashed_domain_ && count_domains(view, &View::is_member) < kMinDomainCount) {
    history_.allow_data_loss();
  }
  const bool is_disk_damaged = is_disk_failing_ || history_.may_have_corrupt_blocks;
  if (is_disk_damaged && (has_two_members || !is_protected(view))) {
    // The damaged copy may be the only one in reach, and the source of a backfill.
    history_.may_have_corrupt_blocks = true;
    history_.block_loss_tick = std::min(history_.block_loss_tick, history_.next_tick);
  }
}

bool FaultInjector::has_dead_member() const {
  const View& view = cluster_.get_latest_view();
  return std::ranges::any_of(view.get_members(), [&](NodeId member) {
    return !cluster_.is_alive(member) ||
           cluster_.get_node(member).get_incarnation() != view.get_incarnation(member);
  });
}

bool FaultInjector::is_crash_tolerable(NodeId node) const {
  const View& view = cluster_.get_latest_view();
  if (view.get_member_count() == 2 && view.is_member(node)) return false;
  return history_.crash_count == 0 || (is_protected(view) && !has_dead_member());
}

bool FaultInjector::is_domain_crash_tolerable() const {
  const View& view = cluster_.get_latest_view();
  return is_protected(view) && !has_dead_member() &&
         count_domains(view, &View::is_member) >= kMinDomainCount &&
         (!may_have_same_domain_shards_ || view.get_same_domain_shards().empty());
}

void FaultInjector::schedule_repair(std::string description, std::function<void()> repair,
                                    int duration_factor) {
  spdlog::info("fault: {}", description);
  const uint64_t repair_id = next_repair_id_++;
  repairs_[repair_id] = [description = std::move(description), repair = std::move(repair)] {
    spdlog::info("fault ended: {}", description);
    repair();
  };
  // The limits lie well below, near and well above the lease duration, and above the grace period.
  const auto limit = duration_factor * simulation_.draw_element<Duration>({20ms, 3s, 8s, 8s, 16s});
  simulation_.schedule_event(simulation_.get_random_duration(limit / 4, limit),
                             [this, repair_id] { run_repair(repair_id); });
}

void FaultInjector::run_repair(uint64_t repair_id) {
  const auto repair = repairs_.extract(repair_id);
  if (repair.empty()) return;
  repair.mapped()();
  start_burst_();
}

}  // namespace mayfly
