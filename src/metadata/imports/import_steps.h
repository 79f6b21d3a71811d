#pragma once

// The requests with which an inode's primary imports one part. Each function returns once none of
// its requests is in flight. It fails with ENOSPC, with kNotServing if the term has ended, and
// otherwise with EIO. A stop of `demand` ends the background priority, also during a call.

#include <stop_token>

#include "metadata/protocol/import_records.h"

namespace mayfly {

/// Returns the end of the hole that follows the chunk, which may be empty.
Task<Result<uint64_t>> import_chunk(MetadataShard& shard, const Import& import,
                                    uint64_t chunk_index, std::stop_token demand);

/// Ignores errors of the source: the listing decides whether `name` exists or has failed.
Task<Status> import_name(MetadataShard& shard, const Import& directory, std::string name);

/// Imports all entries that it can, and adds a failure record for each other one.
Task<Status> import_directory(MetadataShard& shard, const Import& directory,
                              std::stop_token demand);

}  // namespace mayfly
