#pragma once

#include <array>
#include <bitset>
#include <map>
#include <optional>

#include <absl/container/btree_set.h>

#include "base/executor.h"
#include "frontend/fuse/page_cache/page_copies.h"
#include "storage/store.h"

namespace mayfly {

/// Remembers the base (see page_merge.h) of each kernel page that a process could modify. Every
/// page has a checksum, 0.2% of its size; only some recent non-zero contents have a copy.
/// Offsets are multiples of the page size.
class ServedPages {
 public:
  /// Checksums are kept and evicted in segments of this many consecutive pages.
  static constexpr size_t kSegmentPageCount = 256;

  /// Checksums take up to three quarters of `memory_bytes`, and copies all that the checksums
  /// leave.
  explicit ServedPages(uint64_t memory_bytes);

  /// Records that the kernel receives `contents` as the page at `offset`.
  void add_page(FileId file, uint64_t offset, PageView contents);

  /// Records a new base for a page that the kernel already has.
  void update_page(FileId file, uint64_t offset, PageView contents);

  /// Records that the base of a page that the kernel has is unknown.
  void remove_page(FileId file, uint64_t offset);
  void remove_file(FileId file);

  std::optional<uint64_t> find_checksum(FileId file, uint64_t offset);
  std::optional<Page> find_contents(uint64_t checksum) const;
  bool is_zero_checksum(uint64_t checksum) const { return checksum == zero_checksum_; }

  /// Returns the page-aligned ranges, ascending, of the pages that overlap `range` and that the
  /// kernel may still have.
  std::vector<FileRange> list_resident_ranges(FileRange range) const;

  /// `end_probe` records that the kernel lacks the pages in `uncached`, unless they were added
  /// after `begin_probe`. It keeps their bases: a writeback can outlast its page before Linux 6.16.
  void begin_probe(std::span<const FileRange> ranges);
  void end_probe(std::span<const FileRange> uncached);

  /// Returns whether the caller should evict a segment before it adds pages.
  bool is_full() const { return segments_.size() - retired_count_ >= max_segment_count_; }

  /// Returns whether the next eviction is of a segment that `postpone_eviction` has kept.
  bool is_mostly_in_use() const {
    return segment_order_.empty() || used_count_ > max_segment_count_ * 15 / 16;
  }

  /// Ends an eviction that has found pages in use, and gives the other segments precedence.
  void postpone_eviction(const FileRange& range);

  /// Returns the range of the least recently served segment. Once the kernel has dropped its pages,
  /// `finish_eviction` retires it, unless a page has been added to it in between.
  FileRange begin_eviction();
  void finish_eviction(const FileRange& range);

  /// A retired segment keeps its checksums for the writebacks that outlast their pages.
  bool should_remove_retired() const { return retired_count_ > max_segment_count_ / 4; }
  bool has_too_many_retired() const { return retired_count_ > max_segment_count_ / 2 + 1; }

  /// Returns the files of the retired segments. Once their writebacks have ended, `finish_removal`
  /// removes those segments, unless a page has been added to them in between.
  absl::btree_set<FileId> begin_removal();
  void finish_removal();

 private:
  using SegmentKey = std::pair<FileId, uint64_t>;  ///< A file and the segment's offset in it.

  using PageSet = std::bitset<kSegmentPageCount>;

  struct Segment : ListHook {
    enum class State : uint8_t { kActive, kEvicting, kRetired, kRemoving };

    bool is_retired() const { return state >= State::kRetired; }

    SegmentKey key;
    State state = State::kActive;
    bool is_in_use = false;                                  ///< It is in `used_order_`.
    std::array<uint64_t, kSegmentPageCount> checksums = {};  ///< 0 for a page without a record.
    PageSet resident_pages;
    PageSet probed_pages;
  };

  static SegmentKey get_segment_key(FileId file, uint64_t offset);
  Segment* find_segment(FileId file, uint64_t offset);
  void unlink_segment(Segment& segment);
  void remove_excess_copies();

  /// Calls `function(segment, pages)` for the part of `ranges` in each recorded segment.
  void visit_ranges(std::span<const FileRange> ranges, const auto& function);

  const uint64_t memory_bytes_;
  const size_t max_segment_count_;
  const uint64_t zero_checksum_ = hash_page(Page(get_page_size()));
  IntrusiveList<Segment> segment_order_;  ///< Without the retired ones and those in use.
  IntrusiveList<Segment> used_order_;
  size_t used_count_ = 0;
  size_t retired_count_ = 0;
  std::map<SegmentKey, Segment> segments_;
  absl::btree_set<SegmentKey> resident_segments_;
  PageCopies copies_;
};

}  // namespace mayfly
