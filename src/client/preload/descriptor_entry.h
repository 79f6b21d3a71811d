#pragma once

// The state of descriptor_table.h, which descriptor_moves.cc shares.

#include <array>
#include <atomic>

#include "client/library/file_writer.h"

namespace mayfly::preload {

/// Higher descriptors are left to the kernel.
inline constexpr int kMaxDescriptorCount = 4096;

/// Its initial bytes are zero, so it takes no room in the library's file.
struct DescriptorEntry {
  std::atomic<bool> is_tracked = false;
  /// Identifies the open file description while the descriptor is movable, and is otherwise 0.
  /// Changed under `mutex`. See descriptor_moves.h.
  std::atomic<uint64_t> description_id = 0;
  client::File file;          ///< Replaced under both mutexes, and used under either.
  client::FileWriter writer;  ///< As `file`.
  client::SharedMutex file_mutex;
  client::Mutex mutex;  ///< Guards the file offset and the members below.
  uint64_t open_serial = 0;
  uint64_t offset_user_count = 0;
  bool has_duplicate = false;  ///< Another entry may have the same `description_id`.

  /// Needs both mutexes.
  void assign_file(const client::MountedFile& mounted_file);
};

DescriptorEntry& get_entry(int descriptor);

/// Makes `get_descriptor_limit()` exceed `descriptor`, and returns its entry.
DescriptorEntry& add_entry(int descriptor);

/// A direct system call can close a descriptor unnoticed, so this also asks the kernel. Needs a
/// mutex of the entry.
bool is_entry_current(int descriptor);

}  // namespace mayfly::preload
