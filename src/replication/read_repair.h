#pragma once

#include "replication/primary_shard.h"

namespace mayfly {

/// Reads `range` and verifies it. Takes what is corrupt or unreadable from the backup, and repairs
/// the primary's copy with it. Returns EIO if no in-sync copy has the range intact.
Task<Result<BlockList>> read_with_repair(const NodeContext& context, PrimaryShard& shard,
                                         FileRange range);

}  // namespace mayfly
