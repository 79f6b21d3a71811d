// The replacements of the calls that start a process, which shares the file offsets from then on.
// `fork` needs no replacement: descriptor_table.cc registers handlers for it.

#include <spawn.h>

#include <cstdio>

#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"
#include "client/preload/mapping_reports.h"

namespace mayfly::preload {

using Strings = char* const*;

/// The child would return through this function's frame and destroy it for the parent, so the call
/// must be a jump.
MAYFLY_INTERPOSE(pid_t, vfork, void) {
#if __has_cpp_attribute(clang::musttail)
  prepare_inheritance();
  [[clang::musttail]] return next_vfork.resolve_address()();
#else
  return ::fork();
#endif
}

MAYFLY_INTERPOSE(pid_t, _Fork, void) {
  prepare_inheritance();
  return next__Fork();
}

MAYFLY_INTERPOSE(int, clone, int (*function)(void*), void* stack, int flags, void* argument,
                 pid_t* parent_thread, void* thread_storage, pid_t* child_thread) {
  prepare_inheritance();
  return next_clone(function, stack, flags, argument, parent_thread, thread_storage, child_thread);
}

#define MAYFLY_INTERPOSE_SPAWN(name, symbol, separator, version)                                \
  MAYFLY_INTERPOSE_VERSION(int, name, symbol, separator, version, int* child, const char* path, \
                           const posix_spawn_file_actions_t* actions,                           \
                           const posix_spawnattr_t* attributes, Strings arguments,              \
                           Strings environment) {                                               \
    prepare_inheritance();                                                                      \
    return next_##name.is_defined()                                                             \
               ? next_##name(child, path, actions, attributes, arguments, environment)          \
               : ENOSYS;                                                                        \
  }

MAYFLY_INTERPOSE_SPAWN(pidfd_spawn, pidfd_spawn, "@@", "GLIBC_2.39")
MAYFLY_INTERPOSE_SPAWN(pidfd_spawnp, pidfd_spawnp, "@@", "GLIBC_2.39")
#ifdef __x86_64__
MAYFLY_INTERPOSE_SPAWN(posix_spawn, posix_spawn, "@@", "GLIBC_2.15")
MAYFLY_INTERPOSE_SPAWN(posix_spawnp, posix_spawnp, "@@", "GLIBC_2.15")
// These versions pass a script without a "#!" line to the shell.
MAYFLY_INTERPOSE_SPAWN(old_posix_spawn, posix_spawn, "@", "GLIBC_2.2.5")
MAYFLY_INTERPOSE_SPAWN(old_posix_spawnp, posix_spawnp, "@", "GLIBC_2.2.5")
#else
MAYFLY_INTERPOSE_SPAWN(posix_spawn, posix_spawn, "@@", "GLIBC_2.17")
MAYFLY_INTERPOSE_SPAWN(posix_spawnp, posix_spawnp, "@@", "GLIBC_2.17")
#endif

/// The parent exits through a call inside libc.
MAYFLY_INTERPOSE(int, daemon, int keeps_directory, int keeps_streams) {
  return run_with_end_report([&] { return next_daemon(keeps_directory, keeps_streams); });
}

MAYFLY_INTERPOSE(int, system, const char* command) {
  prepare_inheritance();
  return next_system(command);
}

MAYFLY_INTERPOSE(FILE*, popen, const char* command, const char* mode) {
  prepare_inheritance();
  return next_popen(command, mode);
}

}  // namespace mayfly::preload
