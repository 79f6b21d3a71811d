#pragma once

// Decides which bytes of a new file get their first copy on the node that writes them, so that they
// cross the network once. See journal/local-placement.md.

#include "fs/api/client.h"

namespace mayfly {

/// Returns the local range to ask for before this node writes `range` of `file`, or nothing if the
/// placement should stay as it is. The result moves no byte that the node has begun to write.
std::optional<LocalRange> plan_local_range(const Client& client, const FileState& file,
                                           FileRange range);

/// Records that this node is about to write `range`.
void record_write_range(const Layout& layout, FileActivity& activity, FileRange range);

/// Returns the local range with which to create a file in `shard`, if the node's last files in
/// `directory` had equal ones. It saves requests, and a wrong prediction costs only time.
std::optional<LocalRange> predict_local_range(Client& client, FileId directory, ShardId shard);

/// Gives `predict_local_range` the writes of `file`, whose last writable handle is being released.
void record_write_pattern(Client& client, const FileState& file);

}  // namespace mayfly
