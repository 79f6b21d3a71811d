#pragma once

// Tells the daemons about the process's inotify watches. See ipc/watch_table.h.

namespace mayfly::preload {

/// Call it before another process or program may inherit the inotify descriptors. It enters a
/// `CallScope` if it has work to do.
void keep_watches();

}  // namespace mayfly::preload
