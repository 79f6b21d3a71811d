#include "client/preload/direct_opens.h"

#include "client/library/mount_table.h"
#include "client/library/user_memory.h"
#include "client/preload/mapping_calls.h"
#include "client/preload/reopen.h"
#include "frontend/fuse/mount/reopen_interface.h"

namespace mayfly::preload {

int add_direct_open_flag(int directory, const char* path, int flags) {
  if (!accepts_direct_open_flag(flags) || !client::has_mounts() ||
      !client::is_memory_readable(path, 1)) {
    return flags;
  }
  const bool starts_in_store = path[0] == '/' ? client::find_mount_of_path(path) != nullptr
                                              : client::identify_store_file(directory).has_value();
  return starts_in_store && is_mmap_intercepted() ? flags | kDirectOpenFlag : flags;
}

void finish_direct_open(int descriptor, int flags) {
  if (descriptor >= 0 && (flags & kDirectOpenFlag) == 0 && accepts_direct_open_flag(flags) &&
      client::is_regular_store_file(descriptor) && is_mmap_intercepted()) {
    replace_by_direct_descriptor(descriptor);
  }
}

int hide_direct_open_flag(int descriptor, int flags) {
  return flags >= 0 && (flags & kDirectOpenFlag) != 0 && client::identify_store_file(descriptor)
             ? flags & ~kDirectOpenFlag
             : flags;
}

}  // namespace mayfly::preload
