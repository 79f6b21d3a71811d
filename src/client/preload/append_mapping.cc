#include "client/preload/append_mapping.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdio>

#include "client/preload/next_function.h"

namespace mayfly::preload {
namespace {

struct MappingCall {
  MappingRequest request;
  std::array<char, 32> path = {};
  void* result = MAP_FAILED;
  int error = ENODEV;
};

bool is_fuse_append_descriptor(long descriptor) {
  struct statfs status = {};
  return (libc_syscall(SYS_fcntl, descriptor, F_GETFL) & (O_ACCMODE | O_APPEND)) ==
             (O_RDWR | O_APPEND) &&
         libc_syscall(SYS_fstatfs, descriptor, &status) == 0 && status.f_type == FUSE_SUPER_MAGIC;
}

int map_reopened_file(void* argument) {
  MappingCall& call = *static_cast<MappingCall*>(argument);
  const long descriptor = libc_syscall(SYS_openat, AT_FDCWD, call.path.data(), O_RDWR);
  if (descriptor < 0) return 0;
  const MappingRequest& request = call.request;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): `syscall` returns the address as an integer.
  call.result = reinterpret_cast<void*>(libc_syscall(SYS_mmap, request.address, request.length,
                                                     long{request.protection}, long{request.flags},
                                                     descriptor, request.offset));
  call.error = errno;
  return 0;
}

}  // namespace

void* map_append_descriptor(MappingRequest request) {
  MappingCall call = {request};
  if (is_fuse_append_descriptor(request.descriptor)) {
    std::snprintf(call.path.data(), call.path.size(), "/proc/self/fd/%d", request.descriptor);
    // Closing a descriptor would release this process's `fcntl` locks on the file. The child shares
    // the memory but not the descriptor table, and must run no signal handler.
    sigset_t all_signals;
    sigset_t saved_mask;
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &saved_mask);
    alignas(16) std::array<std::byte, 16384> stack;
    const pid_t child = ::clone(map_reopened_file, stack.end(), CLONE_VM | CLONE_VFORK, &call);
    if (child > 0) libc_syscall(SYS_wait4, child, nullptr, __WCLONE, nullptr);
    ::pthread_sigmask(SIG_SETMASK, &saved_mask, nullptr);
  }
  if (call.result == MAP_FAILED) errno = call.error;
  return call.result;
}

}  // namespace mayfly::preload
