// The replacements of the calls whose appends FUSE alone would misplace or split.

#include "client/library/append.h"
#include "client/preload/interpose.h"
#include "frontend/fuse/mount/client_interface.h"

namespace mayfly::preload {
namespace {

using client::has_append_flag;
using client::write_vector;

/// Returns `write_segments()`, whose requests the daemon serves in `mode`. No signal handler may
/// write in between. Fails with EOPNOTSUPP where the daemon cannot do that.
ssize_t write_in_mode(int descriptor, AppendMode mode, auto write_segments) {
  const auto operation = [&]() -> ssize_t {
    if (::ioctl(descriptor, kSetAppendModeCommand, static_cast<long>(mode)) != 0) {
      return errno == ENOTTY ? client::kUseMount : -errno;
    }
    const ssize_t result = write_segments();
    const int error = errno;
    ::ioctl(descriptor, kSetAppendModeCommand, static_cast<long>(AppendMode::kDefault));
    return result < 0 ? -error : result;
  };
  return run_or_forward(true, operation, []() -> ssize_t {
    errno = EOPNOTSUPP;
    return -1;
  });
}

}  // namespace

MAYFLY_INTERPOSE(ssize_t, write, int descriptor, const void* buffer, size_t length) {
  return client::write_buffer(descriptor, buffer, length, [&](const void* bytes, size_t size) {
    return next_write(descriptor, bytes, size);
  });
}

MAYFLY_INTERPOSE(ssize_t, pwrite, int descriptor, const void* buffer, size_t length, off_t offset) {
  return client::write_buffer(descriptor, buffer, length, [&](const void* bytes, size_t size) {
    return next_pwrite(descriptor, bytes, size, offset);
  });
}
MAYFLY_ALIAS(pwrite64, pwrite);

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
  const AppendMode mode = is_append ? AppendMode::kAppend : AppendMode::kOverwrite;
  return (flags & (RWF_APPEND | kNoAppendFlag)) != 0 && is_append != has_append_flag(descriptor) &&
                 client::identify_store_file(descriptor)
             ? write_in_mode(descriptor, mode, write_segments)
             : write_segments();
}
MAYFLY_ALIAS(pwritev64v2, pwritev2);

}  // namespace mayfly::preload
