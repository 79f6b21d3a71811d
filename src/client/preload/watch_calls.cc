// The replacements of the calls that watch a file for changes.

#include "client/preload/watch_calls.h"

#include <fcntl.h>

#include "client/library/mount_table.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/interpose.h"
#include "frontend/fuse/mount/client_interface.h"

namespace mayfly::preload {

void announce_watch(int directory, const char* path) {
  move_descriptor(directory);
  move_linked_descriptor(path);
  run_in_scope(client::has_mounts(), [&] {
    const auto file = client::identify_path(directory, path, AT_EMPTY_PATH);
    if (!file) return;
    // The close of the file itself would release the process's locks.
    const FileDescriptor root(
        ::open(client::get_mount_point(file->device), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (root) ::ioctl(root.get(), kAnnounceWatchCommand);
  });
}

MAYFLY_INTERPOSE(int, inotify_add_watch, int descriptor, const char* path, uint32_t mask) {
  announce_watch(AT_FDCWD, path);
  return next_inotify_add_watch(descriptor, path, mask);
}

MAYFLY_INTERPOSE(int, fanotify_mark, int descriptor, unsigned flags, uint64_t mask, int directory,
                 const char* path) {
  announce_watch(directory, path == nullptr ? "" : path);
  return next_fanotify_mark(descriptor, flags, mask, directory, path);
}

}  // namespace mayfly::preload
