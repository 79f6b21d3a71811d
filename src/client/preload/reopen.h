#pragma once

// The client's side of frontend/fuse/mount/reopen_interface.h. These functions keep errno, take no
// lock, and are no cancellation points.

namespace mayfly::preload {

/// Returns a new descriptor of the same open file that uses the page cache, or -1 if `descriptor`
/// must be mapped itself. The close of the result releases no lock.
int open_mapping_descriptor(int descriptor);

/// Makes `descriptor`, which has just been opened and is a regular file of a store, bypass the page
/// cache. It stays unchanged if no other descriptor is free.
void replace_by_direct_descriptor(int descriptor);

}  // namespace mayfly::preload
