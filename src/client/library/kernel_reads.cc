#include "client/library/kernel_reads.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "client/library/file.h"
#include "frontend/fuse/mount/client_interface.h"

namespace mayfly::client {
namespace {

/// Returns the error that has ended a short read at `end_offset`, or 0. It sends no request if that
/// is the size which the kernel has cached.
int take_hidden_error(int descriptor, int64_t end_offset) {
  if (end_offset < 0 || !is_regular_store_file(descriptor)) return 0;
  struct statx status = {};
  if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) == 0 &&
      std::cmp_equal(status.stx_size, end_offset)) {
    return 0;
  }
  // The daemon of an earlier release does not know the command.
  return ::ioctl(descriptor, kTakeReadErrorCommand) == 0 || errno == ENOTTY ? 0 : errno;
}

}  // namespace

ssize_t check_read_count(int descriptor, std::span<const iovec> segments,
                         std::optional<int64_t> offset, ssize_t byte_count) {
  if (byte_count >= get_transfer_length(segments)) return byte_count;
  const int saved_errno = errno;
  const int error = take_hidden_error(
      descriptor, offset ? *offset + byte_count : ::lseek(descriptor, 0, SEEK_CUR));
  if (error != 0 && !offset) ::lseek(descriptor, -byte_count, SEEK_CUR);
  errno = error != 0 ? error : saved_errno;
  return error != 0 ? -1 : byte_count;
}

}  // namespace mayfly::client
