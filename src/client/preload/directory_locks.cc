// On a directory, the kernel's `flock` excludes only the processes of its own node.

#include <sys/file.h>
#include <sys/stat.h>

#include "client/library/mount_table.h"
#include "client/preload/interpose.h"
#include "client/preload/read_mount_opens.h"
#include "frontend/fuse/mount/client_interface.h"

namespace mayfly::preload {
namespace {

/// Returns whether a signal can make a system call of this thread fail with EINTR.
bool has_interrupting_handler() {
  sigset_t ignored_signals;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &ignored_signals);
  // A thread raises these itself, so not while it waits.
  for (const int number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP}) {
    ::sigaddset(&ignored_signals, number);
  }
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action = {};
    if (::sigismember(&ignored_signals, number) == 0 &&
        ::sigaction(number, nullptr, &action) == 0 && action.sa_handler != SIG_DFL &&
        action.sa_handler != SIG_IGN && (action.sa_flags & SA_RESTART) == 0) {
      return true;
    }
  }
  return false;
}

/// The kernel restarts `flock` after a stop or a handler with SA_RESTART, but not an `ioctl`.
int lock_store_directory(int descriptor, int operation) {
  const int saved_errno = errno;
  const bool should_restart = !has_interrupting_handler();
  while (::ioctl(descriptor, kLockDirectoryCommand, long{operation}) != 0) {
    if (errno != EINTR || !should_restart) return -1;
  }
  errno = saved_errno;
  return 0;
}

}  // namespace

MAYFLY_INTERPOSE(int, flock, int descriptor, int operation) {
  if (!prepare_flock(descriptor) || next_flock(descriptor, operation) != 0) return -1;
  const std::optional<client::InodeIdentity> file = client::identify_store_file(descriptor);
  if (!file || file->type != S_IFDIR || lock_store_directory(descriptor, operation) == 0) return 0;
  next_flock(descriptor, LOCK_UN);
  return -1;
}

}  // namespace mayfly::preload
