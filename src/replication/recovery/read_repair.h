#pragma once

#include "replication/stream/primary_shard.h"

namespace mayfly {

/// Reads `range` and verifies it. Takes what is corrupt or unreadable from the backup, or from the
/// fallback copies of a syncing shard, and repairs the primary's copy with it. Returns EIO if no
/// member has a block intact. With `keeps_corrupt_blocks`, such a block is returned corrupt if the
/// primary can read it.
Task<Result<BlockList>> read_with_repair(const NodeContext& context, PrimaryShard& shard,
                                         FileRange range, bool keeps_corrupt_blocks = false);

}  // namespace mayfly
