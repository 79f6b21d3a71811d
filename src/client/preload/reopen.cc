#include "client/preload/reopen.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string_view>

#include "client/preload/next_function.h"
#include "frontend/fuse/mount/reopen_interface.h"

namespace mayfly::preload {
namespace {

/// Returns -1 on failure. `flags` are those of F_GETFL for `descriptor`.
int reopen_descriptor(int descriptor, int flags, ReopenPurpose purpose) {
  uint64_t handle = 0;
  if (call_kernel(SYS_ioctl, descriptor, get_prepare_command(purpose), &handle) != 0) return -1;
  // /proc/self has no descriptors after the exit of the main thread.
  constexpr std::string_view kDirectory = "/proc/thread-self/fd/";
  std::array<char, kDirectory.size() + 16> path = {};
  std::to_chars(std::ranges::copy(kDirectory, path.data()).out, &path.back(), descriptor);
  flags = (flags & (O_ACCMODE | O_SYNC)) | get_reopen_flags(purpose) | O_CLOEXEC;
  const int reopened = call_kernel(SYS_openat, AT_FDCWD, path.data(), flags);
  if (reopened < 0 || call_kernel(SYS_ioctl, reopened, kAttachCommand, &handle) == 0)
    return reopened;
  call_kernel(SYS_close, reopened);
  return -1;
}

}  // namespace

int open_mapping_descriptor(int descriptor) {
  const int saved_errno = errno;
  const int flags = call_kernel(SYS_fcntl, descriptor, F_GETFL);
  const int reopened = reopen_descriptor(descriptor, flags, ReopenPurpose::kMapping);
  errno = saved_errno;
  return reopened;
}

void replace_by_direct_descriptor(int descriptor) {
  const int saved_errno = errno;
  const int flags = call_kernel(SYS_fcntl, descriptor, F_GETFL);
  const int reopened = (flags & kDirectOpenFlag) == 0 && accepts_direct_open_flag(flags)
                           ? reopen_descriptor(descriptor, flags, ReopenPurpose::kReplacement)
                           : -1;
  if (reopened >= 0) {
    const bool closes_on_exec = (call_kernel(SYS_fcntl, descriptor, F_GETFD) & FD_CLOEXEC) != 0;
    call_kernel(SYS_fcntl, reopened, F_SETFL, flags);
    call_kernel(SYS_dup3, reopened, descriptor, closes_on_exec ? O_CLOEXEC : 0);
    call_kernel(SYS_close, reopened);
  }
  errno = saved_errno;
}

}  // namespace mayfly::preload
