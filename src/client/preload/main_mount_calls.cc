// The replacements of the calls that need the main mount, and have no other job than to move their
// descriptor there. See descriptor_moves.h.

#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <utime.h>

#include "client/preload/descriptor_moves.h"
#include "client/preload/interpose.h"

namespace mayfly::preload {
namespace {

/// For a call whose `path` may be empty or null, so that it acts on `directory` itself. Returns
/// false if it has set errno.
bool move_named_descriptor(int directory, const char* path) {
  move_linked_descriptor(path);
  return !report_mount_error(move_descriptor(directory));
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): `arguments` is an argument list.

/// Replaces `name`, whose parameters include `descriptor`.
#define MAYFLY_MOVE_DESCRIPTOR(name, arguments, ...)                \
  MAYFLY_INTERPOSE(int, name, __VA_ARGS__) {                        \
    if (report_mount_error(move_descriptor(descriptor))) return -1; \
    return next_##name arguments;                                   \
  }

/// Replaces `name`, whose parameters include `path`.
#define MAYFLY_MOVE_LINK(Value, name, arguments, ...) \
  MAYFLY_INTERPOSE(Value, name, __VA_ARGS__) {        \
    move_linked_descriptor(path);                     \
    return next_##name arguments;                     \
  }

/// Replaces `name`, whose first parameters are `directory` and `path`.
#define MAYFLY_MOVE_NAMED(Value, name, arguments, ...)                          \
  MAYFLY_INTERPOSE(Value, name, int directory, const char* path, __VA_ARGS__) { \
    if (!move_named_descriptor(directory, path)) return -1;                     \
    return next_##name arguments;                                               \
  }

// NOLINTEND(bugprone-macro-parentheses)

MAYFLY_MOVE_DESCRIPTOR(fchmod, (descriptor, mode), int descriptor, mode_t mode)
MAYFLY_MOVE_DESCRIPTOR(fchown, (descriptor, user, group), int descriptor, uid_t user, gid_t group)
MAYFLY_MOVE_DESCRIPTOR(futimens, (descriptor, times), int descriptor, const timespec* times)
MAYFLY_MOVE_DESCRIPTOR(futimes, (descriptor, times), int descriptor, const timeval* times)
MAYFLY_MOVE_DESCRIPTOR(fsync, (descriptor), int descriptor)
MAYFLY_MOVE_DESCRIPTOR(fdatasync, (descriptor), int descriptor)
MAYFLY_MOVE_DESCRIPTOR(fsetxattr, (descriptor, name, value, size, flags), int descriptor,
                       const char* name, const void* value, size_t size, int flags)
MAYFLY_MOVE_DESCRIPTOR(fremovexattr, (descriptor, name), int descriptor, const char* name)
MAYFLY_MOVE_DESCRIPTOR(fstatfs, (descriptor, output), int descriptor, struct statfs* output)
MAYFLY_ALIAS(fstatfs64, fstatfs);
MAYFLY_MOVE_DESCRIPTOR(fstatvfs, (descriptor, output), int descriptor, struct statvfs* output)
MAYFLY_ALIAS(fstatvfs64, fstatvfs);
/// A registration ends with its open file description.
MAYFLY_INTERPOSE(int, epoll_ctl, int instance, int operation, int descriptor, epoll_event* event) {
  move_descriptor(descriptor);
  return next_epoll_ctl(instance, operation, descriptor, event);
}

MAYFLY_MOVE_LINK(int, creat, (path, mode), const char* path, mode_t mode)
MAYFLY_ALIAS(creat64, creat);
MAYFLY_MOVE_LINK(int, chmod, (path, mode), const char* path, mode_t mode)
MAYFLY_MOVE_LINK(int, chown, (path, user, group), const char* path, uid_t user, gid_t group)
MAYFLY_MOVE_LINK(int, truncate, (path, size), const char* path, off_t size)
MAYFLY_ALIAS(truncate64, truncate);
MAYFLY_MOVE_LINK(int, utime, (path, times), const char* path, const utimbuf* times)
MAYFLY_MOVE_LINK(int, utimes, (path, times), const char* path, const timeval* times)
MAYFLY_MOVE_LINK(int, statfs, (path, output), const char* path, struct statfs* output)
MAYFLY_ALIAS(statfs64, statfs);
MAYFLY_MOVE_LINK(int, statvfs, (path, output), const char* path, struct statvfs* output)
MAYFLY_ALIAS(statvfs64, statvfs);
MAYFLY_MOVE_LINK(ssize_t, readlink, (path, buffer, size), const char* path, char* buffer,
                 size_t size)
MAYFLY_MOVE_LINK(ssize_t, __readlink_chk, (path, buffer, size, capacity), const char* path,
                 char* buffer, size_t size, size_t capacity)
MAYFLY_MOVE_LINK(char*, __realpath_chk, (path, buffer, capacity), const char* path, char* buffer,
                 size_t capacity)
MAYFLY_MOVE_LINK(char*, canonicalize_file_name, (path), const char* path)

/// The older version differs only in that it refuses a null `buffer`.
MAYFLY_INTERPOSE_ALL_VERSIONS(char*, realpath, "GLIBC_2.3", const char* path, char* buffer) {
  move_linked_descriptor(path);
  return next_realpath(path, buffer);
}

MAYFLY_INTERPOSE(int, chdir, const char* path) {
  move_relative_descriptors();
  return next_chdir(path);
}

MAYFLY_INTERPOSE(int, fchdir, int directory) {
  move_relative_descriptors();
  return next_fchdir(directory);
}

MAYFLY_MOVE_NAMED(int, fchmodat, (directory, path, mode, flags), mode_t mode, int flags)
MAYFLY_MOVE_NAMED(int, fchownat, (directory, path, user, group, flags), uid_t user, gid_t group,
                  int flags)
MAYFLY_MOVE_NAMED(int, utimensat, (directory, path, times, flags), const timespec* times, int flags)
MAYFLY_MOVE_NAMED(int, futimesat, (directory, path, times), const timeval* times)
MAYFLY_MOVE_NAMED(int, linkat, (directory, path, new_directory, new_path, flags), int new_directory,
                  const char* new_path, int flags)
MAYFLY_MOVE_NAMED(ssize_t, readlinkat, (directory, path, buffer, size), char* buffer, size_t size)
MAYFLY_MOVE_NAMED(ssize_t, __readlinkat_chk, (directory, path, buffer, size, capacity),
                  char* buffer, size_t size, size_t capacity)

}  // namespace mayfly::preload
