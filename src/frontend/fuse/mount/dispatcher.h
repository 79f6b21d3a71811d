#pragma once

#include <tuple>

#include "frontend/fuse/mount/channel.h"
#include "frontend/fuse/mount/notifier.h"
#include "frontend/fuse/operations/directory_nodes.h"
#include "frontend/fuse/operations/file_operations.h"
#include "frontend/fuse/operations/namespace_operations.h"
#include "frontend/fuse/operations/read_guard.h"

namespace mayfly {

/// The user data of the libfuse session: what its callbacks need to turn a request into a task.
struct Dispatcher {
  Executor& executor;
  FuseChannel& channel;
  DirectoryNodes& nodes;
  ClientMemory& client_memory;
  const Notifier& notifier;
  std::tuple<FileSystem&, PageCache&, PathResolver&, NamespaceOperations&, FileOperations&,
             ReadGuard&, WriteGuard&>
      components;
};

/// Returns the session's callbacks. Each copies its arguments and posts a task. For an operation
/// without a callback libfuse replies ENOSYS, after which the kernel stops sending it and uses its
/// generic code (copy_file_range, lseek, poll) or returns EOPNOTSUPP (xattrs,
/// O_TMPFILE).
fuse_lowlevel_ops make_fuse_callbacks();

}  // namespace mayfly
