#pragma once

// For the calls that the kernel serves with the size and the pages that it has cached.

#include <linux/aio_abi.h>

namespace mayfly::preload {

/// Revalidates a regular file of a store as `read` does. Sets errno only if it returns false.
bool revalidate_file(int descriptor);

/// As above, for the file of a call of `fcntl` that refers to its end.
bool revalidate_for_lock(int descriptor, int command, const void* argument);

/// As above, for the files that the `count` `requests` of `io_submit` read.
bool revalidate_for_reads(long count, iocb* const* requests);

}  // namespace mayfly::preload
