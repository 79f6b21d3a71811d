#pragma once

#include "replication/node_context.h"

namespace mayfly {

/// Reports the health of this node's disk to the leader, and tells the store whether the view has
/// retired the node. Never returns.
Task<> report_disk_health(const NodeContext& context);

}  // namespace mayfly
