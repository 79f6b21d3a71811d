#include "preload/watches.h"

#include <sys/inotify.h>

#include "preload/interpose.h"

namespace mayfly::preload {
namespace {

using ipc::Operation;

/// Whether the process has added a watch since the last `keep_watches`.
std::atomic<bool> has_new_watches = false;

uint64_t make_watch_key(int instance, int watch) {
  return uint64_t{static_cast<uint32_t>(instance)} << 32 | static_cast<uint32_t>(watch);
}

/// Asks the kernel for the file, since `path` may enter the mount through a symlink.
void register_watch(uint64_t key, const char* path, bool follows_symlink) {
  const std::optional<client::InodeIdentity> file =
      client::identify_path(AT_FDCWD, path, follows_symlink ? 0 : AT_SYMLINK_NOFOLLOW);
  client::Connection* const connection = file ? client::connect_to_device(file->device) : nullptr;
  if (connection == nullptr) return;
  connection->send_request(
      {.operation = Operation::kAddWatch, .file = {file->inode}, .handle = key});
  has_new_watches = true;
}

}  // namespace

void keep_watches() {
  run_in_scope(has_new_watches, [] {
    has_new_watches = false;
    client::send_to_connected_daemons({Operation::kKeepWatches});
  });
}

MAYFLY_INTERPOSE(int, inotify_add_watch, int instance, const char* path, uint32_t mask) {
  const int watch = next_inotify_add_watch(instance, path, mask);
  run_in_scope(watch >= 0, [&] {
    register_watch(make_watch_key(instance, watch), path, (mask & IN_DONT_FOLLOW) == 0);
  });
  return watch;
}

MAYFLY_INTERPOSE(int, inotify_rm_watch, int instance, int watch) {
  run_in_scope(has_new_watches, [&] {
    client::send_to_connected_daemons(
        {.operation = Operation::kRemoveWatch, .handle = make_watch_key(instance, watch)});
  });
  return next_inotify_rm_watch(instance, watch);
}

}  // namespace mayfly::preload
