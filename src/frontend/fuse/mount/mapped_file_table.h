#pragma once

// Header-only.

#include <algorithm>
#include <array>
#include <atomic>

#include "base/ids.h"

namespace mayfly::ipc {

/// Some of the files of which a client has a writable shared mapping. Its close of such a file is
/// not the last, which the daemon would otherwise learn from /proc. An entry that outlives the
/// client also shows that it was killed, which /proc forgets once it is reaped. A missing entry
/// costs that search, and a stale one delays the close's confirmation until the RELEASE. Zeroed
/// memory is an empty table.
struct MappedFileTable {
  static constexpr size_t kCapacity = 48;

  bool contains(FileId file) const {
    return std::ranges::any_of(files, [file](const auto& entry) { return entry == file.value; });
  }

  std::array<std::atomic<uint64_t>, kCapacity> files;
  std::atomic<uint8_t> is_ending;  ///< The client exits, or calls `execve`.
};

}  // namespace mayfly::ipc
