#include "client/preload/revalidation.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <limits>

#include "client/library/file.h"
#include "client/library/user_memory.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/next_function.h"
#include "client/preload/read_mount_opens.h"

namespace mayfly::preload {

using client::is_memory_readable;
using client::is_regular_store_file;

bool revalidate_file(int descriptor) {
  // This revalidates the file, and then fails without moving the offset.
  const int saved_errno = errno;
  constexpr off_t kInvalidOffset = std::numeric_limits<off_t>::min();
  if (call_kernel(SYS_lseek, descriptor, kInvalidOffset, SEEK_END) < 0 && errno != EINVAL)
    return false;
  errno = saved_errno;
  return true;
}

bool revalidate_for_lock(int descriptor, int command, const void* argument) {
  const bool is_lock = command == F_GETLK || command == F_SETLK || command == F_SETLKW ||
                       command == F_OFD_GETLK || command == F_OFD_SETLK || command == F_OFD_SETLKW;
  if (is_lock && !prepare_record_lock(descriptor)) return false;
  return !is_lock || !is_regular_store_file(descriptor) ||
         !is_memory_readable(argument, sizeof(struct flock)) ||
         static_cast<const struct flock*>(argument)->l_whence != SEEK_END ||
         revalidate_file(descriptor);
}

bool revalidate_for_reads(long count, iocb* const* requests) {
  int previous_descriptor = -1;
  for (long index = 0; index < count && client::has_mounts(); ++index) {
    if (!is_memory_readable(static_cast<const void*>(requests + index), sizeof(void*)) ||
        !is_memory_readable(requests[index], sizeof(iocb))) {
      break;
    }
    const iocb& request = *requests[index];
    const auto descriptor = static_cast<int>(request.aio_fildes);
    move_descriptor(descriptor);
    if ((request.aio_lio_opcode == IOCB_CMD_PREAD || request.aio_lio_opcode == IOCB_CMD_PREADV) &&
        std::exchange(previous_descriptor, descriptor) != descriptor &&
        is_regular_store_file(descriptor) && !revalidate_file(descriptor)) {
      return false;
    }
  }
  return true;
}

}  // namespace mayfly::preload
