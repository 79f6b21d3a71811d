#pragma once

// The addresses at which the process may have a writable shared mapping of a store's file. A read
// into one must use the mount: a copy in the process would be a store, which is not written back if
// it equals an outdated page. These functions take no lock, and keep errno.

#include <cstddef>

namespace mayfly::preload {

void record_shared_mapping(const void* address, size_t length);

/// May also return true for a range that has been unmapped, or that lies between two mappings.
bool may_overlap_shared_mapping(const void* address, size_t length);

}  // namespace mayfly::preload
