#pragma once

namespace mayfly {

/// Makes the default logger write to the current standard error from a thread of its own, so that a
/// hung file system or a full pipe blocks no caller. Lines beyond a bounded backlog are counted and
/// dropped. Call it once, before other threads log, and after the last fork whose child logs.
void start_background_log();

}  // namespace mayfly
