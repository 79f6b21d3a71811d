#pragma once

// How the client library selects whether a descriptor uses the page cache. Header-only. See
// journal/direct-descriptors.md.

#include <fcntl.h>
#include <sys/ioctl.h>

#include <cstdint>

namespace mayfly {

/// Among the flags of `open`, makes `read` and `write` bypass the page cache. It has no other
/// effect on a regular file, and cannot be cleared.
inline constexpr int kDirectOpenFlag = O_ASYNC;

/// Returns whether an open with `flags` uses the page cache in the cached mode, unless it has
/// `kDirectOpenFlag`. That flag does not apply to O_DIRECT, for which the kernel would no longer
/// revalidate the size before an asynchronous read.
constexpr bool accepts_direct_open_flag(int flags) {
  const int mode = flags & (O_ACCMODE | O_APPEND);
  return (flags & (O_DIRECT | O_PATH | O_DIRECTORY)) == 0 &&
         ((flags & O_ACCMODE) == O_RDONLY || mode == O_RDWR);
}

/// A reopen gives the daemon's handle of a descriptor a second open file description, which shares
/// its locks and errors. The handle lasts until the kernel has released both. The steps are:
/// 1. `get_prepare_command` on the descriptor. It yields the handle, or fails with EALREADY if the
///    descriptor serves the purpose.
/// 2. An `open` of the descriptor's link in /proc, with its access mode and `get_reopen_flags`.
/// 3. `kAttachCommand` with the handle, on the new descriptor. Other calls fail until then.
enum class ReopenPurpose : uint8_t {
  /// The new descriptor uses the page cache, and its close has no effect.
  kMapping,
  /// It bypasses the page cache. The caller moves it to the number of the first one, and neither
  /// close of that move has an effect.
  kReplacement,
};

constexpr unsigned get_prepare_command(ReopenPurpose purpose) {
  return purpose == ReopenPurpose::kMapping ? _IOR('M', 0xe0, uint64_t) : _IOR('M', 0xe1, uint64_t);
}

constexpr int get_reopen_flags(ReopenPurpose purpose) {
  return kDirectOpenFlag | O_DIRECT | O_NONBLOCK |
         (purpose == ReopenPurpose::kMapping ? O_APPEND : 0);
}

inline constexpr unsigned kAttachCommand = _IOW('M', 0xe2, uint64_t);

/// On any directory, writes back the mappings of the file whose inode number is its argument.
/// Unlike `msync`, it acknowledges nothing, and leaves an error to the file's descriptors.
inline constexpr unsigned kWriteBackCommand = _IOW('M', 0xe3, uint64_t);

}  // namespace mayfly
