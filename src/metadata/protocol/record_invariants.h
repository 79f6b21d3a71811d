#pragma once

#include "replication/stream/mutation.h"

namespace mayfly {

/// Returns EIO if applying `mutation` to `store` would violate an invariant of the inodes, the link
/// records or the serial number. The primary calls it before it submits any mutation.
Status verify_record_changes(const ShardStore& store, const Mutation& mutation);

}  // namespace mayfly
