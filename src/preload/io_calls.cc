// The replacements of the calls that read or change an open file.

#include <sys/file.h>

#include "fuse/client_interface.h"
#include "preload/descriptor_io.h"
#include "preload/interpose.h"
#include "preload/placeholders.h"

namespace mayfly::preload {
namespace {

using enum Direction;

/// `run_or_forward` for a call that is a cancellation point.
auto run_cancellable(int descriptor, auto operation, auto forward) {
  if (!is_tracked(descriptor)) return forward();
  ::pthread_testcancel();
  return run_or_forward(true, operation, forward);
}

ssize_t transfer_vector(int descriptor, Direction direction, const iovec* segments, int count,
                        std::optional<int64_t> offset, auto forward) {
  const auto operation = [&]() -> int64_t {
    if (count < 0 || count > IOV_MAX) return -EINVAL;
    if (segments == nullptr && count > 0) return -EFAULT;
    return transfer_segments(descriptor, direction, std::span(segments, count), offset);
  };
  return run_cancellable(descriptor, operation, forward);
}

ssize_t transfer_buffer(int descriptor, Direction direction, const void* buffer, size_t length,
                        std::optional<int64_t> offset, auto forward) {
  const iovec segment = {const_cast<void*>(buffer), length};
  return transfer_vector(descriptor, direction, &segment, 1, offset, forward);
}

/// For `preadv2` and `pwritev2`.
ssize_t transfer_with_flags(int descriptor, Direction direction, const iovec* segments, int count,
                            off_t offset, int flags, auto& next) {
  const auto forward = [&] { return next(descriptor, segments, count, offset, flags); };
  if (flags != 0) {
    materialize_descriptor(descriptor);
    return forward();
  }
  return transfer_vector(descriptor, direction, segments, count,
                         offset == -1 ? std::nullopt : std::optional(offset), forward);
}

}  // namespace

MAYFLY_INTERPOSE(ssize_t, read, int descriptor, void* buffer, size_t length) {
  return transfer_buffer(descriptor, kRead, buffer, length, {},
                         [&] { return next_read(descriptor, buffer, length); });
}

MAYFLY_INTERPOSE(ssize_t, write, int descriptor, const void* buffer, size_t length) {
  return transfer_buffer(descriptor, kWrite, buffer, length, {},
                         [&] { return next_write(descriptor, buffer, length); });
}

MAYFLY_INTERPOSE(ssize_t, pread, int descriptor, void* buffer, size_t length, off_t offset) {
  return transfer_buffer(descriptor, kRead, buffer, length, offset,
                         [&] { return next_pread(descriptor, buffer, length, offset); });
}
MAYFLY_ALIAS(pread64, pread);

MAYFLY_INTERPOSE(ssize_t, pwrite, int descriptor, const void* buffer, size_t length, off_t offset) {
  return transfer_buffer(descriptor, kWrite, buffer, length, offset,
                         [&] { return next_pwrite(descriptor, buffer, length, offset); });
}
MAYFLY_ALIAS(pwrite64, pwrite);

MAYFLY_INTERPOSE(ssize_t, __read_chk, int descriptor, void* buffer, size_t length,
                 size_t capacity) {
  return length > capacity ? next___read_chk(descriptor, buffer, length, capacity)
                           : wrap_read(descriptor, buffer, length);
}

MAYFLY_INTERPOSE(ssize_t, __pread_chk, int descriptor, void* buffer, size_t length, off_t offset,
                 size_t capacity) {
  return length > capacity ? next___pread_chk(descriptor, buffer, length, offset, capacity)
                           : wrap_pread(descriptor, buffer, length, offset);
}
MAYFLY_ALIAS(__pread64_chk, __pread_chk);

MAYFLY_INTERPOSE(ssize_t, readv, int descriptor, const iovec* segments, int count) {
  return transfer_vector(descriptor, kRead, segments, count, {},
                         [&] { return next_readv(descriptor, segments, count); });
}

MAYFLY_INTERPOSE(ssize_t, writev, int descriptor, const iovec* segments, int count) {
  return transfer_vector(descriptor, kWrite, segments, count, {},
                         [&] { return next_writev(descriptor, segments, count); });
}

MAYFLY_INTERPOSE(ssize_t, preadv, int descriptor, const iovec* segments, int count, off_t offset) {
  return transfer_vector(descriptor, kRead, segments, count, offset,
                         [&] { return next_preadv(descriptor, segments, count, offset); });
}
MAYFLY_ALIAS(preadv64, preadv);

MAYFLY_INTERPOSE(ssize_t, pwritev, int descriptor, const iovec* segments, int count, off_t offset) {
  return transfer_vector(descriptor, kWrite, segments, count, offset,
                         [&] { return next_pwritev(descriptor, segments, count, offset); });
}
MAYFLY_ALIAS(pwritev64, pwritev);

MAYFLY_INTERPOSE(ssize_t, preadv2, int descriptor, const iovec* segments, int count, off_t offset,
                 int flags) {
  return transfer_with_flags(descriptor, kRead, segments, count, offset, flags, next_preadv2);
}
MAYFLY_ALIAS(preadv64v2, preadv2);

MAYFLY_INTERPOSE(ssize_t, pwritev2, int descriptor, const iovec* segments, int count, off_t offset,
                 int flags) {
  return transfer_with_flags(descriptor, kWrite, segments, count, offset, flags, next_pwritev2);
}
MAYFLY_ALIAS(pwritev64v2, pwritev2);

MAYFLY_INTERPOSE(off_t, lseek, int descriptor, off_t offset, int whence) {
  return run_or_forward(
      is_tracked(descriptor), [&] { return seek_descriptor(descriptor, offset, whence); },
      [&] { return next_lseek(descriptor, offset, whence); });
}
MAYFLY_ALIAS(lseek64, lseek);

MAYFLY_INTERPOSE(int, ftruncate, int descriptor, off_t size) {
  return run_or_forward(
      is_tracked(descriptor), [&] { return truncate_descriptor(descriptor, size); },
      [&] { return next_ftruncate(descriptor, size); });
}
MAYFLY_ALIAS(ftruncate64, ftruncate);

MAYFLY_INTERPOSE(int, fsync, int descriptor) {
  return run_cancellable(
      descriptor, [&] { return sync_descriptor(descriptor); },
      [&] { return next_fsync(descriptor); });
}

MAYFLY_INTERPOSE(int, fdatasync, int descriptor) {
  return run_cancellable(
      descriptor, [&] { return sync_descriptor(descriptor); },
      [&] { return next_fdatasync(descriptor); });
}

MAYFLY_INTERPOSE(int, flock, int descriptor, int operation) {
  // On a directory, the kernel's lock excludes only the processes of this node.
  const auto forward = [&] {
    if (next_flock(descriptor, operation) != 0) return -1;
    bool is_directory = false;
    run_in_scope(true, [&] { is_directory = client::is_store_directory(descriptor); });
    if (!is_directory || ::ioctl(descriptor, kLockDirectoryCommand, long{operation}) == 0) return 0;
    next_flock(descriptor, LOCK_UN);
    return -1;
  };
  return run_or_forward(
      is_tracked(descriptor), [&] { return lock_descriptor(descriptor, operation); }, forward);
}

/// The advice concerns the page cache, which a placeholder does not use.
MAYFLY_INTERPOSE(int, posix_fadvise, int descriptor, off_t offset, off_t length, int advice) {
  const bool is_valid = length >= 0 && advice >= POSIX_FADV_NORMAL && advice <= POSIX_FADV_NOREUSE;
  return run_or_forward(
      is_tracked(descriptor),
      [&] { return answer_for_placeholder(descriptor, is_valid ? 0 : client::kUseMount); },
      [&] { return next_posix_fadvise(descriptor, offset, length, advice); });
}
MAYFLY_ALIAS(posix_fadvise64, posix_fadvise);

MAYFLY_INTERPOSE(int, isatty, int descriptor) {
  const int result = run_or_forward(
      is_tracked(descriptor), [&] { return answer_for_placeholder(descriptor, -ENOTTY); },
      [&] { return next_isatty(descriptor); });
  return std::max(result, 0);
}

}  // namespace mayfly::preload
