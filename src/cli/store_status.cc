#include "cli/store_status.h"

#include <algorithm>
#include <array>

#include <nlohmann/json.hpp>

#include "placement/layout.h"

namespace mayfly {
namespace {

std::string_view get_state_name(StoreState state) {
  constexpr std::array kNames = {"ready", "degraded", "read_only", "unavailable"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view get_state_name(NodeState state) {
  constexpr std::array kNames = {"ready", "joining", "no_lease", "unreachable", "dead", "excluded"};
  return kNames.at(static_cast<size_t>(state));
}

std::string format_byte_count(uint64_t bytes) {
  const bool is_large = bytes >= kGiB;
  return fmt::format("{:.1f} {}",
                     static_cast<double>(bytes) / static_cast<double>(is_large ? kGiB : kMiB),
                     is_large ? "GiB" : "MiB");
}

NodeState classify_node(const Result<NodeReport>& report, bool is_evicted) {
  if (!report)
    return is_process_gone(report.get_error()) ? NodeState::kDead : NodeState::kUnreachable;
  if (is_evicted) return NodeState::kJoining;
  return report->has_lease ? NodeState::kReady : NodeState::kNoLease;
}

}  // namespace

StoreStatus query_store_status(const StoreAccess& store) {
  std::vector<Address> addresses(store.nodes.size());
  std::ranges::transform(store.nodes, addresses.begin(), &NodeDescription::get_control_address);
  return summarize_reports(store.nodes, call_servers(addresses, store.secret, GetNodeReport{}, {}));
}

StoreStatus summarize_reports(const NodeTable& nodes,
                              const std::vector<Result<NodeReport>>& reports) {
  NodeReport latest;
  for (const Result<NodeReport>& report : reports) {
    if (report && report->epoch > latest.epoch) latest = *report;
  }
  StoreStatus status{
      .epoch = latest.epoch,
      .eviction_count = latest.eviction_count,
      .under_replicated_shard_count = latest.syncing_shard_count + latest.unavailable_shard_count,
      .unavailable_shard_count = latest.unavailable_shard_count};
  bool has_sole_survivor = false;
  for (const NodeDescription& node : nodes) {
    const Result<NodeReport>& report = reports[node.rank.value];
    const bool is_evicted = std::ranges::binary_search(latest.evicted_nodes, node.rank);
    status.nodes.push_back(
        {node, node.is_excluded() ? NodeState::kExcluded : classify_node(report, is_evicted)});
    if (!report) continue;
    status.nodes.back().memory_used_bytes = report->memory_used_bytes;
    status.nodes.back().disk_used_bytes = report->disk_used_bytes;
    status.nodes.back().counters = report->counters;
    has_sole_survivor = has_sole_survivor || report->is_sole_survivor;
  }

  const size_t ready_count =
      std::ranges::count(status.nodes, NodeState::kReady, &NodeStatus::state);
  if (latest.unavailable_shard_count > 0 || (ready_count == 0 && !has_sole_survivor)) {
    status.state = StoreState::kUnavailable;
  } else if (ready_count == 0) {
    status.state = StoreState::kReadOnly;
    // The view cannot drop the second last member.
    status.under_replicated_shard_count = kShardsPerNode * nodes.size();
  } else if (latest.syncing_shard_count > 0 ||
             ready_count + latest.evicted_nodes.size() < nodes.size()) {
    status.state = StoreState::kDegraded;
  } else {
    status.state = StoreState::kReady;
  }
  return status;
}

size_t report_excluded_ranks(const NodeTable& nodes) {
  for (const NodeDescription& node : nodes) {
    if (node.is_excluded()) fmt::print(stderr, "mayfly: excluded {}\n", node.exclusion_cause);
  }
  return std::ranges::count_if(nodes, &NodeDescription::is_excluded);
}

std::string format_status_table(const StoreStatus& status) {
  constexpr std::string_view kRow = "{:>4}  {:<11}  {:>10}  {:>10}  {:>10}  {:>7}  {:<21}  {}\n";
  std::string text =
      fmt::format("state: {}\nepoch: {}\nshards: {} under-replicated, {} unavailable\n\n",
                  get_state_name(status.state), status.epoch, status.under_replicated_shard_count,
                  status.unavailable_shard_count);
  text += fmt::format(kRow, "RANK", "STATE", "MEMORY", "LIMIT", "DISK", "PID", "ADDRESS", "MOUNT");
  for (const auto& [node, state, memory_used_bytes, disk_used_bytes, counters] : status.nodes) {
    text += fmt::format(
        kRow, node.rank.value, get_state_name(state), format_byte_count(memory_used_bytes),
        format_byte_count(node.memory_limit_bytes), format_byte_count(disk_used_bytes), node.pid,
        node.supervisor.to_string(), node.host_name + ":" + node.mount);
  }
  return text;
}

std::string format_status_json(const StoreStatus& status) {
  using Json = nlohmann::ordered_json;
  Json nodes = Json::array();
  for (const auto& [node, state, memory_used_bytes, disk_used_bytes, counters] : status.nodes) {
    nodes.push_back({{"rank", node.rank.value},
                     {"state", get_state_name(state)},
                     {"pid", node.pid},
                     {"mount", node.mount},
                     {"memory_used_bytes", memory_used_bytes},
                     {"memory_limit_bytes", node.memory_limit_bytes},
                     {"disk_used_bytes", disk_used_bytes},
                     {"requests_served", counters.requests_served},
                     {"reprotection_sent_bytes", counters.reprotection_sent_bytes},
                     {"reprotection_received_bytes", counters.reprotection_received_bytes},
                     {"host", node.host_name},
                     {"address", node.supervisor.to_string()},
                     {"supervisor_pid", node.supervisor_pid}});
  }
  const Json object = {{"state", get_state_name(status.state)},
                       {"epoch", status.epoch.value},
                       {"evictions", status.eviction_count},
                       {"under_replicated_shards", status.under_replicated_shard_count},
                       {"unavailable_shards", status.unavailable_shard_count},
                       {"nodes", nodes}};
  return object.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace mayfly
