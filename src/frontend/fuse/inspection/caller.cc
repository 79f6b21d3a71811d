#include "frontend/fuse/inspection/caller.h"

#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

/// The kernel's __FMODE_EXEC, which execve sets in the open flags.
constexpr int kOpenForExecution = 0x20;

}  // namespace

Status check_permission(Caller caller, const Attributes& attributes, int access) {
  if (!is_access_granted(caller.user, attributes, access)) return Error{EACCES};
  return {};
}

int get_required_access(int open_flags) {
  if ((open_flags & kOpenForExecution) != 0) return X_OK;
  const int mode = open_flags & O_ACCMODE;
  const bool writes = mode != O_RDONLY || (open_flags & O_TRUNC) != 0;
  return (mode != O_WRONLY ? R_OK : 0) | (writes ? W_OK : 0);
}

OpenOptions make_open_options(int flags) {
  const bool truncates = (flags & O_TRUNC) != 0;
  return {.is_writable = (flags & O_ACCMODE) != O_RDONLY || truncates,
          .truncates = truncates,
          .is_exclusive = (flags & O_EXCL) != 0};
}

}  // namespace mayfly
