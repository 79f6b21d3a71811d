#pragma once

#include "storage/store.h"

namespace mayfly {

/// Moves the blocks in `range` from `source` to `target`, where `range` must be a hole. Both must
/// be copies in the same `Store`. The blocks keep their buffers and disk slots, so the move needs
/// no disk access and no space for their bytes.
void move_data(ShardStore& source, ShardStore& target, FileRange range);

}  // namespace mayfly
