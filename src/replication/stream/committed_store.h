#pragma once

#include "replication/stream/primary_shard.h"

namespace mayfly {

/// A read-only view of a primary's copy without its uncommitted mutations, for a sole survivor.
/// The other member may lack those, and a failover to it would revert them.
///
/// It follows later submissions and commits. `primary` must outlive it.
std::unique_ptr<ShardStore> create_committed_store(PrimaryShard& primary);

}  // namespace mayfly
