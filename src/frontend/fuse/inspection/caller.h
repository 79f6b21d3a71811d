#pragma once

#include <sys/types.h>

#include "fs/api/file_system.h"

namespace mayfly {

/// The thread whose system call caused a request.
struct Caller {
  uid_t user = 0;
  pid_t thread = 0;
};

/// Returns EACCES unless the mode grants `access`, a mask of R_OK, W_OK and X_OK. The kernel admits
/// only the store's user, who owns every file, so only the owner's bits count.
Status check_permission(Caller caller, const Attributes& attributes, int access);

/// Returns the access mask that opening a file with `open_flags` requires.
int get_required_access(int open_flags);

OpenOptions make_open_options(int flags);

}  // namespace mayfly
