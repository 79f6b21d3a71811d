#pragma once

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Returns ECANCELED unless `entry`, whose file the caller has latched, satisfies `condition`.
/// Does not suspend if `entry` is absent.
Task<Status> check_condition(MetadataShard& shard, const std::optional<Entry>& entry,
                             const EntryCondition& condition);

}  // namespace mayfly
