#include "cli/output/domain_status.h"

#include <algorithm>
#include <array>
#include <map>

namespace mayfly {

std::vector<DomainStatus> list_domains(const NodeTable& nodes, const std::vector<NodeId>& voters) {
  std::vector<DomainStatus> domains;
  std::map<std::string_view, size_t> indexes;
  for (const NodeDescription& node : nodes) {
    if (node.is_excluded()) continue;
    const auto [entry, is_new] = indexes.emplace(node.domain_name, domains.size());
    if (is_new) domains.push_back({node.domain_name});
    DomainStatus& domain = domains[entry->second];
    domain.ranks.push_back(node.rank.value);
    domain.voter_count += std::ranges::count(voters, node.rank);
  }
  return domains;
}

std::string_view get_source_name(DomainSource source) {
  constexpr std::array kNames = {"blocks", "slurm", "option"};
  return kNames.at(static_cast<size_t>(source));
}

}  // namespace mayfly
