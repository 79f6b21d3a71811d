#pragma once

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Returns ECANCELED unless `entry`, whose file the caller has latched, satisfies `condition`.
/// Does not suspend if `entry` is absent.
Task<Status> check_condition(MetadataShard& shard, const std::optional<Entry>& entry,
                             const EntryCondition& condition);

/// Fails with kConflict unless `requester` has its lease id and still awaits `change_id`. So a
/// change that has returned EIO precedes each later use of its name, or never takes effect.
/// The caller holds the latch of `replaced`.
Task<Status> confirm_change(MetadataShard& shard, LeasedNode requester, uint64_t change_id,
                            const std::optional<Entry>& replaced);

}  // namespace mayfly
