#pragma once

#include <array>

#include "client/library/private_descriptor.h"
#include "fs/cache/block_table.h"

namespace mayfly::client {

/// Copies blocks out of the node's cache. Each page that a process touches stays in its resident
/// set, which dask and Slurm compare with its limit. So it touches about 64 MiB, and has the kernel
/// copy the rest.
class BlockReader {
 public:
  /// `descriptor` is that of the mapped `region`, whose `BlockTable` begins at `table_offset`.
  BlockReader(std::span<std::byte> region, uint64_t table_offset, FileDescriptor descriptor);

  bool contains(const BlockKey& key) const { return table_.contains(key); }

  /// As `BlockTable::copy_bytes`.
  size_t copy_bytes(FileId file, uint64_t version, uint64_t offset, std::span<std::byte> output);

 private:
  /// A page fault maps the aligned window of this size.
  static constexpr size_t kWindowSize = 64 * kKiB;
  static constexpr size_t kMaxWindowCount = 1024;

  bool try_touch_window(const std::byte* address);

  const std::byte* const region_;
  const BlockTable table_;
  PrivateDescriptor* descriptor_ = nullptr;  ///< Null for a table that may be touched as a whole.
  /// By the remainder of a window's number: 0, or the tag of the window that has been touched.
  std::array<std::atomic<uint8_t>, kMaxWindowCount> windows_ = {};
};

}  // namespace mayfly::client
