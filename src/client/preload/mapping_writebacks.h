#pragma once

// Before Linux 6.16, `munmap` and exit only queue the writeback of a mapping, so another node could
// miss its stores. These functions wait for it, as later kernels do, and do nothing on those. They
// take no lock, and keep errno.

#include <cstddef>

#include "client/library/private_descriptor.h"

namespace mayfly::preload {

/// Follows the creation of a writable shared mapping of `file`, which is in a store.
void track_writable_mapping(const void* address, size_t length, client::InodeIdentity file);

/// Follows an `mremap` of the mapping at `address`.
void track_moved_mapping(const void* address, const void* new_address, size_t new_length);

/// Precedes the removal of the mappings in a range.
void write_back_mappings(const void* address, size_t length);

}  // namespace mayfly::preload
