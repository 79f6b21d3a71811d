// The replacements of the `exec` family. The next program does not know the descriptors that it
// inherits, and may lack the library. libc's functions do not call each other through their
// symbols.

#include <alloca.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>

#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"
#include "client/preload/mapping_reports.h"

namespace mayfly::preload {
namespace {

using ArgumentVector = char* const*;

/// Returns `execute(vector)` for `first_argument` and `arguments` up to a null pointer, after which
/// `arguments` then stands. A child of `vfork` may not allocate memory.
int execute_list(const char* first_argument, va_list& arguments, auto execute) {
  size_t count = 1;
  va_list counted;
  va_copy(counted, arguments);
  for (const char* text = first_argument; text != nullptr; text = va_arg(counted, char*)) ++count;
  va_end(counted);
  auto** const vector = static_cast<char**>(alloca(count * sizeof(char*)));
  vector[0] = const_cast<char*>(first_argument);
  for (size_t index = 1; index < count; ++index) vector[index] = va_arg(arguments, char*);
  return execute(vector);
}

int execute_program(auto execute) {
  prepare_inheritance();
  return run_with_end_report(execute);
}

}  // namespace

MAYFLY_INTERPOSE(int, execve, const char* path, ArgumentVector arguments,
                 ArgumentVector environment) {
  return execute_program([&] { return next_execve(path, arguments, environment); });
}

MAYFLY_INTERPOSE(int, execv, const char* path, ArgumentVector arguments) {
  return execute_program([&] { return next_execv(path, arguments); });
}

MAYFLY_INTERPOSE(int, execvp, const char* name, ArgumentVector arguments) {
  return execute_program([&] { return next_execvp(name, arguments); });
}

MAYFLY_INTERPOSE(int, execvpe, const char* name, ArgumentVector arguments,
                 ArgumentVector environment) {
  return execute_program([&] { return next_execvpe(name, arguments, environment); });
}

MAYFLY_INTERPOSE(int, fexecve, int descriptor, ArgumentVector arguments,
                 ArgumentVector environment) {
  return execute_program([&] { return next_fexecve(descriptor, arguments, environment); });
}

MAYFLY_INTERPOSE(int, execveat, int directory, const char* path, ArgumentVector arguments,
                 ArgumentVector environment, int flags) {
  return execute_program([&] {
    return next_execveat.is_defined()
               ? next_execveat(directory, path, arguments, environment, flags)
               : call_kernel(SYS_execveat, directory, path, arguments, environment, flags);
  });
}

MAYFLY_EXPORT(int, execl, const char* path, const char* first_argument, ...) {
  va_list arguments;
  va_start(arguments, first_argument);
  const int result = execute_list(first_argument, arguments,
                                  [&](ArgumentVector vector) { return wrap_execv(path, vector); });
  va_end(arguments);
  return result;
}

MAYFLY_EXPORT(int, execlp, const char* name, const char* first_argument, ...) {
  va_list arguments;
  va_start(arguments, first_argument);
  const int result = execute_list(first_argument, arguments,
                                  [&](ArgumentVector vector) { return wrap_execvp(name, vector); });
  va_end(arguments);
  return result;
}

MAYFLY_EXPORT(int, execle, const char* path, const char* first_argument, ...) {
  va_list arguments;
  va_start(arguments, first_argument);
  const int result = execute_list(first_argument, arguments, [&](ArgumentVector vector) {
    return wrap_execve(path, vector, va_arg(arguments, ArgumentVector));
  });
  va_end(arguments);
  return result;
}

}  // namespace mayfly::preload
