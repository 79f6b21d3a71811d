#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/result.h"

namespace mayfly::bench {

/// Returns element `index` of the pseudo-random sequence that `seed` selects.
uint64_t get_random_value(uint64_t seed, uint64_t index);

/// The bytes of one benchmark file: a function of the seed, the path and the offset, so that any
/// process can check any range, and data from another run, file or offset is detected.
/// Immutable and thread-safe.
class Content {
 public:
  Content(uint64_t seed, std::string_view path);

  /// Fills `data` with the bytes that start at `offset`.
  void generate_bytes(uint64_t offset, std::span<std::byte> data) const;

  /// Fails with EBADMSG, naming the first wrong byte, unless `data` is the content at `offset`.
  Status check_bytes(uint64_t offset, std::span<const std::byte> data) const;

 private:
  uint64_t key_;
};

}  // namespace mayfly::bench
