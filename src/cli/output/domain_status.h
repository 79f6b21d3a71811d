#pragma once

#include <string>
#include <vector>

#include "daemon/control_messages.h"

namespace mayfly {

struct DomainStatus {
  std::string name;
  std::vector<uint32_t> ranks;  ///< Ascending. Evicted ranks count, excluded ones do not.
  size_t voter_count = 0;
};

/// Returns the failure domains of `nodes`, in the order of their lowest ranks.
std::vector<DomainStatus> list_domains(const NodeTable& nodes, const std::vector<NodeId>& voters);

std::string_view get_source_name(DomainSource source);

}  // namespace mayfly
