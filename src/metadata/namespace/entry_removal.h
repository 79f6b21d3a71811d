#pragma once

// Removing or replacing an entry with the consent of its inode's shard: that of a directory, which
// must be empty, or that of a file whose link count is kept in another shard.

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Returns whether removing `entry` takes a `RemoveEntryIntent`.
bool needs_removal_transaction(const MetadataShard& shard, const Entry& entry);

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const RemoveEntryIntent& intent);

/// For a sole survivor, which cannot finish a transaction: derives from the records of the deciding
/// shard what `name` refers to. `entry` is its prepared entry.
Task<Result<std::optional<Entry>>> derive_prepared_entry(MetadataShard& shard,
                                                         const EntryName& name, const Entry& entry);

/// Returns whether the inode's shard still counts `entry` as a name of its file.
Task<Result<bool>> is_entry_linked(MetadataShard& shard, const Entry& entry);

}  // namespace mayfly
