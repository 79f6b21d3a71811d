#pragma once

#include <cerrno>
#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/task.h"

namespace mayfly {

/// The alignment that direct I/O requires of offsets, lengths and addresses.
inline constexpr uint64_t kDiskAlignment = 4096;

/// Returns whether a write that failed with `code` only lacked space.
inline bool is_space_error(int code) { return code == ENOSPC || code == EDQUOT || code == EFBIG; }

/// The most operations that a `Disk` passes to its device at a time. See journal/storage-tiers.md
/// for the comparison with Linux AIO.
inline constexpr size_t kDiskQueueDepth = 32;

/// The file of the SSD tier. Methods run on the executor, and many calls may be in flight.
class Disk {
 public:
  using Segments = std::vector<std::span<std::byte>>;

  virtual ~Disk() = default;

  /// Transfer all of `segments`, starting at `offset`, or return the disk's error.
  virtual Task<Status> read(uint64_t offset, Segments segments) = 0;
  virtual Task<Status> write(uint64_t offset, Segments segments) = 0;

  /// As `read`, but ahead of the operations that have not reached the device yet.
  virtual Task<Status> read_with_priority(uint64_t offset, Segments segments) {
    return read(offset, std::move(segments));
  }

  /// A disk may consist of several devices, which fail independently. The device changes only at
  /// multiples of 1 MiB. These return the lowest offset on each, and the device of `offset`.
  virtual std::vector<uint64_t> get_device_offsets() const { return {0}; }
  virtual size_t get_device_index(uint64_t /*offset*/) const { return 0; }
};

}  // namespace mayfly
