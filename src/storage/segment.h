#pragma once

#include <compare>
#include <span>
#include <vector>

#include "storage/tiers.h"

namespace mayfly {

inline constexpr uint32_t kSegmentSize = kMiB;

/// A stored `Block`. An overwrite in its middle leaves two extents with the same buffer or slot.
struct Extent {
  Buffer buffer;  ///< Empty if the bytes are only in `slot`.
  DiskSlot slot;
  uint32_t checksum = 0;
  uint32_t offset = 0;  ///< From the start of the segment.
  uint16_t skip = 0;
  uint16_t length = 0;

  uint32_t get_end() const { return offset + length; }
  bool is_on_disk() const { return buffer.size() == 0; }
  bool has_slot() const { return slot.size != 0; }

  /// A whole block in RAM is *clean* if `slot` holds a copy of it, and otherwise *dirty*.
  bool is_clean() const { return !is_on_disk() && has_slot(); }
  bool is_dirty() const { return length == kBlockSize && !has_slot(); }
};

struct SegmentKey {
  FileId file;
  uint64_t offset = 0;  ///< A multiple of `kSegmentSize`.

  /// Returns the key of the segment that contains byte `offset` of `file`.
  static SegmentKey from_offset(FileId file, uint64_t offset) {
    return {file, offset - offset % kSegmentSize};
  }

  friend auto operator<=>(const SegmentKey&, const SegmentKey&) = default;
};

/// The extents in one aligned `kSegmentSize` range of a file, as a sorted array. A large write or
/// read therefore costs one tree lookup, and neighboring blocks move to the disk together. It
/// charges its space to the `tiers` that its methods receive, and must be emptied before it is
/// destroyed. Parameters are file offsets, and may lie outside the segment.
class Segment {
 public:
  explicit Segment(SegmentKey key) : key_(key) {}

  /// Returns an upper bound of the metadata that `extent_count` more extents add to a segment.
  static uint64_t estimate_growth(size_t extent_count);

  SegmentKey get_key() const { return key_; }
  std::span<const Extent> get_extents() const { return extents_; }

  /// Returns the extents that overlap the range from `begin` to `end`.
  std::span<const Extent> find_extents(uint64_t begin, uint64_t end) const;

  /// Returns the part of `extent` from `begin` to `end`. It has no buffer if `extent` has none.
  Block make_block(const Extent& extent, uint64_t begin, uint64_t end) const;

  /// Returns whether `extent`, an element of this segment, is the first that refers to its buffer.
  bool is_buffer_owner(const Extent& extent) const;

  /// Erases the range from `begin` to `end`, and moves `blocks`, which lie in it, to the segment.
  void replace_range(Tiers& tiers, uint64_t begin, uint64_t end, std::span<Block> blocks);

  /// Copies the extents of `source` from `begin` to `end` to that range, which must be a hole. They
  /// share their buffers and slots with `source`, which must have the same key.
  void share_range(Tiers& tiers, const Segment& source, uint64_t begin, uint64_t end);

  /// Replaces `buffer` with `slot` in its extents. One of its bytes belongs at `offset`.
  void move_to_disk(Tiers& tiers, uint64_t offset, const Buffer& buffer, const DiskSlot& slot);

  /// Makes the block at `offset` clean with `slot`, if it is dirty and still has `buffer`.
  void mark_clean(Tiers& tiers, uint64_t offset, const Buffer& buffer, const DiskSlot& slot);

  /// Makes the whole block at `offset` clean with `buffer`, and returns true, if it is only in
  /// `slot`.
  bool attach_buffer(Tiers& tiers, uint64_t offset, const Buffer& buffer, const DiskSlot& slot);

  /// Takes over the extents of `source`, with a new array and new small buffers. `source` keeps the
  /// old allocations and no charge, so it must only be destroyed.
  void reallocate_from(const Segment& source);

  /// Frees the buffers of the clean blocks, and returns their footprint.
  uint64_t drop_clean_buffers(Tiers& tiers);

 private:
  uint32_t to_segment_offset(uint64_t offset) const;
  uint64_t get_array_footprint() const;
  uint64_t get_buffer_footprint(uint64_t begin, uint64_t end) const;
  /// Replaces the extents that overlap the range from `begin` to `end`, and updates the charges.
  void replace_extents(Tiers& tiers, uint64_t begin, uint64_t end, std::span<Extent> new_extents);
  void splice_extents(std::span<const Extent> old_extents, std::span<Extent> new_extents);

  SegmentKey key_;
  std::vector<Extent, StoreAllocator<Extent>> extents_;
};

}  // namespace mayfly
