#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace mayfly {

/// The CRC-64/XZ of a file, accumulated from disjoint ranges in any order and on any node.
///
/// A CRC is linear, so each range contributes an independent term and the terms are combined with
/// XOR. The term of zeros is zero: holes need not be added.
struct FileChecksum {
  uint64_t file_size = 0;
  uint64_t term_sum = 0;

  void add_bytes(uint64_t offset, std::span<const std::byte> bytes);
  void add_ranges(const FileChecksum& other) { term_sum ^= other.term_sum; }

  /// Returns the checksum of the whole file, in which bytes that were not added are zero.
  uint64_t get_value() const;

  friend bool operator==(const FileChecksum&, const FileChecksum&) = default;
};

/// Returns the CRC-64/XZ of `bytes`.
uint64_t compute_crc64(std::string_view bytes);

}  // namespace mayfly
