#pragma once

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Makes `mutation` store `intent`. After submitting it, pass the result to `start_intent`.
TransactionId add_intent(MetadataShard& shard, Mutation& mutation, const Intent& intent);

/// Runs the stored intent in the background, once it is committed. An intent may replace itself by
/// its next stage, and ends by erasing itself. Does nothing without a `transaction`.
void start_intent(MetadataShard& shard, std::optional<TransactionId> transaction);

std::vector<TransactionId> list_intents(const MetadataShard& shard);

/// Starts the intents that earlier primaries have left.
void resume_intents(MetadataShard& shard);

/// Ends an intent that has no other effect on its shard.
Status erase_intent(MetadataShard& shard, TransactionId transaction);

/// Beside a possible survivor, even a closed file is freed only by its orphan's first poll. Waits
/// for those that have been started, so that a write after an unlink finds the space.
Task<> wait_for_first_polls(MetadataShard& shard);

}  // namespace mayfly
