#pragma once

// The names by which a client opens files without a path. Header-only. See journal/read-mount.md.

#include <fcntl.h>

#include <array>
#include <charconv>
#include <optional>
#include <string_view>

#include "base/ids.h"

namespace mayfly::ipc {

/// The flags of an open in the id directory whose descriptor is only mapped and closed. That close
/// releases no `fcntl` lock.
inline constexpr int kMappingOpenFlags = O_RDONLY | O_ASYNC | O_APPEND | O_DSYNC | O_NOFOLLOW;

/// Added to those, it spares the daemon its check of the kernel's size of an unchanged file. The
/// caller must compare that size with the mirror's, and open again without the flag unless they are
/// equal.
inline constexpr int kClientChecksSizeFlag = O_NONBLOCK;

/// The flags of an open whose description replaces one of the read mount; F_SETFL then clears them.
/// The close of its temporary number, which is its first, releases no `fcntl` lock.
inline constexpr int kMoveOpenFlags = O_RDONLY | O_APPEND | O_NOATIME | O_NONBLOCK;

/// On the read mount, F_OFD_GETLK for this byte finds a lock if the descriptor may hold one itself.
inline constexpr off_t kLockProbeOffset = INT64_MAX - 1;

/// Two 64-bit numbers in hexadecimal, a dot and a NUL.
using IdName = std::array<char, 34>;

/// Returns the name of `file` in the main mount's id directory.
inline IdName format_id_name(FileId file) {
  IdName name = {};
  std::to_chars(name.begin(), name.end(), file.value, 16);
  return name;
}

/// Returns the name of `file` on the read mount while it has `version`.
inline IdName format_read_name(FileId file, uint64_t version) {
  IdName name = format_id_name(file);
  char* const dot = &name[std::string_view(name.data()).size()];
  *dot = '.';
  std::to_chars(dot + 1, name.end(), version, 16);
  return name;
}

/// Parses one number of a name.
inline std::optional<uint64_t> parse_name_number(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, 16);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace mayfly::ipc
