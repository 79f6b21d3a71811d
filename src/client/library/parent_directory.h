#pragma once

// The kernel caches no names of a store, so each directory of a path costs a FUSE request. A
// process that creates or removes many files keeps a descriptor of their directory instead, and
// checks in the mirror that the path still leads to it. See journal/directory-locks.md.

#include <string_view>

#include <absl/functional/function_ref.h>

#include "client/library/mount_table.h"

namespace mayfly::client {

/// A path up to its last slash, and the directory that it names.
struct ResolvedParent {
  int start_directory = -1;  ///< As in `openat`.
  std::string_view path;
  const MountEntry* mount = nullptr;
  InodeIdentity identity;
  bool is_unreachable = false;  ///< The walk has failed with EIO, and `identity` is not set.
};

/// Returns nothing if `path` is empty or long, or if the kernel must resolve it. Call it outside a
/// `CallScope`.
std::optional<ResolvedParent> resolve_parent(int start_directory, std::string_view path);

/// Returns `use(descriptor)` for an O_PATH descriptor of `parent`, or nothing if there is none. It
/// returns -EIO for an unreachable one. A negative result makes the next call open the directory
/// again.
std::optional<int> use_parent(const ResolvedParent& parent, absl::FunctionRef<int(int)> use);

}  // namespace mayfly::client
