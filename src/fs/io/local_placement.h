#pragma once

// Decides which bytes of a new file get their first copy on the node that writes them, so that they
// cross the network once. See journal/local-placement.md.

#include "fs/api/client.h"

namespace mayfly {

/// Returns the local range to ask for before this node writes `range` of `file`, or nothing if the
/// placement should stay as it is. The result moves no byte that the node has begun to write.
std::optional<LocalRange> plan_local_range(const Client& client, const FileState& file,
                                           FileRange range);

}  // namespace mayfly
