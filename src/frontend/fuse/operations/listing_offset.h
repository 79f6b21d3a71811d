#pragma once

// The offset of a position in a listing. Its low half is the number of entries before it, and its
// high half the sum of their names' hashes. So a new listing can tell whether the same entries
// precede that index, which a later `seekdir` requires.

#include <xxhash.h>

#include <cstdint>
#include <limits>
#include <string_view>

namespace mayfly {

inline uint32_t get_listing_index(uint64_t offset) { return static_cast<uint32_t>(offset); }

inline uint64_t hash_entry_name(std::string_view name) {
  return XXH3_64bits(name.data(), name.size());
}

/// Returns the offset that follows the entry `name` at `offset`. It is a valid `off_t`.
inline uint64_t advance_listing_offset(uint64_t offset, std::string_view name) {
  return (offset + 1 + (hash_entry_name(name) << 32)) & std::numeric_limits<int64_t>::max();
}

/// The inverse of `advance_listing_offset`.
inline uint64_t get_previous_listing_offset(uint64_t offset, uint64_t name_hash) {
  return (offset - 1 - (name_hash << 32)) & std::numeric_limits<int64_t>::max();
}

}  // namespace mayfly
