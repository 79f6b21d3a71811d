#pragma once

#include <algorithm>
#include <climits>
#include <cstdint>
#include <string>

namespace mayfly {

/// A set of file offsets, with one bit for each from `first_offset` on.
struct ByteMask {
  uint64_t first_offset = 0;
  std::string bits;

  /// `offset` must be at least `first_offset`.
  void add_offset(uint64_t offset) {
    const uint64_t index = (offset - first_offset) / CHAR_BIT;
    if (index >= bits.size()) bits.resize(index + 1);
    bits[index] = static_cast<char>(bits[index] | get_bit(offset));
  }

  bool contains(uint64_t offset) const {
    const uint64_t index = (offset - first_offset) / CHAR_BIT;
    return offset >= first_offset && index < bits.size() && (bits[index] & get_bit(offset)) != 0;
  }

  bool contains_range(uint64_t begin, uint64_t end) const {
    while (begin < end && contains(begin)) ++begin;
    return begin == end;
  }

  /// Returns a mask that equals this one from `begin`, which is at least `first_offset`, to `end`.
  ByteMask slice_range(uint64_t begin, uint64_t end) const {
    const uint64_t index = std::min<uint64_t>((begin - first_offset) / CHAR_BIT, bits.size());
    return {first_offset + index * CHAR_BIT, bits.substr(index, (end - begin) / CHAR_BIT + 2)};
  }

 private:
  int get_bit(uint64_t offset) const { return 1 << (offset - first_offset) % CHAR_BIT; }
};

}  // namespace mayfly
