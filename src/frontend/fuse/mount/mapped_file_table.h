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

  /// Returns one bit for each entry of `file`.
  uint64_t find_entries(FileId file) const {
    uint64_t entries = 0;
    for (size_t index = 0; index < kCapacity; ++index) {
      if (files[index] == file.value) entries |= uint64_t{1} << index;
    }
    return entries;
  }

  /// Returns whether `file` has been mapped without a gap since a writeback of the client's stores.
  bool has_writeback(FileId file) const { return (written_back_entries & find_entries(file)) != 0; }

  /// Returns whether a child of `fork` may have inherited a mapping of `file`, which no table
  /// lists. Only one such file is known, so another's terminated reader can count as its writer.
  bool may_be_inherited(FileId file) const { return inherited_file == file.value; }

  std::array<std::atomic<uint64_t>, kCapacity> files;
  /// The daemon sets the bits. The client gives a new entry the bit of its file's other entries.
  mutable std::atomic<uint64_t> written_back_entries;
  std::atomic<uint64_t> inherited_file;  ///< The last entry at a `fork`, or 0.
  std::atomic<uint8_t> is_ending;        ///< The client exits, or calls `execve`.
};

}  // namespace mayfly::ipc
