// The replacements of the `write` family. A call uses shared memory if it can, and otherwise keeps
// FUSE from misplacing or splitting an append.

#include "client/library/append.h"
#include "client/library/user_memory.h"
#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"
#include "frontend/fuse/mount/client_interface.h"

namespace mayfly::preload {
namespace {

using client::has_append_flag;
using client::write_vector;

/// Returns `write_to_mount()`, whose requests the daemon serves in `mode`. No signal handler may
/// write in between. Fails with EOPNOTSUPP where the daemon cannot do that.
ssize_t write_in_mode(int descriptor, AppendMode mode, auto write_to_mount) {
  const auto operation = [&]() -> ssize_t {
    if (::ioctl(descriptor, kSetAppendModeCommand, static_cast<long>(mode)) != 0) {
      return errno == ENOTTY ? client::kUseMount : -errno;
    }
    const ssize_t result = write_to_mount();
    const int error = errno;
    ::ioctl(descriptor, kSetAppendModeCommand, static_cast<long>(AppendMode::kDefault));
    return result < 0 ? -error : result;
  };
  return run_or_forward(true, operation, []() -> ssize_t {
    errno = EOPNOTSUPP;
    return -1;
  });
}

/// Returns the result of `operation`, or of `forward()` if that is `kUseMount`.
ssize_t run_write(int descriptor, std::optional<int64_t> offset, auto operation, auto forward) {
  if (!is_tracked(descriptor)) return forward();
  ::pthread_testcancel();
  return run_or_forward(
      true, operation, [&] { return offset ? forward() : use_kernel_offset(descriptor, forward); });
}

/// `forward` takes a buffer and its length.
ssize_t run_buffer_write(int descriptor, const void* buffer, size_t length,
                         std::optional<int64_t> offset, auto forward) {
  const iovec segment = {const_cast<void*>(buffer), length};
  return run_write(
      descriptor, offset, [&] { return write_segments(descriptor, {&segment, 1}, offset); },
      [&] { return client::write_buffer(descriptor, buffer, length, forward); });
}

/// `forward` takes an I/O vector and its count. `flags` are those of `pwritev2`.
ssize_t run_vector_write(int descriptor, const iovec* segments, int count,
                         std::optional<int64_t> offset, int flags, auto forward) {
  const auto operation = [&]() -> int64_t {
    if (flags != 0 || count < 0 || count > IOV_MAX ||
        !client::is_memory_readable(segments, count * sizeof(iovec))) {
      return client::kUseMount;
    }
    return write_segments(descriptor, std::span(segments, count), offset);
  };
  const bool is_append = (flags & RWF_APPEND) != 0;
  const auto write_to_mount = [&] {
    return write_vector(descriptor, segments, count, is_append, forward);
  };
  // A FUSE request has the flags of the descriptor, but not those of the call.
  return run_write(descriptor, offset, operation, [&] {
    return (flags & (RWF_APPEND | kNoAppendFlag)) != 0 &&
                   is_append != has_append_flag(descriptor) &&
                   client::identify_store_file(descriptor)
               ? write_in_mode(descriptor, is_append ? AppendMode::kAppend : AppendMode::kOverwrite,
                               write_to_mount)
               : write_to_mount();
  });
}

}  // namespace

MAYFLY_INTERPOSE(ssize_t, write, int descriptor, const void* buffer, size_t length) {
  return run_buffer_write(descriptor, buffer, length, {}, [&](const void* bytes, size_t size) {
    return next_write(descriptor, bytes, size);
  });
}

MAYFLY_INTERPOSE(ssize_t, pwrite, int descriptor, const void* buffer, size_t length, off_t offset) {
  return run_buffer_write(descriptor, buffer, length, offset, [&](const void* bytes, size_t size) {
    return next_pwrite(descriptor, bytes, size, offset);
  });
}
MAYFLY_ALIAS(pwrite64, pwrite);

MAYFLY_INTERPOSE(ssize_t, writev, int descriptor, const iovec* segments, int count) {
  return run_vector_write(descriptor, segments, count, {}, /*flags=*/0,
                          [&](const iovec* parts, int part_count) {
                            return next_writev(descriptor, parts, part_count);
                          });
}

MAYFLY_INTERPOSE(ssize_t, pwritev, int descriptor, const iovec* segments, int count, off_t offset) {
  return run_vector_write(descriptor, segments, count, offset, /*flags=*/0,
                          [&](const iovec* parts, int part_count) {
                            return next_pwritev(descriptor, parts, part_count, offset);
                          });
}
MAYFLY_ALIAS(pwritev64, pwritev);

MAYFLY_INTERPOSE(ssize_t, pwritev2, int descriptor, const iovec* segments, int count, off_t offset,
                 int flags) {
  const std::optional<int64_t> position = offset == -1 ? std::nullopt : std::optional(offset);
  return run_vector_write(descriptor, segments, count, position, flags,
                          [&](const iovec* parts, int part_count) {
                            return next_pwritev2(descriptor, parts, part_count, offset, flags);
                          });
}
MAYFLY_ALIAS(pwritev64v2, pwritev2);

}  // namespace mayfly::preload
