#pragma once

// The mtime and ctime of a directory.
//
// A change of an entry touches no record of its directory. Instead the node registers as an *entry
// writer* (`AddEntryShard`), applies its changes to its own copy of the times, and publishes them
// at intervals. Publishing recalls nothing: a delegation covers the times of a directory only for
// `kDirectoryTimesTimeout`. So the cost depends on the number of nodes, not on that of changes.
//
// The eviction of an entry writer counts as a change, because it may have had unpublished ones.
// Setting the mtime begins a generation, which voids the changes that were completed before, and
// those of leases that have ended.

#include "metadata/metadata_shard.h"
#include "metadata/namespace/entry_changes.h"

namespace mayfly {

struct PublishEntryChanges {
  MAYFLY_SHARD_REQUEST("metadata.publish_entry_changes", kMetadata, kMutate);
  using Reply = InodeState;

  FileId directory;
  std::optional<EntryChanges> changes;
  bool removes_writer = false;  ///< Ends the registrations of the sender's earlier requests.
};

Task<Result<InodeState>> serve_request(MetadataOperation operation,
                                       const PublishEntryChanges& request);

/// Makes a node publish its completed changes of the entries of `directory` now.
struct FlushEntryChanges {
  static constexpr std::string_view kName = "metadata.flush_entry_changes";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  FileId directory;
};

/// Makes the times of `directory` cover all completed changes. Fails with kConflict if an entry
/// writer does not answer. Does nothing for another type of file.
Task<Status> collect_entry_changes(MetadataShard& shard, FileId directory);

/// Registers the sender of `request` in `directory`.
void add_entry_writer(Inode& directory, const RequestId& request);

/// Sets the times of `directory` if entry writers have been evicted, and stores it without them.
Status remove_evicted_entry_writers(MetadataShard& shard, FileId file, Inode& directory);

/// Voids the unpublished changes of `directory`. The caller has recalled its delegations.
void begin_times_generation(Inode& directory);

}  // namespace mayfly
