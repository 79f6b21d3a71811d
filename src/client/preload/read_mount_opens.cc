#include "client/preload/read_mount_opens.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "client/library/path_resolver.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"
#include "client/preload/mapping_calls.h"
#include "frontend/fuse/mount/read_names.h"

namespace mayfly::preload {
namespace {

/// A close must release such locks, which that of a descriptor of the read mount does not.
constinit std::atomic<bool> uses_record_locks = false;
constinit std::atomic<bool> is_move_expected = false;

bool has_mirrored_size(int descriptor, const client::Connection& connection, FileId file) {
  struct statx status = {};
  const int result = call_kernel(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                                 STATX_SIZE, &status);
  const std::optional<ipc::AttributeEntry> mirrored = connection.get_mirror().find_attributes(file);
  return result == 0 && mirrored && mirrored->size == status.stx_size;
}

}  // namespace

std::optional<int> try_open_on_read_mount(int directory, const char* path, int flags) {
  if (!client::is_plain_read(flags) || uses_record_locks) return std::nullopt;
  const std::string_view text = client::read_path_argument(path);
  if (text.size() > kMaxMovablePathLength) return std::nullopt;
  const std::optional<client::ResolvedFile> file =
      client::resolve_path(directory, text, ipc::ResolvePurpose::kReading);
  if (file && file->error != 0) {
    errno = file->error;
    return -1;
  }
  // Another library's `mmap` would map the read mount.
  if (!file || !is_mmap_intercepted()) return std::nullopt;
  if (is_move_expected && is_move_expected.exchange(false)) return std::nullopt;
  ::pthread_testcancel();
  int descriptor = -1;
  const std::optional<client::MountedFile> opened = open_on_read_mount(*file, flags, descriptor);
  if (!opened) return std::nullopt;
  if (!is_trackable(descriptor)) {
    call_kernel(SYS_close, descriptor);
    return std::nullopt;
  }
  track_movable_file(descriptor, *opened, directory, text);
  if (uses_record_locks) move_descriptor(descriptor);
  return descriptor;
}

int open_main_descriptor(int descriptor) {
  if (!client::has_read_mounts()) return -1;
  const std::optional<client::InodeIdentity> file = client::identify_store_file(descriptor);
  if (!file || !client::is_read_mount_device(file->device) || !client::CallScope::is_available())
    return -1;
  const client::Connection* const connection = client::connect_to_device(file->device);
  if (connection == nullptr) return -1;
  const FileId id = decode_inode_number(file->inode);
  const auto open_file = [&](int flags) {
    return connection->get_read_mount().open_on_main_mount(
        id, ipc::kMappingOpenFlags | O_CLOEXEC | flags);
  };
  const int opened = open_file(ipc::kClientChecksSizeFlag);
  if (opened < 0 || has_mirrored_size(opened, *connection, id)) return opened;
  const int reopened = open_file(0);
  call_kernel(SYS_close, opened);
  return reopened;
}

void expect_move(int descriptor) {
  if (is_tracked(descriptor) &&
      (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY)
    is_move_expected = true;
}

bool prepare_flock(int descriptor) {
  expect_move(descriptor);
  const MoveResult result = move_descriptor(descriptor);
  if (result == MoveResult::kDone) return true;
  if (!report_mount_error(result)) errno = ENOLCK;
  return false;
}

bool prepare_record_lock(int descriptor) {
  if (!uses_record_locks && client::is_regular_store_file(descriptor)) {
    uses_record_locks = true;
    const MoveResult result = move_all_descriptors(/*pins_on_failure=*/false);
    if (is_movable(descriptor) && report_mount_error(result)) return false;
  }
  return prepare_flock(descriptor);
}

MAYFLY_INTERPOSE(int, lockf, int descriptor, int command, off_t length) {
  return prepare_record_lock(descriptor) ? next_lockf(descriptor, command, length) : -1;
}
MAYFLY_ALIAS(lockf64, lockf);

}  // namespace mayfly::preload
