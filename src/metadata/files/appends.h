#pragma once

// The ranges of appends.
//
// Invariant: a range is assigned only once the size covers the previous one. So an append that is
// delayed, refused or interrupted leaves no hole. The unstored part of a range is cancelled once
// its attempt has ended, and a node that returns from an eviction asks what became of its range.

#include "metadata/metadata_shard.h"
#include "metadata/protocol/growth_messages.h"

namespace mayfly {

Task<Result<AppendRange>> serve_request(MetadataOperation operation, const ReserveAppend& request);

/// Waits until the appends to `file` that are queued now have reached the head of their queue,
/// unless that stalls. It only lets requests be batched, so nothing may rely on it.
Task<> wait_for_queued_appends(MetadataShard& shard, FileId file);

void erase_append_state(const MetadataShard& shard, Mutation& mutation, FileId file);

}  // namespace mayfly
