#pragma once

// An index of a shard's damaged files, so that a job can fail without a walk over all inodes.

#include "metadata/records.h"

namespace mayfly {

/// Makes `mutation` add `file` to the index or remove it, if `was_damaged` and `is_damaged` differ.
void update_damage_index(Mutation& mutation, FileId file, bool was_damaged, bool is_damaged);

/// Adds the damaged files of `store` that have a name to `files`, until that has `max_count`.
void list_damaged_files(const ShardStore& store, size_t max_count, std::vector<FileId>& files);

}  // namespace mayfly
