#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "base/executor.h"
#include "fuse/page_merge.h"
#include "storage/store.h"

namespace mayfly {

/// Remembers the base (see page_merge.h) of each kernel page that a process could modify. Every
/// page has a checksum, 0.2% of its size; only the most recent non-zero contents have a copy.
/// Offsets are multiples of the page size.
class ServedPages {
 public:
  /// Checksums are kept and evicted in segments of this many consecutive pages.
  static constexpr size_t kSegmentPageCount = 256;

  /// Half of `memory_bytes` is for checksums and half for copies.
  explicit ServedPages(uint64_t memory_bytes);

  /// Records that the kernel receives `contents` as the page at `offset`.
  void add_page(FileId file, uint64_t offset, PageView contents);

  /// Records a new base for a page that the kernel already has.
  void update_page(FileId file, uint64_t offset, PageView contents);

  void remove_page(FileId file, uint64_t offset);
  void remove_file(FileId file);

  std::optional<uint64_t> find_checksum(FileId file, uint64_t offset);
  std::optional<Page> find_contents(uint64_t checksum) const;

  /// Returns whether the caller should evict a segment before it adds pages.
  bool is_full() const { return segments_.size() >= max_segment_count_; }

  /// Returns the range of the least recently served segment. Once the kernel has dropped its pages,
  /// `finish_eviction` removes it, unless a page has been added to it in between.
  FileRange begin_eviction();
  void finish_eviction(const FileRange& range);

 private:
  using SegmentKey = std::pair<FileId, uint64_t>;  ///< A file and the segment's offset in it.

  struct Segment : ListHook {
    SegmentKey key;
    bool is_being_evicted = false;
    std::array<uint64_t, kSegmentPageCount> checksums = {};  ///< 0 for a page without a record.
  };

  static SegmentKey get_segment_key(FileId file, uint64_t offset);
  uint64_t* find_slot(FileId file, uint64_t offset);

  const size_t max_segment_count_;
  const size_t max_copy_count_;
  const uint64_t zero_checksum_ = hash_page(Page(get_page_size()));
  IntrusiveList<Segment> segment_order_;
  std::map<SegmentKey, Segment> segments_;
  absl::flat_hash_map<uint64_t, Page> copies_;  ///< By checksum.
  std::deque<uint64_t> copy_order_;
};

}  // namespace mayfly
