#pragma once

// What a mount offers to the client library beyond POSIX. Header-only.

#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <string_view>

#include "metadata/attributes.h"

namespace mayfly {

/// Yields the daemon's `FileHandle` of a descriptor.
inline constexpr unsigned kGetHandleCommand = _IOR('M', 0xf1, uint64_t);

/// Applies its argument, an operation of `flock`, to a directory across all nodes. The kernel keeps
/// `flock` itself on a directory from the server.
inline constexpr unsigned kLockDirectoryCommand = _IO('M', 0xf2);

/// With the argument 1, makes the calling thread's writes through the descriptor appends, until a
/// call with 0. Fails with EOPNOTSUPP if the page cache would split them, or the thread is unknown.
inline constexpr unsigned kSetAppendModeCommand = _IO('M', 0xf3);

/// A *reopen name* is this prefix and a file id in decimal, with leading zeros that make it longer
/// than the name of any entry. Opening it in the root directory opens that file, whatever its name
/// and mode have become.
inline constexpr std::string_view kReopenPrefix = ".mayfly-inode-";
using ReopenName = std::array<char, kMaxNameLength + 1>;

inline ReopenName make_reopen_name(FileId file) {
  ReopenName name;
  for (auto digit = name.rbegin(); digit != name.rend(); ++digit, file.value /= 10) {
    *digit = static_cast<char>('0' + file.value % 10);
  }
  std::ranges::copy(kReopenPrefix, name.begin());
  return name;
}

/// The reopen name of a *placeholder id* leads to a socket inode for which every `stat` fails with
/// EBADF. No file or directory alias has such an id. Each process takes an inode of its own, so
/// that processes do not contend for one reference count.
inline constexpr uint64_t kFirstPlaceholderId = ~uint64_t{0} << 32;

inline FileId make_placeholder_id(pid_t process) { return {kFirstPlaceholderId + process}; }
inline bool is_placeholder_id(FileId file) { return file.value >= kFirstPlaceholderId; }

inline std::optional<FileId> parse_reopen_name(std::string_view name) {
  if (name.size() != sizeof(ReopenName) || !name.starts_with(kReopenPrefix)) return std::nullopt;
  FileId file;
  const char* const end = name.data() + name.size();
  const auto parsed = std::from_chars(name.data() + kReopenPrefix.size(), end, file.value);
  return parsed.ptr == end && parsed.ec == std::errc() ? std::optional(file) : std::nullopt;
}

}  // namespace mayfly
