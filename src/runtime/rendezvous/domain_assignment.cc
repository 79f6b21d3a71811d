#include "runtime/rendezvous/domain_assignment.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>

namespace mayfly {
namespace {

/// A store that is 7/8 full still has the space to re-protect one block.
constexpr size_t kBlockCount = 8;
/// Of two domains, one has at least half of the voters.
constexpr size_t kMinSwitchCount = 3;

bool is_excluded(const NodeLocation& location) { return location.host_name.empty(); }

DomainSource select_source(std::span<const NodeLocation> locations) {
  if (!locations.front().domain_name.empty()) return DomainSource::kOption;
  std::map<std::string_view, size_t> rank_counts;
  size_t included_count = 0;
  size_t max_rank_count = 0;
  for (const NodeLocation& location : locations) {
    if (is_excluded(location)) continue;
    if (location.switch_name.empty()) return DomainSource::kBlocks;
    ++included_count;
    max_rank_count = std::max(max_rank_count, ++rank_counts[location.switch_name]);
  }
  const bool is_usable =
      rank_counts.size() >= kMinSwitchCount && 2 * max_rank_count <= included_count;
  return is_usable ? DomainSource::kSlurm : DomainSource::kBlocks;
}

/// Returns the block of each rank. Unless all ranks are on one host, no host spans two blocks.
std::vector<size_t> assign_blocks(std::span<const NodeLocation> locations) {
  std::map<std::string_view, size_t> host_indexes;
  for (const NodeLocation& location : locations) {
    if (!is_excluded(location)) host_indexes.emplace(location.host_name, host_indexes.size());
  }
  const bool has_one_host = host_indexes.size() == 1;
  const size_t unit_count = has_one_host ? locations.size() : host_indexes.size();
  const size_t block_count = std::min(kBlockCount, unit_count);
  size_t unused_block = block_count;
  std::vector<size_t> blocks;
  for (const NodeLocation& location : locations) {
    if (has_one_host || !is_excluded(location)) {
      const size_t unit = has_one_host ? blocks.size() : host_indexes.at(location.host_name);
      blocks.push_back(unit * block_count / unit_count);
    } else {
      blocks.push_back(unused_block < kBlockCount ? unused_block++ : blocks.back());
    }
  }
  return blocks;
}

}  // namespace

DomainAssignment assign_failure_domains(std::span<const NodeLocation> locations) {
  DomainAssignment assignment{select_source(locations)};
  const std::vector<size_t> blocks = assign_blocks(locations);
  for (size_t rank = 0; rank < locations.size(); ++rank) {
    const std::string name = get_domain_name(locations[rank], assignment.source);
    assignment.domain_names.push_back(name.empty() ? fmt::format("block{}", blocks[rank]) : name);
  }
  return assignment;
}

std::string get_domain_name(const NodeLocation& location, DomainSource source) {
  if (source == DomainSource::kOption) return location.domain_name;
  return source == DomainSource::kSlurm ? location.switch_name : "";
}

}  // namespace mayfly
