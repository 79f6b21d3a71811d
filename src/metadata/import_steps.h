#pragma once

// The requests with which an inode's primary imports one part. Each function returns once none of
// its requests is in flight. It fails with ENOSPC, with kNotServing if the term has ended, and
// otherwise with EIO. `is_demanded` may become true during a call.

#include "metadata/import_records.h"

namespace mayfly {

Task<Status> import_chunk(MetadataShard& shard, const Import& import, uint64_t chunk_index,
                          const bool& is_demanded);

/// Ignores errors of the source: the listing decides whether `name` exists or has failed.
Task<Status> import_name(MetadataShard& shard, const Import& directory, std::string name);

/// Imports all entries that it can, and adds a failure record for each other one.
Task<Status> import_directory(MetadataShard& shard, const Import& directory,
                              const bool& is_demanded);

}  // namespace mayfly
