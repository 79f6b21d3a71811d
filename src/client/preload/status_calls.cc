// The replacements of the calls that query the attributes of a file.

#include "client/preload/status_calls.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include "client/library/path_resolver.h"
#include "client/library/user_memory.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/interpose.h"

namespace mayfly::preload {
namespace {

using client::ResolvedFile;
using ipc::ResolvePurpose;

/// The arguments of `fstatat` that name a file.
struct FileArguments {
  int directory = AT_FDCWD;
  const char* path = "";
  int flags = 0;
};

/// Returns nothing if the kernel must serve the call.
std::optional<ResolvedFile> resolve_file(const FileArguments& arguments, ResolvePurpose purpose) {
  if ((arguments.flags & ~(AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH)) != 0) return {};
  const std::string_view path = client::read_path_argument(arguments.path);
  if (path.empty() && path.data() != nullptr && *path.data() == '\0' &&
      (arguments.flags & AT_EMPTY_PATH) != 0) {
    return client::resolve_open_file(arguments.directory);
  }
  const std::optional<ResolvedFile> file = client::resolve_path(arguments.directory, path, purpose);
  const bool must_follow = file && file->attributes.type == FileType::kSymlink &&
                           (arguments.flags & AT_SYMLINK_NOFOLLOW) == 0;
  return must_follow ? std::nullopt : file;
}

void convert_status(const ResolvedFile& file, struct stat& output) { output = file.get_status(); }

void convert_status(const ResolvedFile& file, struct statx& output) {
  const struct stat status = file.get_status();
  const auto convert_time = [](timespec time) {
    return statx_timestamp{time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
  };
  output = {.stx_mask = STATX_BASIC_STATS | STATX_MNT_ID,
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
            .stx_dev_minor = minor(status.st_dev),
            .stx_mnt_id = file.mount->id};
}

int fail_with(int error) {
  errno = error;
  return -1;
}

/// Gives a file of a read mount the device of its store.
void correct_device(struct stat& status) {
  if (client::is_read_mount_device(status.st_dev))
    status.st_dev = client::find_mount_of_device(status.st_dev)->device;
}

void correct_device(struct statx& status) {
  const dev_t device = makedev(status.stx_dev_major, status.stx_dev_minor);
  if (!client::is_read_mount_device(device)) return;
  const client::MountEntry& mount = *client::find_mount_of_device(device);
  status.stx_dev_major = major(mount.device);
  status.stx_dev_minor = minor(mount.device);
  if ((status.stx_mask & STATX_MNT_ID) != 0) status.stx_mnt_id = mount.id;
}

/// Fills `output` from `file`, or returns `forward()`.
int return_status(const std::optional<ResolvedFile>& file, auto* output, auto forward) {
  if (file && file->error != 0) return fail_with(file->error);
  if (!file || !client::try_overwrite_memory(output, sizeof(*output))) {
    const int result = forward();
    if (result == 0) correct_device(*output);
    return result;
  }
  convert_status(*file, *output);
  return 0;
}

int query_status(const FileArguments& arguments, auto* output, auto forward) {
  return return_status(resolve_file(arguments, ResolvePurpose::kStatus), output, forward);
}

int query_descriptor_status(int descriptor, struct stat* output, auto& next,
                            auto... next_arguments) {
  return return_status(client::resolve_open_file(descriptor), output, [&] {
    return next.is_defined() ? next(next_arguments...) : call_kernel(SYS_fstat, descriptor, output);
  });
}

/// glibc has either `stat` or `__xstat` as a default version, so `next` may be undefined.
int query_status(const FileArguments& arguments, struct stat* output, auto& next,
                 auto... next_arguments) {
  return query_status(arguments, output, [&] {
    return next.is_defined() ? next(next_arguments...)
                             : call_kernel(SYS_newfstatat, arguments.directory, arguments.path,
                                           output, arguments.flags);
  });
}

/// Writing and executing also depend on the mount's options. The kernel admits only a process
/// whose real and effective ids are equal.
int check_access(const FileArguments& arguments, int mode, auto forward) {
  if ((mode & ~R_OK) != 0) move_linked_descriptor(arguments.path);
  const std::optional<ResolvedFile> file =
      (mode & ~R_OK) == 0 ? resolve_file(arguments, ResolvePurpose::kTraversal) : std::nullopt;
  if (file && file->error != 0) return fail_with(file->error);
  return file && file->is_access_granted(mode) ? 0 : forward();
}

}  // namespace

long correct_statx_result(long result, struct statx* output) {
  if (result == 0) correct_device(*output);
  return result;
}

MAYFLY_INTERPOSE(int, stat, const char* path, struct stat* output) {
  return query_status({.path = path}, output, next_stat, path, output);
}
MAYFLY_ALIAS(stat64, stat);

MAYFLY_INTERPOSE(int, __xstat, int version, const char* path, struct stat* output) {
  return query_status({.path = path}, output, next___xstat, version, path, output);
}
MAYFLY_ALIAS(__xstat64, __xstat);

MAYFLY_INTERPOSE(int, lstat, const char* path, struct stat* output) {
  return query_status({AT_FDCWD, path, AT_SYMLINK_NOFOLLOW}, output, next_lstat, path, output);
}
MAYFLY_ALIAS(lstat64, lstat);

MAYFLY_INTERPOSE(int, __lxstat, int version, const char* path, struct stat* output) {
  return query_status({AT_FDCWD, path, AT_SYMLINK_NOFOLLOW}, output, next___lxstat, version, path,
                      output);
}
MAYFLY_ALIAS(__lxstat64, __lxstat);

MAYFLY_INTERPOSE(int, fstat, int descriptor, struct stat* output) {
  return query_descriptor_status(descriptor, output, next_fstat, descriptor, output);
}
MAYFLY_ALIAS(fstat64, fstat);

MAYFLY_INTERPOSE(int, __fxstat, int version, int descriptor, struct stat* output) {
  return query_descriptor_status(descriptor, output, next___fxstat, version, descriptor, output);
}
MAYFLY_ALIAS(__fxstat64, __fxstat);

MAYFLY_INTERPOSE(int, fstatat, int directory, const char* path, struct stat* output, int flags) {
  return query_status({directory, path, flags}, output, next_fstatat, directory, path, output,
                      flags);
}
MAYFLY_ALIAS(fstatat64, fstatat);

MAYFLY_INTERPOSE(int, __fxstatat, int version, int directory, const char* path, struct stat* output,
                 int flags) {
  return query_status({directory, path, flags}, output, next___fxstatat, version, directory, path,
                      output, flags);
}
MAYFLY_ALIAS(__fxstatat64, __fxstatat);

MAYFLY_INTERPOSE(int, statx, int directory, const char* path, int flags, unsigned mask,
                 struct statx* output) {
  const auto forward = [&] { return next_statx(directory, path, flags, mask, output); };
  // The mount has no birth times either.
  if ((mask & ~(STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID)) != 0)
    return return_status({}, output, forward);
  return query_status({directory, path, flags}, output, forward);
}

MAYFLY_INTERPOSE(int, access, const char* path, int mode) {
  return check_access({.path = path}, mode, [&] { return next_access(path, mode); });
}

MAYFLY_INTERPOSE(int, faccessat, int directory, const char* path, int mode, int flags) {
  const auto forward = [&] { return next_faccessat(directory, path, mode, flags); };
  if ((flags & ~(AT_EACCESS | AT_SYMLINK_NOFOLLOW)) != 0) return forward();
  return check_access({directory, path, flags & AT_SYMLINK_NOFOLLOW}, mode, forward);
}

}  // namespace mayfly::preload
