#pragma once

#include "fs/namespace/listing_grants.h"

namespace mayfly {

/// Merges the replies of `shards` to `request`, which must have a `max_count`. Names hash evenly,
/// so each shard is asked for little more than its share. The page ends where the first reply does.
Task<Result<DirectoryPage>> fetch_sorted_entries(Client& client, std::span<const ShardId> shards,
                                                 ListEntries request, RequestScope scope,
                                                 ListingPrefetch prefetch = {});

/// See `FileSystem::read_sorted_entries`.
Task<Result<DirectoryPage>> list_sorted_entries(Client& client, FileId directory,
                                                const std::string& after_name, uint32_t max_count,
                                                RequestScope scope, ListingPrefetch prefetch = {});

/// Returns the shards that a listing of `directory` must visit. That needs no request if the node
/// holds a spread directory.
Task<Result<EntryShards>> get_entry_shards(Client& client, FileId directory, RequestScope scope);

}  // namespace mayfly
