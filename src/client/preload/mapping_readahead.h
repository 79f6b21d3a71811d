#pragma once

// Reads the parts of a new mapping ahead that the process has used in its last two mappings. For a
// slab, the kernel's own readahead takes three requests in sequence, and three times the bytes.
// See journal/mapping-readahead.md.
//
// These functions keep errno, wait for no lock, and need no `CallScope`.

#include <sys/types.h>

#include <cstddef>

namespace mayfly::preload {

/// Follows the `mmap` of `length` bytes at `offset` of a store's file.
void start_mapping_readahead(void* address, size_t length, off_t offset);

/// Precedes a `munmap`.
void record_mapping_usage(const void* address, size_t length);

}  // namespace mayfly::preload
