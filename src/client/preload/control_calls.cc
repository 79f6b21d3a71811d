// The replacements of `ioctl` and `isatty`.

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstdarg>

#include "client/library/mount_table.h"
#include "client/library/user_memory.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"
#include "frontend/fuse/mount/reopen_interface.h"

namespace mayfly::preload {
namespace {

/// Returns whether `descriptor` has `kDirectOpenFlag`, and no driver that could clear it.
bool has_permanent_direct_open_flag(int descriptor) {
  const std::optional<client::InodeIdentity> file = client::identify_store_file(descriptor);
  return file && (file->type == S_IFREG || file->type == S_IFDIR) &&
         (call_kernel(SYS_fcntl, descriptor, F_GETFL) & kDirectOpenFlag) != 0;
}

/// Returns whether `descriptor` is known to be no terminal. The kernel would ask the daemon.
bool refuse_terminal_call(int descriptor) {
  if (!is_tracked(descriptor) || !client::is_regular_store_file(descriptor)) return false;
  errno = ENOTTY;
  return true;
}

}  // namespace

MAYFLY_INTERPOSE(int, isatty, int descriptor) {
  return refuse_terminal_call(descriptor) ? 0 : next_isatty(descriptor);
}

MAYFLY_INTERPOSE(int, ioctl, int descriptor, unsigned long command, ...) {
  va_list arguments;
  va_start(arguments, command);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  if (command == TCGETS && refuse_terminal_call(descriptor)) return -1;
  if (command == FIONREAD) move_descriptor(descriptor);  // The kernel uses its cached size.
  // The kernel accepts only the state that the file has, and the application takes that to be off.
  if (static_cast<unsigned>(command) == FIOASYNC && has_permanent_direct_open_flag(descriptor) &&
      client::is_memory_readable(argument, sizeof(int))) {
    const int inverted_state = *static_cast<const int*>(argument) == 0 ? 1 : 0;
    return next_ioctl(descriptor, command, &inverted_state);
  }
  return next_ioctl(descriptor, command, argument);
}

}  // namespace mayfly::preload
