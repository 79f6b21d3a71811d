#include "client/library/append.h"

#include <fcntl.h>

#include <bit>

#include "client/library/user_memory.h"

namespace mayfly::client {
namespace {

/// The kernel puts at least this many pages into a request.
constexpr size_t kMinRequestPageCount = 32;

}  // namespace

bool has_append_flag(int descriptor) {
  const int saved_errno = errno;
  const int flags = ::fcntl(descriptor, F_GETFL);
  errno = saved_errno;
  return flags >= 0 && (flags & O_APPEND) != 0;
}

size_t get_joined_length(int descriptor, const iovec* segments, int count, bool is_append) {
  if (count <= 0 || count > IOV_MAX || !has_mounts() ||
      !(is_append || has_append_flag(descriptor)) || !identify_store_file(descriptor) ||
      !is_memory_readable(segments, count * sizeof(iovec))) {
    return 0;
  }
  const std::span parts(segments, count);
  const int64_t length = get_transfer_length(parts);
  if (length <= 0 || std::cmp_greater(length, kMaxIoSize)) return 0;
  const size_t page_size = ::getpagesize();
  size_t page_count = 0;
  for (const iovec& segment : parts) {
    const size_t page_offset = std::bit_cast<uintptr_t>(segment.iov_base) % page_size;
    page_count += divide_rounding_up(page_offset + segment.iov_len, page_size);
  }
  const auto is_readable = [](const iovec& segment) {
    return client::is_memory_readable(segment.iov_base, segment.iov_len);
  };
  const size_t max_page_count = count == 1 ? kMaxIoSize / page_size : kMinRequestPageCount;
  return page_count > max_page_count && std::ranges::all_of(parts, is_readable) ? length : 0;
}

}  // namespace mayfly::client
