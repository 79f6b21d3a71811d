#pragma once

#include "base/block.h"
#include "fs/io/transfer_monitor.h"

namespace mayfly {

using ReadTask = Task<Result<BlockList>>;

/// The other copy of the data of a read.
struct AlternativeRead {
  NodeId node;
  ReadTask task;
};

/// Awaits `read`, which fetches `byte_count` bytes from the other node `peer`. If it is late and
/// the budget of `monitor` allows, `alternative` runs too. Returns the first success, or else the
/// error of `read`. The slower task outlives the call, so neither may refer to the caller's
/// variables.
ReadTask read_with_hedging(TransferMonitor& monitor, NodeId peer, uint64_t byte_count,
                           ReadTask read, std::optional<AlternativeRead> alternative);

}  // namespace mayfly
