#pragma once

// The damage marks of inodes, and an index of them, so that a job can fail without a walk over all
// inodes.
//
// Programs ignore the result of `close`. So a file that is read after a failed writeback, whose
// error no sync has returned, may have put wrong bytes into other files. It stays in the index even
// after it has been emptied or freed.

#include "metadata/protocol/records.h"

namespace mayfly {

/// Applies the damage marks in `change`, which `sender` has requested, to `inode` and the index.
/// With `is_emptied`, `change` has truncated the file to 0.
void apply_damage_change(Mutation& mutation, FileId file, Inode& inode,
                         const AttributeChange& change, NodeId sender, bool is_emptied);

/// Updates the index for a `mutation` that erases `inode`.
void erase_damage_record(Mutation& mutation, FileId file, const Inode& inode);

/// Adds the files of `store` that fail the job to `files`, until that has `max_count`.
void list_damaged_files(const ShardStore& store, size_t max_count, std::vector<FileId>& files);

}  // namespace mayfly
