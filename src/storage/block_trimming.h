#pragma once

#include "base/block.h"

namespace mayfly {

/// Gives each of `blocks` a buffer with only its visible bytes. A corrupt block stays corrupt.
///
/// The extents of a split block share one buffer on this node. A frame carries a buffer for each
/// block, so without trimming they would take a multiple of their size there and on the receiver.
void trim_blocks(std::span<Block> blocks);

}  // namespace mayfly
