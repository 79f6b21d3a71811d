#pragma once

// Reads the parts of a new mapping ahead that the process has used in its last two mappings. For a
// slab, the kernel's own readahead takes three requests in sequence, and three times the bytes.
// See journal/mapping-readahead.md.
//
// These functions keep errno, and need no `CallScope`.

#include "client/library/private_descriptor.h"

namespace mayfly::preload {

/// Follows the `mmap` of `length` bytes at `offset` of a store's `file`. The daemon learns of the
/// used parts if that is on a read mount, and then reads those of the following files.
void start_mapping_readahead(void* address, size_t length, off_t offset,
                             client::InodeIdentity file);

/// Precedes a `munmap`.
void record_mapping_usage(const void* address, size_t length);

}  // namespace mayfly::preload
