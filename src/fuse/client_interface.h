#pragma once

// What a mount offers to the client library beyond POSIX. Header-only.

#include <sys/ioctl.h>

#include <cstdint>

namespace mayfly {

/// Yields the daemon's `FileHandle` of a descriptor.
inline constexpr unsigned kGetHandleCommand = _IOR('M', 0xf1, uint64_t);

/// Applies its argument, an operation of `flock`, to a directory across all nodes. The kernel keeps
/// `flock` itself on a directory from the server.
inline constexpr unsigned kLockDirectoryCommand = _IO('M', 0xf2);

/// With the argument 1, makes the calling thread's writes through the descriptor appends, until a
/// call with 0. Fails with EOPNOTSUPP if the page cache would split them, or the thread is unknown.
inline constexpr unsigned kSetAppendModeCommand = _IO('M', 0xf3);

}  // namespace mayfly
