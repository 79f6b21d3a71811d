#pragma once

#include "replication/primary_shard.h"

namespace mayfly {

/// Reads `range` and verifies it. Takes what is corrupt or unreadable from the backup, or from the
/// fallback copies of a syncing shard, and repairs the primary's copy with it. Returns EIO if no
/// member has a block intact. If the primary can read such a block and `may_keep_corrupt_block`
/// returns true both before and after the search, it is returned corrupt instead.
Task<Result<BlockList>> read_with_repair(const NodeContext& context, PrimaryShard& shard,
                                         FileRange range,
                                         std::function<bool()> may_keep_corrupt_block = {});

}  // namespace mayfly
