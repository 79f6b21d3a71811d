#include "cli/output/store_status.h"

#include <algorithm>
#include <array>

#include "cli/exit_codes.h"
#include "cluster/placement/layout.h"

namespace mayfly {
namespace {

NodeState classify_node(const Result<NodeReport>& report, bool is_evicted) {
  if (!report)
    return is_process_gone(report.get_error()) ? NodeState::kDead : NodeState::kUnreachable;
  if (is_evicted) return NodeState::kJoining;
  if (!report->has_lease) return NodeState::kNoLease;
  return report->is_retired ? NodeState::kRetired : NodeState::kReady;
}

}  // namespace

std::string_view get_state_name(StoreState state) {
  constexpr std::array kNames = {"ready", "degraded", "read_only", "unavailable"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view get_state_name(NodeState state) {
  constexpr std::array kNames = {"ready",       "retired", "joining", "no_lease",
                                 "unreachable", "dead",    "excluded"};
  return kNames.at(static_cast<size_t>(state));
}

uint64_t StoreStatus::sum_over_members(uint64_t NodeReport::* field) const {
  uint64_t sum = 0;
  for (const NodeStatus& node : nodes) sum += node.is_member ? node.report.*field : 0;
  return sum;
}

const DomainStatus* StoreStatus::find_quorum_domain() const {
  const auto domain = std::ranges::find_if(
      domains, [this](const DomainStatus& entry) { return 2 * entry.voter_count >= voter_count; });
  return domain == domains.end() ? nullptr : &*domain;
}

bool StoreStatus::survives_domain_loss() const {
  return state == StoreState::kReady && same_domain_shard_count == 0 &&
         find_quorum_domain() == nullptr;
}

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
      .unavailable_shard_count = latest.unavailable_shard_count,
      .reprotected_shard_count = latest.reprotected_shard_count,
      .same_domain_shard_count = latest.same_domain_shard_count,
      .domain_source = nodes.front().domain_source,
      .domains = list_domains(nodes, latest.voters),
      .voter_count = latest.voters.size()};
  bool has_sole_survivor = false;
  for (const NodeDescription& node : nodes) {
    const Result<NodeReport>& report = reports[node.rank.value];
    const bool is_evicted = std::ranges::binary_search(latest.evicted_nodes, node.rank);
    status.nodes.push_back(
        {node, node.is_excluded() ? NodeState::kExcluded : classify_node(report, is_evicted),
         !is_evicted});
    if (!report) continue;
    status.nodes.back().report = *report;
    if (!is_evicted) status.under_replicated_shard_count += report->failed_copy_count;
    has_sole_survivor = has_sole_survivor || report->is_sole_survivor;
  }

  // Both holders of a shard may have counted it.
  status.under_replicated_shard_count =
      std::min<uint32_t>(status.under_replicated_shard_count, kShardsPerNode * nodes.size());
  const size_t ready_count = std::ranges::count_if(status.nodes, &NodeStatus::has_lease);
  if (latest.unavailable_shard_count > 0 || (ready_count == 0 && !has_sole_survivor)) {
    status.state = StoreState::kUnavailable;
  } else if (ready_count == 0) {
    status.state = StoreState::kReadOnly;
    // The view cannot drop the second last member.
    status.under_replicated_shard_count = kShardsPerNode * nodes.size();
  } else if (status.under_replicated_shard_count > 0 ||
             ready_count + latest.evicted_nodes.size() < nodes.size()) {
    status.state = StoreState::kDegraded;
  } else {
    status.state = StoreState::kReady;
  }
  return status;
}

size_t report_excluded_ranks(const NodeTable& nodes) {
  for (const NodeDescription& node : nodes) {
    if (node.is_excluded()) report_error({EIO, "excluded " + node.exclusion_cause}, 0);
  }
  return std::ranges::count_if(nodes, &NodeDescription::is_excluded);
}

}  // namespace mayfly
