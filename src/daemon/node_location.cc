#include "daemon/node_location.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "daemon/options.h"
#include "daemon/system.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr size_t kMaxNameLength = 128;

/// Returns the parts before and after the first colon.
std::pair<std::string, std::string> split_rule(std::string_view rule) {
  return absl::StrSplit(std::string(rule), absl::MaxSplits(':', 1));
}

/// Returns 0 unless `text` is a number of ranks.
uint32_t parse_block_size(const std::string& text) {
  uint32_t rank_count = 0;
  return absl::SimpleAtoi(text, &rank_count) && rank_count <= kMaxNodeCount ? rank_count : 0;
}

Result<std::string> evaluate_rule(std::string_view rule, NodeId rank) {
  if (is_domain_name(rule)) return std::string(rule);
  const auto [kind, argument] = split_rule(rule);
  if (kind == "env") return get_variable(argument.c_str());
  if (kind == "file") return read_whole_file(argument);
  return fmt::format("block{}", rank.value / parse_block_size(argument));
}

}  // namespace

Result<std::string> parse_domain_rule(std::string_view text) {
  const auto [kind, argument] = split_rule(text);
  const bool is_valid = is_domain_name(text)
                            ? !text.empty()
                            : (kind == "ranks" && parse_block_size(argument) > 0) ||
                                  (kind == "env" && !argument.empty()) ||
                                  (kind == "file" && argument.starts_with('/'));
  if (is_valid) return std::string(text);
  return make_error(EINVAL,
                    "'{}' is not ranks:N with N from 1 to {}, env:VARIABLE, file:/PATH, or a name "
                    "without a colon",
                    text, kMaxNodeCount);
}

bool is_domain_name(std::string_view rule) { return rule.find(':') == std::string_view::npos; }

std::string parse_leaf_switch(std::string_view address, std::string_view pattern) {
  // The node's name, which comes last, may contain periods.
  const size_t switch_count = std::ranges::count(pattern, '.');
  const std::vector<std::string> names = absl::StrSplit(std::string(address), '.');
  return switch_count > 0 && switch_count < names.size() ? names[switch_count - 1] : "";
}

Result<NodeLocation> find_node_location(std::string_view rule, NodeId rank) {
  NodeLocation location{
      .host_name = get_local_host_name(),
      .switch_name = parse_leaf_switch(get_variable("SLURM_TOPOLOGY_ADDR"),
                                       get_variable("SLURM_TOPOLOGY_ADDR_PATTERN"))};
  if (rule.empty()) return location;
  Result<std::string> name = evaluate_rule(rule, rank);
  if (!name) {
    return make_error(name.get_code(), "--failure-domain {}: {}", rule,
                      name.get_error().to_string());
  }
  absl::StripAsciiWhitespace(&*name);
  if (name->empty() || name->size() > kMaxNameLength) {
    return make_error(EINVAL,
                      "--failure-domain {} gives a name of {} bytes on {}; expected 1 to {}", rule,
                      name->size(), location.host_name, kMaxNameLength);
  }
  location.domain_name = *std::move(name);
  return location;
}

std::string select_domain_for_join(const NodeTable& nodes, NodeId rank,
                                   const NodeLocation& location) {
  const NodeDescription& previous = nodes[rank.value];
  std::string name = get_domain_name(location, previous.domain_source);
  if (!name.empty()) return name;
  const auto is_neighbor = [&](const NodeDescription& node) {
    return node.host_name == location.host_name;
  };
  const auto is_remote = [&](const auto& node) {
    return !node.is_excluded() && !is_neighbor(node);
  };
  const auto neighbor = std::ranges::find_if(nodes, is_neighbor);
  const bool has_moved =
      !is_neighbor(previous) && neighbor != nodes.end() && std::ranges::any_of(nodes, is_remote);
  return has_moved ? neighbor->domain_name : previous.domain_name;
}

}  // namespace mayfly
