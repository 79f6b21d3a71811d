#pragma once

// What a mount offers to the client library beyond POSIX. Header-only.

#include <sys/ioctl.h>

#include <cstdint>

namespace mayfly {

/// Calls `FileSystem::declare_checkpoint`, through any directory.
inline constexpr unsigned kDeclareCheckpointCommand = _IO('M', 0xe0);

/// Yields the daemon's `FileHandle` of a descriptor.
inline constexpr unsigned kGetHandleCommand = _IOR('M', 0xf1, uint64_t);

/// Applies its argument, an operation of `flock`, to a directory across all nodes. The kernel keeps
/// `flock` itself on a directory from the server.
inline constexpr unsigned kLockDirectoryCommand = _IO('M', 0xf2);

/// Fails with the EIO that the kernel has replaced with the short count of a read, if there is one.
inline constexpr unsigned kTakeReadErrorCommand = _IO('M', 0xf4);

/// Makes all later writes, creates and unlinks on the node use the kernel, which raises their
/// inotify events.
inline constexpr unsigned kAnnounceWatchCommand = _IO('M', 0xd0);

/// Returns once no write that was submitted through shared memory can take effect any more.
inline constexpr unsigned kCancelWritesCommand = _IO('M', 0xd1);

/// RWF_NOAPPEND, which old headers lack.
inline constexpr int kNoAppendFlag = 0x20;

enum class AppendMode : uint8_t { kDefault, kAppend, kOverwrite };

/// Applies its argument, an `AppendMode`, to the calling thread's writes through the descriptor.
/// Fails with EOPNOTSUPP if the page cache would split its appends, or the thread is unknown.
inline constexpr unsigned kSetAppendModeCommand = _IO('M', 0xf3);

}  // namespace mayfly
