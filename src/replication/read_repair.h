#pragma once

#include "replication/primary_shard.h"

namespace mayfly {

/// Reads `range` and verifies it. Takes what is corrupt or unreadable from the backup, or from the
/// fallback copies of a syncing shard, and repairs the primary's copy with it. Returns EIO if no
/// member has a block intact; with `keeps_corrupt_blocks`, only if the primary cannot read it.
Task<Result<BlockList>> read_with_repair(const NodeContext& context, PrimaryShard& shard,
                                         FileRange range, bool keeps_corrupt_blocks = false);

}  // namespace mayfly
