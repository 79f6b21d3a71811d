#pragma once

// The delegations and file data that arrive with a listing.

#include "fs/api/client.h"
#include "metadata/namespace/listings.h"

namespace mayfly {

/// What a listing should bring besides its entries. By default that is nothing.
struct ListingPrefetch {
  uint32_t max_entry_count = 0;  ///< A listing with far more entries brings nothing.
  uint64_t max_file_size = 0;    ///< See `ListingGrantRequest`.
};

/// Sends `listing` to `primary` with the grant request of `prefetch`, whose count applies to this
/// message, and caches and exports what the reply grants.
Task<Result<ListShards::Reply>> list_with_grants(Client& client, NodeId primary, ListShards listing,
                                                 ListingPrefetch prefetch, RequestScope scope);

}  // namespace mayfly
