// The replacements of the calls that start a program or end the process. Another program cannot use
// a placeholder. `fork` needs no replacement: placeholders.cc registers handlers for it.

#include <alloca.h>
#include <spawn.h>
#include <sys/syscall.h>

#include <cstdarg>
#include <cstdio>

#include "preload/descriptor_io.h"
#include "preload/interpose.h"
#include "preload/placeholders.h"

namespace mayfly::preload {
namespace {

using Strings = char* const*;

[[gnu::destructor]] void prepare_exit() { run_in_scope(true, publish_writes_for_exit); }

/// Returns `execute(vector)` for the arguments of an `execl` call, which it consumes from `rest`.
int execute_list(char* first, va_list rest, auto execute) {
  size_t count = 0;
  va_list counted;
  va_copy(counted, rest);
  for (char* argument = first; argument != nullptr; argument = va_arg(counted, char*)) ++count;
  va_end(counted);
  auto** const vector = static_cast<char**>(alloca((count + 1) * sizeof(char*)));
  vector[0] = first;
  for (size_t index = 1; index <= count; ++index) vector[index] = va_arg(rest, char*);
  return execute(vector);
}

}  // namespace

MAYFLY_INTERPOSE(void, _exit, int status) {
  prepare_exit();
  client::announce_exit();
  next__exit(status);
}
MAYFLY_ALIAS(_Exit, _exit);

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

MAYFLY_INTERPOSE(int, system, const char* command) {
  prepare_inheritance();
  return next_system(command);
}

MAYFLY_INTERPOSE(FILE*, popen, const char* command, const char* mode) {
  prepare_inheritance();
  return next_popen(command, mode);
}

MAYFLY_INTERPOSE(int, execve, const char* path, Strings arguments, Strings environment) {
  prepare_inheritance();
  return next_execve(path, arguments, environment);
}

MAYFLY_INTERPOSE(int, execvpe, const char* name, Strings arguments, Strings environment) {
  prepare_inheritance();
  return next_execvpe(name, arguments, environment);
}

MAYFLY_INTERPOSE(int, fexecve, int descriptor, Strings arguments, Strings environment) {
  prepare_inheritance();
  return next_fexecve(descriptor, arguments, environment);
}

MAYFLY_INTERPOSE(int, execveat, int directory, const char* path, Strings arguments,
                 Strings environment, int flags) {
  prepare_inheritance();
  return next_execveat.is_defined()
             ? next_execveat(directory, path, arguments, environment, flags)
             : call_kernel(SYS_execveat, directory, path, arguments, environment, flags);
}

MAYFLY_INTERPOSE(int, execv, const char* path, Strings arguments) {
  return wrap_execve(path, arguments, environ);
}

MAYFLY_INTERPOSE(int, execvp, const char* name, Strings arguments) {
  return wrap_execvpe(name, arguments, environ);
}

MAYFLY_INTERPOSE(int, execl, const char* path, char* first, ...) {
  va_list rest;
  va_start(rest, first);
  const int result =
      execute_list(first, rest, [&](Strings arguments) { return wrap_execv(path, arguments); });
  va_end(rest);
  return result;
}

MAYFLY_INTERPOSE(int, execlp, const char* name, char* first, ...) {
  va_list rest;
  va_start(rest, first);
  const int result =
      execute_list(first, rest, [&](Strings arguments) { return wrap_execvp(name, arguments); });
  va_end(rest);
  return result;
}

MAYFLY_INTERPOSE(int, execle, const char* path, char* first, ...) {
  va_list rest;
  va_start(rest, first);
  const int result = execute_list(first, rest, [&](Strings arguments) {
    return wrap_execve(path, arguments, va_arg(rest, Strings));
  });
  va_end(rest);
  return result;
}

}  // namespace mayfly::preload
