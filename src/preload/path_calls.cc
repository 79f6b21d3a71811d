// The replacements of the calls that take a path.

#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <cstdarg>
#include <cstdio>

#include "preload/descriptor_io.h"
#include "preload/interpose.h"
#include "preload/placeholders.h"

namespace mayfly::preload {
namespace {

using client::kUseMount;
using client::may_be_in_mount;

std::atomic<mode_t> creation_mask = 0;

[[gnu::constructor]] void read_creation_mask() { ::umask(::umask(S_IRWXG | S_IRWXO)); }

bool needs_mode(int flags) { return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE; }

int open_path(int directory, const char* path, int flags, mode_t mode, auto forward) {
  materialize_for_path(path);
  if ((flags & (O_DIRECTORY | O_PATH)) != 0 || !may_be_in_mount(path)) return forward();
  ::pthread_testcancel();
  return run_or_forward(
      true, [&] { return open_placeholder(directory, path, flags, mode & ~creation_mask); },
      [&] {
        const int descriptor = forward();
        run_in_scope(descriptor >= 0,
                     [&] { track_real_descriptor(descriptor, directory, path, flags); });
        return descriptor;
      });
}

void copy_status(const struct stat& status, struct stat& output) { output = status; }

void copy_status(const struct stat& status, struct statx& output) {
  const auto convert_time = [](timespec time) {
    return statx_timestamp{time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
  };
  output = {.stx_mask = STATX_BASIC_STATS,
            .stx_blksize = static_cast<uint32_t>(status.st_blksize),
            .stx_nlink = static_cast<uint32_t>(status.st_nlink),
            .stx_uid = status.st_uid,
            .stx_gid = status.st_gid,
            .stx_mode = static_cast<uint16_t>(status.st_mode),
            .stx_ino = status.st_ino,
            .stx_size = static_cast<uint64_t>(status.st_size),
            .stx_blocks = static_cast<uint64_t>(status.st_blocks),
            .stx_atime = convert_time(status.st_atim),
            .stx_ctime = convert_time(status.st_ctim),
            .stx_mtime = convert_time(status.st_mtim),
            .stx_dev_major = major(status.st_dev),
            .stx_dev_minor = minor(status.st_dev)};
}

/// Has the arguments of `fstatat`. `output` may also point to a `struct statx`.
int get_status(int directory, const char* path, auto* output, int flags, auto forward) {
  constexpr int kKnownFlags =
      AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE;
  materialize_for_path(path);
  const bool names_descriptor = (flags & AT_EMPTY_PATH) != 0 && (path == nullptr || *path == '\0');
  const auto operation = [&] {
    if (output == nullptr || (flags & ~kKnownFlags) != 0) return kUseMount;
    struct stat status = {};
    const int result =
        names_descriptor
            ? get_descriptor_status(directory, status)
            : client::get_path_status(directory, path, (flags & AT_SYMLINK_NOFOLLOW) == 0, status);
    if (result == 0) copy_status(status, *output);
    return result;
  };
  return run_or_forward(names_descriptor ? is_tracked(directory) : may_be_in_mount(path), operation,
                        forward);
}

int check_access(int directory, const char* path, int access, int flags, auto forward) {
  materialize_for_path(path);
  const bool follows_symlink = (flags & AT_SYMLINK_NOFOLLOW) == 0;
  return run_or_forward(
      (flags & ~(AT_EACCESS | AT_SYMLINK_NOFOLLOW)) == 0 && may_be_in_mount(path),
      [&] { return client::check_path_access(directory, path, follows_symlink, access); }, forward);
}

int make_directory(int directory, const char* path, mode_t mode, auto forward) {
  return run_or_forward(
      may_be_in_mount(path),
      [&] { return client::make_directory(directory, path, mode & ~creation_mask); }, forward);
}

int remove_entry(int directory, const char* path, int flags, auto forward) {
  const auto remove = flags == AT_REMOVEDIR ? client::remove_directory : client::unlink_file;
  return run_or_forward((flags & ~AT_REMOVEDIR) == 0 && may_be_in_mount(path),
                        [&] { return remove(directory, path); }, forward);
}

int rename_entry(int directory, const char* path, int new_directory, const char* new_path,
                 unsigned flags, auto forward) {
  if (!may_be_in_mount(path)) return forward();
  return run_or_forward(
      true, [&] { return client::rename_entry(directory, path, new_directory, new_path, flags); },
      [&] {
        // A file that is reopened after its rename raises no events in its new directory.
        if (!client::CallScope::is_foreign_process() && client::is_any_mount_watched())
          materialize_all_descriptors();
        return forward();
      });
}

}  // namespace

MAYFLY_INTERPOSE(mode_t, umask, mode_t mask) {
  // A child of vfork has a mask of its own.
  if (!client::CallScope::is_foreign_process()) creation_mask = mask & ACCESSPERMS;
  return next_umask(mask);
}

MAYFLY_INTERPOSE(int, open, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = needs_mode(flags) ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  return open_path(AT_FDCWD, path, flags, mode, [&] { return next_open(path, flags, mode); });
}
MAYFLY_ALIAS(open64, open);

MAYFLY_INTERPOSE(int, openat, int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = needs_mode(flags) ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  return open_path(directory, path, flags, mode,
                   [&] { return next_openat(directory, path, flags, mode); });
}
MAYFLY_ALIAS(openat64, openat);

MAYFLY_INTERPOSE(int, creat, const char* path, mode_t mode) {
  return wrap_open(path, O_WRONLY | O_CREAT | O_TRUNC, mode);
}
MAYFLY_ALIAS(creat64, creat);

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

// glibc has these four since 2.33.

MAYFLY_INTERPOSE(int, fstatat, int directory, const char* path, struct stat* status, int flags) {
  return get_status(directory, path, status, flags, [&] {
    return next_fstatat.is_defined() ? next_fstatat(directory, path, status, flags)
                                     : call_kernel(SYS_newfstatat, directory, path, status, flags);
  });
}
MAYFLY_ALIAS(fstatat64, fstatat);

MAYFLY_INTERPOSE(int, stat, const char* path, struct stat* status) {
  if (!next_stat.is_defined()) return wrap_fstatat(AT_FDCWD, path, status, 0);
  return get_status(AT_FDCWD, path, status, 0, [&] { return next_stat(path, status); });
}
MAYFLY_ALIAS(stat64, stat);

MAYFLY_INTERPOSE(int, lstat, const char* path, struct stat* status) {
  if (!next_lstat.is_defined()) return wrap_fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
  return get_status(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW,
                    [&] { return next_lstat(path, status); });
}
MAYFLY_ALIAS(lstat64, lstat);

MAYFLY_INTERPOSE(int, fstat, int descriptor, struct stat* status) {
  return get_status(descriptor, "", status, AT_EMPTY_PATH, [&] {
    return next_fstat.is_defined() ? next_fstat(descriptor, status)
                                   : call_kernel(SYS_fstat, descriptor, status);
  });
}
MAYFLY_ALIAS(fstat64, fstat);

MAYFLY_INTERPOSE(int, statx, int directory, const char* path, int flags, unsigned mask,
                 struct statx* status) {
  return get_status(directory, path, status, flags,
                    [&] { return next_statx(directory, path, flags, mask, status); });
}

// Programs built with a glibc before 2.33, such as Python wheels, call these instead.

MAYFLY_INTERPOSE(int, __fxstatat, int version, int directory, const char* path, struct stat* status,
                 int flags) {
  return get_status(directory, path, status, flags,
                    [&] { return next___fxstatat(version, directory, path, status, flags); });
}
MAYFLY_ALIAS(__fxstatat64, __fxstatat);

MAYFLY_INTERPOSE(int, __xstat, int version, const char* path, struct stat* status) {
  return wrap___fxstatat(version, AT_FDCWD, path, status, 0);
}
MAYFLY_ALIAS(__xstat64, __xstat);

MAYFLY_INTERPOSE(int, __lxstat, int version, const char* path, struct stat* status) {
  return wrap___fxstatat(version, AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}
MAYFLY_ALIAS(__lxstat64, __lxstat);

MAYFLY_INTERPOSE(int, __fxstat, int version, int descriptor, struct stat* status) {
  return get_status(descriptor, "", status, AT_EMPTY_PATH,
                    [&] { return next___fxstat(version, descriptor, status); });
}
MAYFLY_ALIAS(__fxstat64, __fxstat);

MAYFLY_INTERPOSE(int, access, const char* path, int access) {
  return check_access(AT_FDCWD, path, access, 0, [&] { return next_access(path, access); });
}

MAYFLY_INTERPOSE(int, faccessat, int directory, const char* path, int access, int flags) {
  materialize_descriptor(directory);
  return check_access(directory, path, access, flags,
                      [&] { return next_faccessat(directory, path, access, flags); });
}

MAYFLY_INTERPOSE(int, mkdir, const char* path, mode_t mode) {
  return make_directory(AT_FDCWD, path, mode, [&] { return next_mkdir(path, mode); });
}

MAYFLY_INTERPOSE(int, mkdirat, int directory, const char* path, mode_t mode) {
  return make_directory(directory, path, mode, [&] { return next_mkdirat(directory, path, mode); });
}

MAYFLY_INTERPOSE(int, rmdir, const char* path) {
  return remove_entry(AT_FDCWD, path, AT_REMOVEDIR, [&] { return next_rmdir(path); });
}

MAYFLY_INTERPOSE(int, unlink, const char* path) {
  return remove_entry(AT_FDCWD, path, 0, [&] { return next_unlink(path); });
}

MAYFLY_INTERPOSE(int, unlinkat, int directory, const char* path, int flags) {
  return remove_entry(directory, path, flags,
                      [&] { return next_unlinkat(directory, path, flags); });
}

MAYFLY_INTERPOSE(int, rename, const char* path, const char* new_path) {
  return rename_entry(AT_FDCWD, path, AT_FDCWD, new_path, 0,
                      [&] { return next_rename(path, new_path); });
}

MAYFLY_INTERPOSE(int, renameat2, int directory, const char* path, int new_directory,
                 const char* new_path, unsigned flags) {
  return rename_entry(directory, path, new_directory, new_path, flags, [&] {
    return next_renameat2(directory, path, new_directory, new_path, flags);
  });
}

MAYFLY_INTERPOSE(int, renameat, int directory, const char* path, int new_directory,
                 const char* new_path) {
  return rename_entry(directory, path, new_directory, new_path, 0,
                      [&] { return next_renameat(directory, path, new_directory, new_path); });
}

}  // namespace mayfly::preload
