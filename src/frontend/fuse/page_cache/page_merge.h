#pragma once

// The three-way merge of a mapped page. The *base* is what the kernel's page held when it was last
// clean, *modified* is what it holds now, and *stored* is what the file holds now.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "metadata/protocol/byte_mask.h"

namespace mayfly {

using Page = std::vector<std::byte>;
using PageView = std::span<const std::byte>;

size_t get_page_size();

/// Returns the offset of the page that contains `offset`.
inline uint64_t get_page_offset(uint64_t offset) { return offset - offset % get_page_size(); }

/// Returns a 64-bit checksum that is never 0.
uint64_t hash_page(PageView page);

/// Finds the base from its checksum alone. This succeeds if all bytes that this node changed lie on
/// one side of all that others changed, because the base is then a prefix of one page followed by
/// the rest of the other. It also succeeds if all changed bytes were zeros, as in the rows of a new
/// array, because the base then has zeros wherever the two pages differ.
std::optional<Page> reconstruct_base(uint64_t base_checksum, PageView modified, PageView stored);

/// Returns whether a merge may produce a value that nobody wrote. A byte that equals the base
/// counts as not stored. That is in doubt if another writer has changed it, and both have changed a
/// byte of the same machine word.
bool is_merge_ambiguous(PageView base, PageView modified, PageView stored);

/// Returns whether this node and another writer have both changed a byte, even to the same value.
bool has_write_conflict(PageView base, PageView modified, PageView stored);

/// The file ranges that a writeback must write, in ascending order, and their changed bytes.
class ChangedRanges {
 public:
  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;

    friend bool operator==(const Range&, const Range&) = default;
  };

  /// Two changed bytes share a range if at most `max_gap` unchanged ones separate them.
  ChangedRanges(uint64_t first_offset, uint64_t max_gap) : max_gap_(max_gap), mask_{first_offset} {}

  /// Adds the bytes of `modified`, which starts at file offset `offset`, that differ from `base`.
  void compare_page(uint64_t offset, PageView base, PageView modified);

  const ByteMask& get_mask() const { return mask_; }
  const std::vector<Range>& get_ranges() const { return ranges_; }

 private:
  uint64_t max_gap_;
  ByteMask mask_;
  std::vector<Range> ranges_;
};

}  // namespace mayfly
