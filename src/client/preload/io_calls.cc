// The replacements of the calls that read an open file or move its offset.

#include "client/library/kernel_reads.h"
#include "client/library/user_memory.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"

namespace mayfly::preload {
namespace {

/// Returns `operation()` in libc's convention, or `forward()` if that is `kUseMount`.
ssize_t run_read(int descriptor, const iovec* segments, int count, std::optional<int64_t> offset,
                 auto operation, auto forward) {
  const auto call_kernel = [&] {
    return client::read_through_kernel(descriptor, segments, count, offset, forward);
  };
  if (!is_tracked(descriptor)) return call_kernel();
  ::pthread_testcancel();
  return run_or_forward(true, operation, [&]() -> ssize_t {
    // Only the main mount prepares a mapping for a read into it.
    if (report_mount_error(move_descriptor(descriptor))) return -1;
    return offset ? call_kernel() : use_kernel_offset(descriptor, call_kernel);
  });
}

ssize_t read_vector(int descriptor, const iovec* segments, int count, std::optional<int64_t> offset,
                    auto forward) {
  const auto operation = [&]() -> int64_t {
    if (count < 0 || count > IOV_MAX ||
        !client::is_memory_readable(segments, count * sizeof(iovec))) {
      return client::kUseMount;
    }
    return read_segments(descriptor, std::span(segments, count), offset);
  };
  return run_read(descriptor, segments, count, offset, operation, forward);
}

ssize_t read_buffer(int descriptor, void* buffer, size_t length, std::optional<int64_t> offset,
                    auto forward) {
  const iovec segment = {buffer, length};
  return run_read(
      descriptor, &segment, 1, offset,
      [&] { return read_segments(descriptor, {&segment, 1}, offset); }, forward);
}

}  // namespace

MAYFLY_INTERPOSE(ssize_t, read, int descriptor, void* buffer, size_t length) {
  return read_buffer(descriptor, buffer, length, {},
                     [&] { return next_read(descriptor, buffer, length); });
}

MAYFLY_INTERPOSE(ssize_t, pread, int descriptor, void* buffer, size_t length, off_t offset) {
  return read_buffer(descriptor, buffer, length, offset,
                     [&] { return next_pread(descriptor, buffer, length, offset); });
}
MAYFLY_ALIAS(pread64, pread);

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
  return read_vector(descriptor, segments, count, {},
                     [&] { return next_readv(descriptor, segments, count); });
}

MAYFLY_INTERPOSE(ssize_t, preadv, int descriptor, const iovec* segments, int count, off_t offset) {
  return read_vector(descriptor, segments, count, offset,
                     [&] { return next_preadv(descriptor, segments, count, offset); });
}
MAYFLY_ALIAS(preadv64, preadv);

MAYFLY_INTERPOSE(ssize_t, preadv2, int descriptor, const iovec* segments, int count, off_t offset,
                 int flags) {
  const auto forward = [&] { return next_preadv2(descriptor, segments, count, offset, flags); };
  const std::optional<int64_t> position = offset == -1 ? std::nullopt : std::optional(offset);
  if (flags == 0) return read_vector(descriptor, segments, count, position, forward);
  return run_read(descriptor, segments, count, position, [] { return client::kUseMount; }, forward);
}
MAYFLY_ALIAS(preadv64v2, preadv2);

MAYFLY_INTERPOSE(off_t, lseek, int descriptor, off_t offset, int whence) {
  // The kernel would ask the daemon for the size.
  const auto file =
      whence == SEEK_END && offset <= 0 ? client::resolve_open_file(descriptor) : std::nullopt;
  if (const off_t end = file ? static_cast<off_t>(file->attributes.size) : -1;
      file && end + offset >= 0) {
    offset += end;
    whence = SEEK_SET;
  }
  const auto forward = [&] { return next_lseek(descriptor, offset, whence); };
  if (whence == SEEK_CUR && offset == 0) return forward();
  return run_or_forward((whence == SEEK_SET || whence == SEEK_CUR) && is_tracked(descriptor),
                        [&] { return move_offset(descriptor, offset, whence); },
                        [&]() -> off_t {
                          if (report_mount_error(move_descriptor(descriptor))) return -1;
                          return use_kernel_offset(descriptor, forward);
                        });
}
MAYFLY_ALIAS(lseek64, lseek);

}  // namespace mayfly::preload
