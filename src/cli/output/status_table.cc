#include "cli/output/status_table.h"

#include <algorithm>
#include <map>

#include <absl/strings/escaping.h>

#include "cli/output/text_output.h"

namespace mayfly {
namespace {

/// With the overview, the output fits on a terminal of 24 lines.
constexpr size_t kMaxRowCount = 12;
constexpr size_t kMaxRankRangeCount = 6;
constexpr uint64_t kProgressBarWidth = 20;

uint64_t compute_percentage(uint64_t part, uint64_t total) {
  return total == 0 ? 0 : part * 100 / total;
}

/// Returns a text such as "3,8-15". `ranks` must be ascending.
std::string format_rank_ranges(const std::vector<uint32_t>& ranks) {
  std::vector<std::string> ranges;
  for (auto first = ranks.begin(); first != ranks.end();) {
    auto last = first;
    while (last + 1 != ranks.end() && last[1] == *last + 1) ++last;
    ranges.push_back(first == last ? fmt::to_string(*first) : fmt::format("{}-{}", *first, *last));
    first = last + 1;
  }
  if (ranges.size() > kMaxRankRangeCount) {
    ranges.resize(kMaxRankRangeCount);
    ranges.emplace_back("...");
  }
  return fmt::to_string(fmt::join(ranges, ","));
}

std::string format_node_states(const StoreStatus& status) {
  std::map<NodeState, std::vector<uint32_t>> ranks_by_state;
  for (const NodeStatus& node : status.nodes) {
    ranks_by_state[node.state].push_back(node.description.rank.value);
  }
  std::string text =
      fmt::format("{} of {} ready", ranks_by_state[NodeState::kReady].size(), status.nodes.size());
  ranks_by_state.erase(NodeState::kReady);
  for (const auto& [state, ranks] : ranks_by_state) {
    text += fmt::format(", {} {} (rank {})", ranks.size(), get_state_name(state),
                        format_rank_ranges(ranks));
  }
  return text;
}

std::string format_protection(const StoreStatus& status) {
  if (status.unavailable_shard_count > 0) {
    return fmt::format("{} unavailable, {} with one copy",
                       format_count(status.unavailable_shard_count, "shard"),
                       status.under_replicated_shard_count - status.unavailable_shard_count);
  }
  if (status.state == StoreState::kReady) return "all data has two copies";
  if (status.state == StoreState::kReadOnly) return "one copy, on the last node";
  if (status.state == StoreState::kUnavailable) return "no node is serving";
  if (status.under_replicated_shard_count == 0) return "waiting for a node's recovery or eviction";
  for (const NodeStatus& node : status.nodes) {
    if (!node.is_member || node.report.failed_copy_count == 0) continue;
    return fmt::format("{} with one copy: the disk of rank {} has failed",
                       format_count(status.under_replicated_shard_count, "shard"),
                       node.description.rank);
  }
  const uint64_t done_count = status.reprotected_shard_count;
  const uint64_t total_count = done_count + status.under_replicated_shard_count;
  return fmt::format("re-protecting [{:.<{}}] {}%, {} of {} shards",
                     std::string(kProgressBarWidth * done_count / total_count, '#'),
                     kProgressBarWidth, compute_percentage(done_count, total_count), done_count,
                     total_count);
}

std::string format_domain_survival(const StoreStatus& status) {
  if (status.survives_domain_loss()) return "the store survives the loss of any one";
  const std::string prefix = "the store may not survive the loss of one: ";
  if (status.state != StoreState::kReady) return prefix + "it is not ready";
  if (const DomainStatus* domain = status.find_quorum_domain()) {
    return fmt::format("{}{} has {} of {} voters", prefix, absl::Utf8SafeCEscape(domain->name),
                       domain->voter_count, status.voter_count);
  }
  return fmt::format("{}both copies of {} are in one", prefix,
                     format_count(status.same_domain_shard_count, "shard"));
}

std::vector<std::string> make_row(const NodeStatus& node) {
  const NodeDescription& description = node.description;
  std::vector<std::string> row = {fmt::to_string(description.rank.value),
                                  std::string(get_state_name(node.state))};
  if (description.is_excluded()) return row;
  const NodeReport& report = node.report;
  for (const std::string& cell :
       {fmt::format("{}%", compute_percentage(report.used_bytes, report.capacity_bytes)),
        format_size(report.memory_used_bytes), format_size(report.disk_used_bytes)}) {
    row.push_back(node.has_replied() ? cell : "-");
  }
  row.insert(row.end(), {fmt::to_string(description.pid), description.supervisor.to_string(),
                         absl::Utf8SafeCEscape(description.host_name + ":" + description.mount),
                         absl::Utf8SafeCEscape(description.domain_name)});
  return row;
}

/// Returns at most `max_count` nodes, in rank order.
std::vector<const NodeStatus*> select_nodes(const StoreStatus& status, size_t max_count) {
  std::vector<const NodeStatus*> nodes;
  nodes.reserve(status.nodes.size());
  for (const NodeStatus& node : status.nodes) nodes.push_back(&node);
  std::ranges::sort(nodes, std::greater(), [](const NodeStatus* node) {
    const NodeReport& report = node->report;
    return std::tuple(node->state != NodeState::kReady,
                      compute_percentage(report.used_bytes, report.capacity_bytes),
                      report.used_bytes, -int64_t{node->description.rank.value});
  });
  nodes.resize(std::min(nodes.size(), max_count));
  std::ranges::sort(nodes, {}, [](const NodeStatus* node) { return node->description.rank; });
  return nodes;
}

}  // namespace

std::string format_status_overview(const StoreStatus& status) {
  const uint64_t used_bytes = status.sum_over_members(&NodeReport::used_bytes);
  const uint64_t capacity_bytes = status.sum_over_members(&NodeReport::capacity_bytes);
  return fmt::format(
      "state:   {} (epoch {}, {})\n"
      "nodes:   {}\n"
      "copies:  {}\n"
      "space:   {} of {} used ({}%); all copies: {} in memory, {} on disk\n"
      "domains: {} ({}); {}\n",
      get_state_name(status.state), status.epoch, format_count(status.eviction_count, "eviction"),
      format_node_states(status), format_protection(status), format_size(used_bytes),
      format_size(capacity_bytes), compute_percentage(used_bytes, capacity_bytes),
      format_size(status.sum_over_members(&NodeReport::memory_used_bytes)),
      format_size(status.sum_over_members(&NodeReport::disk_used_bytes)), status.domains.size(),
      get_source_name(status.domain_source), format_domain_survival(status));
}

std::string format_node_table(const StoreStatus& status, bool lists_all_nodes) {
  const auto nodes = select_nodes(status, lists_all_nodes ? status.nodes.size() : kMaxRowCount);
  std::vector<std::vector<std::string>> rows;
  rows.reserve(nodes.size());
  for (const NodeStatus* node : nodes) rows.push_back(make_row(*node));
  const std::vector<TableColumn> columns = {{"RANK", true},   {"STATE"},      {"USED", true},
                                            {"MEMORY", true}, {"DISK", true}, {"PID", true},
                                            {"ADDRESS"},      {"MOUNT"},      {"DOMAIN"}};
  std::string text = format_table(columns, std::move(rows));
  if (nodes.size() < status.nodes.size()) {
    text += fmt::format("({} of {} nodes: those not ready, then the fullest; --all lists all)\n",
                        nodes.size(), status.nodes.size());
  }
  return text;
}

}  // namespace mayfly
