#pragma once

// Each FUSE request of a write is appended by itself, and holds a limited number of pages or parts
// of pages. These functions keep an append in one request. They need no `CallScope`.

#include <sys/mman.h>
#include <sys/uio.h>

#include "client/library/file.h"
#include "client/library/interrupted_calls.h"

namespace mayfly::client {

/// Keeps errno.
bool has_append_flag(int descriptor);

/// Returns the length of the `count` `segments` if they are a valid append to a store, and may fit
/// into one request only as one aligned buffer. Otherwise returns 0.
size_t get_joined_length(int descriptor, const iovec* segments, int count, bool is_append);

/// Returns `forward(segments, count)`, or its result for a joined copy. `is_append` is set for
/// RWF_APPEND.
ssize_t write_vector(int descriptor, const iovec* segments, int count, bool is_append,
                     auto forward) {
  const size_t length = get_joined_length(descriptor, segments, count, is_append);
  if (length == 0)
    return retry_interrupted_call(descriptor, [&] { return forward(segments, count); });
  const iovec joined = {
      ::mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), length};
  if (joined.iov_base == MAP_FAILED) return -1;
  auto* output = static_cast<std::byte*>(joined.iov_base);
  for (const iovec& segment : std::span(segments, count)) {
    output = std::copy_n(static_cast<const std::byte*>(segment.iov_base), segment.iov_len, output);
  }
  const ssize_t result = retry_interrupted_call(descriptor, [&] { return forward(&joined, 1); });
  ::munmap(joined.iov_base, length);
  return result;
}

/// As above for `forward(buffer, length)`.
ssize_t write_buffer(int descriptor, const void* buffer, size_t length, auto forward) {
  if (length <= kMaxIoSize - ::getpagesize())
    return retry_interrupted_call(descriptor, [&] { return forward(buffer, length); });
  const iovec segment = {const_cast<void*>(buffer), length};
  return write_vector(descriptor, &segment, 1, /*is_append=*/false, [&](const iovec* part, int) {
    return forward(part->iov_base, part->iov_len);
  });
}

}  // namespace mayfly::client
