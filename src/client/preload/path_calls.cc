// The replacements of the calls that take a path.

#include <fcntl.h>

#include <cstdarg>

#include "client/library/announced_calls.h"
#include "client/library/rename.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/descriptor_table.h"
#include "client/preload/direct_opens.h"
#include "client/preload/interpose.h"
#include "client/preload/read_mount_opens.h"

namespace mayfly::preload {
namespace {

bool needs_mode(int flags) { return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE; }

int finish_open(int descriptor, int flags) {
  finish_direct_open(descriptor, flags);
  track_descriptor(descriptor);
  return descriptor;
}

}  // namespace

MAYFLY_INTERPOSE(int, open, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = needs_mode(flags) ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  if (const auto result = try_open_on_read_mount(AT_FDCWD, path, flags)) return *result;
  move_linked_descriptor(path);
  flags = add_direct_open_flag(AT_FDCWD, path, flags);
  const std::optional<int> created = client::try_announced_create(AT_FDCWD, path, flags, mode);
  return finish_open(created ? *created : next_open(path, flags, mode), flags);
}
MAYFLY_ALIAS(open64, open);

MAYFLY_INTERPOSE(int, openat, int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = needs_mode(flags) ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  if (const auto result = try_open_on_read_mount(directory, path, flags)) return *result;
  move_linked_descriptor(path);
  flags = add_direct_open_flag(directory, path, flags);
  const std::optional<int> created = client::try_announced_create(directory, path, flags, mode);
  return finish_open(created ? *created : next_openat(directory, path, flags, mode), flags);
}
MAYFLY_ALIAS(openat64, openat);

// The variants of _FORTIFY_SOURCE leave it to libc to abort on a violation.

MAYFLY_INTERPOSE(int, __open_2, const char* path, int flags) {
  return needs_mode(flags) ? next___open_2(path, flags) : wrap_open(path, flags);
}
MAYFLY_ALIAS(__open64_2, __open_2);

MAYFLY_INTERPOSE(int, __openat_2, int directory, const char* path, int flags) {
  return needs_mode(flags) ? next___openat_2(directory, path, flags)
                           : wrap_openat(directory, path, flags);
}
MAYFLY_ALIAS(__openat64_2, __openat_2);

MAYFLY_INTERPOSE(int, rename, const char* path, const char* new_path) {
  return client::rename_entry(AT_FDCWD, path, AT_FDCWD, new_path,
                              [&] { return next_rename(path, new_path); });
}

MAYFLY_INTERPOSE(int, renameat2, int directory, const char* path, int new_directory,
                 const char* new_path, unsigned flags) {
  const auto forward = [&] {
    return next_renameat2(directory, path, new_directory, new_path, flags);
  };
  return flags != 0 ? forward()
                    : client::rename_entry(directory, path, new_directory, new_path, forward);
}

MAYFLY_INTERPOSE(int, renameat, int directory, const char* path, int new_directory,
                 const char* new_path) {
  return client::rename_entry(directory, path, new_directory, new_path, [&] {
    return next_renameat(directory, path, new_directory, new_path);
  });
}

}  // namespace mayfly::preload
