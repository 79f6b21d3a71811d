#pragma once

#include <string>
#include <string_view>

#include "daemon/control_messages.h"
#include "runtime/rendezvous/domain_assignment.h"

namespace mayfly {

/// Checks the value of --failure-domain: NAME, "ranks:N", "env:VARIABLE" or "file:PATH". Returns
/// EINVAL with the value otherwise.
Result<std::string> parse_domain_rule(std::string_view text);

/// Returns whether the valid `rule` is a NAME, which is the same for all daemons that get it.
bool is_domain_name(std::string_view rule);

/// Returns the switch or block next to the node, given SLURM_TOPOLOGY_ADDR and
/// SLURM_TOPOLOGY_ADDR_PATTERN. Returns an empty name without a topology.
std::string parse_leaf_switch(std::string_view address, std::string_view pattern);

/// Evaluates `rule`, which is valid or empty, and Slurm's variables for this daemon.
Result<NodeLocation> find_node_location(std::string_view rule, NodeId rank);

/// Returns the domain of a daemon at `location` that joins the store of `nodes` as `rank`: the one
/// that the store's source names, else that of its new host, else the rank's previous one.
std::string select_domain_for_join(const NodeTable& nodes, NodeId rank,
                                   const NodeLocation& location);

}  // namespace mayfly
