#include "client/preload/read_mount_opens.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "client/library/path_resolver.h"
#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"
#include "client/preload/mapping_calls.h"
#include "frontend/fuse/mount/read_names.h"
#include "frontend/fuse/mount/reopen_interface.h"

namespace mayfly::preload {
namespace {

using client::InodeIdentity;

/// Guards the moves. A move closes a descriptor of the file, which releases the process's record
/// locks, so none may follow the first call that takes such a lock.
constinit client::Mutex move_mutex;
constinit std::atomic<bool> uses_record_locks = false;

[[gnu::constructor]] void register_fork_handler() {
  ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&move_mutex); });
}

int open_on_main_mount(const InodeIdentity& file, int flags) {
  const client::Connection* const connection = client::connect_to_device(file.device);
  return connection == nullptr ? -1
                               : connection->get_read_mount().open_on_main_mount(
                                     decode_inode_number(file.inode), flags | O_CLOEXEC);
}

/// Needs `move_mutex`.
void move_to_main_mount(int descriptor, int direct_flag) {
  replace_unshared_descriptor(descriptor, [&](const client::MountedFile& file) {
    if (!file.is_on_read_mount) return -1;
    const int status_flags = call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_NONBLOCK;
    return open_on_main_mount(file.identity, O_RDONLY | status_flags | direct_flag);
  });
}

int get_direct_flag() { return is_mmap_intercepted() ? kDirectOpenFlag : 0; }

/// Returns `system_call` for a descriptor of the same file that is not on a read mount.
int call_on_main_mount(int descriptor, auto system_call) {
  const int main_descriptor = open_main_descriptor(descriptor);
  if (main_descriptor < 0) return system_call(descriptor);
  const int result = system_call(main_descriptor);
  const int error = errno;
  call_kernel(SYS_close, main_descriptor);
  errno = error;
  return result;
}

}  // namespace

std::optional<int> try_open_on_read_mount(int directory, const char* path, int flags) {
  if (!client::is_plain_read(flags) || uses_record_locks) return std::nullopt;
  const std::optional<client::ResolvedFile> file = client::resolve_path(
      directory, client::read_path_argument(path), ipc::ResolvePurpose::kReading);
  if (file && file->error != 0) {
    errno = file->error;
    return -1;
  }
  // Another library's `mmap` would map the read mount.
  if (!file || !is_mmap_intercepted()) return std::nullopt;
  ::pthread_testcancel();
  int descriptor = -1;
  const std::optional<client::MountedFile> opened = open_on_read_mount(*file, flags, descriptor);
  if (!opened) return std::nullopt;
  if (!is_trackable(descriptor)) {
    call_kernel(SYS_close, descriptor);
    return std::nullopt;
  }
  track_file(descriptor, *opened);
  return descriptor;
}

int open_main_descriptor(int descriptor) {
  if (!client::has_read_mounts()) return -1;
  const std::optional<InodeIdentity> file = client::identify_store_file(descriptor);
  return file && client::is_read_mount_device(file->device) && client::CallScope::is_available()
             ? open_on_main_mount(*file, ipc::kMappingOpenFlags)
             : -1;
}

int64_t read_on_main_mount(const client::MountedFile& file, std::span<const iovec> segments,
                           int64_t offset) {
  // The close would release the process's record locks.
  if (!file.is_on_read_mount || uses_record_locks) return client::kUseMount;
  const FileDescriptor source(open_on_main_mount(file.identity, O_RDONLY | kDirectOpenFlag));
  if (!source) return client::kUseMount;
  const ssize_t result =
      ::preadv(source.get(), segments.data(), static_cast<int>(segments.size()), offset);
  return result < 0 ? -errno : result;
}

void prepare_flock(int descriptor) {
  if (!is_tracked(descriptor) || !client::has_read_mounts()) return;
  const int direct_flag = get_direct_flag();
  run_in_scope(true, [&] {
    const std::lock_guard lock(move_mutex);
    if (!uses_record_locks) move_to_main_mount(descriptor, direct_flag);
  });
}

void prepare_record_lock(int descriptor) {
  if (uses_record_locks || !client::is_regular_store_file(descriptor)) return;
  const int direct_flag = get_direct_flag();
  run_in_scope(true, [&] {
    const std::lock_guard lock(move_mutex);
    if (uses_record_locks) return;
    for (int number = 0; number < get_descriptor_limit(); ++number) {
      move_to_main_mount(number, direct_flag);
    }
    uses_record_locks = true;
  });
}

MAYFLY_INTERPOSE(int, lockf, int descriptor, int command, off_t length) {
  prepare_record_lock(descriptor);
  return next_lockf(descriptor, command, length);
}
MAYFLY_ALIAS(lockf64, lockf);

MAYFLY_INTERPOSE(int, fchmod, int descriptor, mode_t mode) {
  return call_on_main_mount(descriptor, [&](int target) { return next_fchmod(target, mode); });
}

MAYFLY_INTERPOSE(int, fchown, int descriptor, uid_t user, gid_t group) {
  return call_on_main_mount(descriptor,
                            [&](int target) { return next_fchown(target, user, group); });
}

MAYFLY_INTERPOSE(int, futimens, int descriptor, const timespec* times) {
  return call_on_main_mount(descriptor, [&](int target) { return next_futimens(target, times); });
}

MAYFLY_INTERPOSE(int, futimes, int descriptor, const timeval* times) {
  return call_on_main_mount(descriptor, [&](int target) { return next_futimes(target, times); });
}

MAYFLY_INTERPOSE(int, fsync, int descriptor) {
  return call_on_main_mount(descriptor, [](int target) { return next_fsync(target); });
}

MAYFLY_INTERPOSE(int, fdatasync, int descriptor) {
  return call_on_main_mount(descriptor, [](int target) { return next_fdatasync(target); });
}

}  // namespace mayfly::preload
