#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>

#include "client/library/mount_table.h"

namespace mayfly::client {

/// Has the arguments and the result of `renameat`, which `replace_target()` calls. Needs no
/// `CallScope`.
///
/// The kernel looks up the two names one after the other. If another node makes the same rename in
/// between, it finds one inode under both and reports success without a request. RENAME_NOREPLACE
/// gives EEXIST instead, and the source is gone for the call that follows.
int rename_entry(int directory, const char* path, int new_directory, const char* new_path,
                 auto replace_target) {
  if (!identify_store_path(directory, path)) return replace_target();
  const int saved_errno = errno;
  if (::syscall(SYS_renameat2, directory, path, new_directory, new_path, RENAME_NOREPLACE) == 0) {
    return 0;
  }
  if (errno == EIO || errno == ENOTCONN || errno == ECONNABORTED)
    return -1;  // It may have renamed.
  errno = saved_errno;
  return replace_target();
}

}  // namespace mayfly::client
