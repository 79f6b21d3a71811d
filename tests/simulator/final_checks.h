#pragma once

// Checks of a healed cluster without clients. They record their operations in `history`, so the
// history checks then compare the final state with everything that was acknowledged.

#include "simulator/checker/history.h"
#include "simulator/simulated_cluster.h"

namespace mayfly {

/// Checks that all nodes read the same tree, that no other inode exists, that the copies of each
/// shard are equal, and that deleting the tree frees its space.
Status check_final_state(SimulatedCluster& cluster, checker::History& history);

/// Reads on every node what is still readable after data loss.
void read_remaining_files(SimulatedCluster& cluster, checker::History& history);

}  // namespace mayfly
