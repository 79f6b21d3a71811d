#pragma once

#include "cli/output/store_status.h"

namespace mayfly {

/// Returns the lines about the whole store.
std::string format_status_overview(const StoreStatus& status);

/// Returns a row for each node. Unless `lists_all_nodes`, a large store gets rows only for some
/// nodes: those that are not ready, then the fullest.
std::string format_node_table(const StoreStatus& status, bool lists_all_nodes);

}  // namespace mayfly
