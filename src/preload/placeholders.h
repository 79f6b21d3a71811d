#pragma once

// Opening a file through FUSE costs several wake-ups of the daemon, so `open` returns a
// *placeholder*: an O_PATH descriptor of a socket inode that the mount makes up. The kernel refuses
// I/O on it with EBADF and reopening it through /proc with ENXIO, and the mount refuses `fstat`. So
// a call that the library misses fails.
//
// Before a call that needs the kernel, the description is *materialized*: the file is opened on the
// mount, and replaces the placeholder under each of its numbers.
//
// See journal/preload-descriptors.md.

#include "preload/descriptor_table.h"

namespace mayfly::preload {

// These need a `CallScope`.

/// Has the arguments of `openat`, with the umask applied. May fail with `kUseMount`.
int open_placeholder(int directory, const char* path, int flags, mode_t mode);

/// Lets `descriptor`, which the kernel has opened with these arguments, use shared memory for I/O.
void track_real_descriptor(int descriptor, int directory, const char* path, int flags);

/// As `dup2`, but `target` keeps its close-on-exec flag.
void replace_descriptor(int source, int target);

/// The caller has locked `description` exclusively. A failure sets `materialization_error`. It is
/// also reported on standard error, since calls such as `fork` and `poll` succeed despite it.
void materialize_description(Description& description);

// These enter a scope if they have work to do, and do nothing where none is available.

void materialize_descriptor(int descriptor);
void materialize_all_descriptors();

/// Call it before another process or program gets the descriptors.
void prepare_inheritance();

/// Materializes all descriptors if `path` may lead to one through /proc or /dev/fd.
void materialize_for_path(const char* path);

/// Closing any descriptor of a file drops the process's record locks on it: materializing would do
/// that wrongly, and closing a placeholder would not. So this leaves the file of `descriptor`
/// without placeholders, now and later.
void prepare_record_lock(int descriptor);

/// Leaves the process without placeholders, now and later.
void disable_placeholders();

}  // namespace mayfly::preload
