#pragma once

// Reads through the kernel, which drops the error of a call that has already read some bytes. See
// journal/bugs/mount-fenced-read-is-short.md. These functions need no `CallScope`.

#include <sys/uio.h>

#include <span>

#include "client/library/interrupted_calls.h"

namespace mayfly::client {

/// Returns `byte_count`, the positive result of a read into `segments` at `offset` or at the file
/// offset. If it is short because of a store's error, restores the file offset and fails instead.
ssize_t check_read_count(int descriptor, std::span<const iovec> segments,
                         std::optional<int64_t> offset, ssize_t byte_count);

/// Returns `system_call()`, which makes such a read, in libc's convention.
ssize_t read_through_kernel(int descriptor, const iovec* segments, int segment_count,
                            std::optional<int64_t> offset, auto system_call) {
  const ssize_t result = retry_interrupted_call(descriptor, system_call);
  return result <= 0
             ? result
             : check_read_count(descriptor, std::span(segments, segment_count), offset, result);
}

}  // namespace mayfly::client
