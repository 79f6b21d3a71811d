#pragma once

#include "base/byte_range.h"
#include "metadata/protocol/messages.h"

namespace mayfly {

class ChainedWrite;

/// Restricts the bytes that a write replaces. It is kept across attempts.
struct WriteFilter {
  const ByteMask* mask = nullptr;                            ///< Null selects all bytes.
  std::optional<std::span<const std::byte>> expected_bytes;  ///< See `WriteCondition`.
  bool may_have_stored = false;
  ChainedWrite* link = nullptr;  ///< Excludes `mask` and `expected_bytes`.

  bool is_valid_for(size_t length) const {
    return !has_checksum() || expected_bytes->size() == length;
  }

  /// Returns the filter of the written bytes with the indexes in `part`.
  WriteFilter slice(ByteRange part) const {
    if (!has_checksum()) return *this;
    return {mask, expected_bytes->subspan(part.begin, part.get_length())};
  }

  void apply_to(WriteData& request) const {
    const auto [file, begin, end] = request.update.range;
    if (mask != nullptr && !mask->contains_range(begin, end))
      request.mask = mask->slice_range(begin, end);
    if (expected_bytes) request.condition.emplace();
    if (has_checksum())
      request.condition->checksum = compute_masked_checksum(begin, *expected_bytes, request.mask);
  }

  bool has_checksum() const { return expected_bytes && !expected_bytes->empty(); }
};

}  // namespace mayfly
