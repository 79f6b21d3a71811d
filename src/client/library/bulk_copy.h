#pragma once

#include <cstddef>
#include <cstring>
#include <span>

namespace mayfly::client {

/// As `memcpy`, for data that another core has written. For sizes of a block, glibc uses `rep
/// movsb`, which on AMD's Zen 3 is several times slower if `output` is just above a page boundary,
/// as large buffers from `malloc` are. See journal/lent-reads.md.
inline void copy_bulk_bytes(std::span<const std::byte> input, std::byte* output) {
  constexpr size_t kLineSize = 64;
  constexpr size_t kPrefetchDistance = 16 * kLineSize;
  size_t index = 0;
  for (; index + kLineSize <= input.size(); index += kLineSize) {
    if (index + kPrefetchDistance < input.size())
      __builtin_prefetch(&input[index + kPrefetchDistance]);
    std::memcpy(output + index, &input[index], kLineSize);
    asm volatile("" : : : "memory");  // Keeps the compiler from turning the loop into one call.
  }
  if (index < input.size()) std::memcpy(output + index, &input[index], input.size() - index);
}

}  // namespace mayfly::client
