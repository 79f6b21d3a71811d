#include "fuse/caller.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace mayfly {
namespace {

/// The kernel's __FMODE_EXEC, which execve sets in the open flags.
constexpr int kOpenForExecution = 0x20;

int get_granted_access(Caller caller, const Attributes& attributes) {
  if (!caller.is_root()) return static_cast<int>((attributes.mode & S_IRWXU) >> 6);
  const bool is_executable = attributes.type == FileType::kDirectory ||
                             (attributes.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  return R_OK | W_OK | (is_executable ? X_OK : 0);
}

}  // namespace

Status check_permission(Caller caller, const Attributes& attributes, int access) {
  if ((access & ~get_granted_access(caller, attributes)) != 0) return Error{EACCES};
  return {};
}

int get_required_access(int open_flags) {
  if ((open_flags & kOpenForExecution) != 0) return X_OK;
  const int mode = open_flags & O_ACCMODE;
  const bool writes = mode != O_RDONLY || (open_flags & O_TRUNC) != 0;
  return (mode != O_WRONLY ? R_OK : 0) | (writes ? W_OK : 0);
}

}  // namespace mayfly
