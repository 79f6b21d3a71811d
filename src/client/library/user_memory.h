#pragma once

#include <cstddef>

namespace mayfly::client {

// These return false if an access to `length` bytes at `address` would raise a signal. The caller
// then leaves its call to the kernel, which reports EFAULT. They need no `CallScope`, and keep
// errno.

bool is_memory_readable(const void* address, size_t length);
bool is_memory_writable(void* address, size_t length);

/// As `is_memory_writable`, but faster, for an output of 4 to 4,096 bytes. It changes some of them.
bool try_overwrite_memory(void* address, size_t length);

}  // namespace mayfly::client
