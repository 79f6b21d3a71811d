#pragma once

// The kernel locks a directory during a create or an unlink, so a node has one in flight for each
// directory. These functions announce the call to the daemon first, which moves round trips out of
// that lock. The kernel still makes the call, and raises its events. Call them outside a scope.

#include <optional>

namespace mayfly::client {

/// These have the arguments and the results of `openat` and of `unlinkat` without flags. They
/// return nothing, and keep errno, if the caller must make the plain call.
std::optional<int> try_announced_create(int directory, const char* path, int flags, unsigned mode);
std::optional<int> try_announced_unlink(int directory, const char* path);

}  // namespace mayfly::client
