#pragma once

// Makes the files that the process opens on a store bypass the page cache. These functions keep
// errno, and need no `CallScope`. They change nothing unless `is_mmap_intercepted()`, because only
// the library can share a mapping of such a file before Linux 6.6.

namespace mayfly::preload {

/// Returns `flags`, with `kDirectOpenFlag` if `path` starts in a store. It sends no request to any
/// file system. Other files must not get that flag, which would disable signal-driven I/O.
int add_direct_open_flag(int directory, const char* path, int flags);

/// Follows an open with `flags`, whose path may have entered a store, as through a symlink.
void finish_direct_open(int descriptor, int flags);

/// Returns the result `flags` of F_GETFL for `descriptor` without what the library has added.
int hide_direct_open_flag(int descriptor, int flags);

}  // namespace mayfly::preload
