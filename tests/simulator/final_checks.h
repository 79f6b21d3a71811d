#pragma once

// Checks of a healed cluster without clients. They record their operations in `history`, so the
// history checks then compare the final state with everything that was acknowledged.

#include "checker/history.h"
#include "simulator/simulated_cluster.h"

namespace mayfly {

/// Checks that all nodes read the same tree, that no other inode exists, that the copies of each
/// shard are equal, and that deleting the tree frees its space.
Status check_final_state(SimulatedCluster& cluster, checker::History& history);

/// Reads what is still readable after the loss of shards or of the quorum. For the survivor of two
/// in-sync nodes, checks that this is the whole tree.
Status check_remaining_files(SimulatedCluster& cluster, checker::History& history);

}  // namespace mayfly
