// The replacements of the calls whose appends FUSE alone would misplace or split.

#include <fcntl.h>
#include <sys/mman.h>

#include <bit>

#include "client/file.h"
#include "client/user_memory.h"
#include "fuse/client_interface.h"
#include "preload/interpose.h"

namespace mayfly::preload {
namespace {

/// The kernel puts at least this many pages into a request.
constexpr size_t kMinRequestPageCount = 32;

bool has_append_flag(int descriptor) {
  const int saved_errno = errno;
  const int flags = ::fcntl(descriptor, F_GETFL);
  errno = saved_errno;
  return flags >= 0 && (flags & O_APPEND) != 0;
}

/// Returns the length of `segments` if they are valid, and may fit into one request only as one
/// buffer. Otherwise returns 0.
size_t get_joined_length(std::span<const iovec> segments) {
  if (!client::is_memory_readable(segments.data(), segments.size_bytes())) return 0;
  const int64_t length = client::get_transfer_length(segments);
  if (length <= 0 || std::cmp_greater(length, kMaxIoSize)) return 0;
  const size_t page_size = ::getpagesize();
  size_t page_count = 0;
  for (const iovec& segment : segments) {
    const size_t page_offset = std::bit_cast<uintptr_t>(segment.iov_base) % page_size;
    page_count += divide_rounding_up(page_offset + segment.iov_len, page_size);
  }
  const auto is_readable = [](const iovec& segment) {
    return client::is_memory_readable(segment.iov_base, segment.iov_len);
  };
  return page_count > kMinRequestPageCount && std::ranges::all_of(segments, is_readable) ? length
                                                                                         : 0;
}

/// Returns `forward(segments, count)`. Each segment takes a page of a FUSE request, and each
/// request is appended by itself, so this joins the segments of an append to a store.
ssize_t write_vector(int descriptor, const iovec* segments, int count, bool is_append,
                     auto forward) {
  const bool may_be_split = count > 1 && count <= IOV_MAX && client::has_mounts() &&
                            (is_append || has_append_flag(descriptor)) &&
                            client::identify_store_file(descriptor);
  const size_t length = may_be_split ? get_joined_length(std::span(segments, count)) : 0;
  if (length == 0) return forward(segments, count);
  const iovec joined = {
      ::mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), length};
  if (joined.iov_base == MAP_FAILED) return -1;
  auto* output = static_cast<std::byte*>(joined.iov_base);
  for (const iovec& segment : std::span(segments, count)) {
    output = std::copy_n(static_cast<const std::byte*>(segment.iov_base), segment.iov_len, output);
  }
  const ssize_t result = forward(&joined, 1);
  ::munmap(joined.iov_base, length);
  return result;
}

/// Returns `write_segments()`, whose requests the daemon appends. No signal handler may write in
/// between. Fails with EOPNOTSUPP where the daemon cannot do that.
ssize_t write_as_append(int descriptor, auto write_segments) {
  const auto operation = [&]() -> ssize_t {
    if (::ioctl(descriptor, kSetAppendModeCommand, 1L) != 0) {
      return errno == ENOTTY ? client::kUseMount : -errno;
    }
    const ssize_t result = write_segments();
    const int error = errno;
    ::ioctl(descriptor, kSetAppendModeCommand, 0L);
    return result < 0 ? -error : result;
  };
  return run_or_forward(true, operation, []() -> ssize_t {
    errno = EOPNOTSUPP;
    return -1;
  });
}

}  // namespace

MAYFLY_INTERPOSE(ssize_t, writev, int descriptor, const iovec* segments, int count) {
  return write_vector(descriptor, segments, count, /*is_append=*/false,
                      [&](const iovec* parts, int part_count) {
                        return next_writev(descriptor, parts, part_count);
                      });
}

MAYFLY_INTERPOSE(ssize_t, pwritev, int descriptor, const iovec* segments, int count, off_t offset) {
  return write_vector(descriptor, segments, count, /*is_append=*/false,
                      [&](const iovec* parts, int part_count) {
                        return next_pwritev(descriptor, parts, part_count, offset);
                      });
}
MAYFLY_ALIAS(pwritev64, pwritev);

/// A FUSE request has the flags of the descriptor, but not those of the call.
MAYFLY_INTERPOSE(ssize_t, pwritev2, int descriptor, const iovec* segments, int count, off_t offset,
                 int flags) {
  const bool is_append = (flags & RWF_APPEND) != 0;
  const auto write_segments = [&] {
    return write_vector(descriptor, segments, count, is_append,
                        [&](const iovec* parts, int part_count) {
                          return next_pwritev2(descriptor, parts, part_count, offset, flags);
                        });
  };
  return is_append && !has_append_flag(descriptor) && client::identify_store_file(descriptor)
             ? write_as_append(descriptor, write_segments)
             : write_segments();
}
MAYFLY_ALIAS(pwritev64v2, pwritev2);

}  // namespace mayfly::preload
