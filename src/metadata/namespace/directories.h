#pragma once

// Directory inodes. A create touches no shared record, so `rmdir` cannot see it there. Instead a
// node must hold the directory to create in it, and `rmdir` drains the holders before it checks
// the entry shards.

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Adds `entry_shard` to those of `directory`, without a hold, and waits for the commit.
Task<Status> register_entry_shard(MetadataShard& shard, FileId directory, ShardId entry_shard);

Task<Result<GetDirectory::Reply>> serve_request(MetadataOperation operation,
                                                const GetDirectory& request);
Task<Result<AddEntryShard::Reply>> serve_request(MetadataOperation operation,
                                                 const AddEntryShard& request);
Task<Status> serve_request(MetadataOperation operation, const CheckEmpty& request);
Task<Status> serve_request(MetadataOperation operation, const FreeDirectory& request);

}  // namespace mayfly
