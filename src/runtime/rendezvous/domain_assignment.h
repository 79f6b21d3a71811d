#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace mayfly {

/// Where the failure domains of a store come from.
enum class DomainSource : uint8_t {
  kBlocks,  ///< Up to eight blocks of consecutive hosts, or of the ranks on a single host.
  kSlurm,   ///< The leaf switches of Slurm's topology.
  kOption,  ///< --failure-domain.
};

/// What a daemon knows of its own position. Unknown names are empty.
struct NodeLocation {
  std::string host_name;
  std::string domain_name;  ///< From --failure-domain.
  std::string switch_name;
};

struct DomainAssignment {
  DomainSource source = DomainSource::kBlocks;
  std::vector<std::string> domain_names;  ///< By rank.
};

/// `locations` is indexed by rank, and all names of an excluded rank are empty. Such a rank gets a
/// block, which applies if it joins without a name from the store's source.
///
/// The switches are used only if the store can survive the loss of each: there are at least three,
/// and none has more than half of the ranks.
DomainAssignment assign_failure_domains(std::span<const NodeLocation> locations);

/// Returns the name that `source` gives to `location`, which may be empty.
std::string get_domain_name(const NodeLocation& location, DomainSource source);

}  // namespace mayfly
