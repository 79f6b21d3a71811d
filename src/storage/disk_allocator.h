#pragma once

#include <array>
#include <bit>
#include <bitset>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "base/buffer.h"

namespace mayfly {

/// The number of a `kBlockSize` piece of the disk file.
using DiskPage = uint32_t;

/// The location of one buffer on the disk. A full block has a page of its own. Smaller buffers are
/// packed without gaps, and one that does not fit continues at the start of any other page. So
/// every free page is usable, however the free space is fragmented.
struct DiskSlot {
  DiskPage first_page = 0;
  DiskPage last_page = 0;
  uint16_t start = 0;  ///< The offset in `first_page`.
  uint16_t size = 0;

  bool is_packed() const { return size < kBlockSize; }
  size_t get_size_in_first_page() const { return std::min<size_t>(size, kBlockSize - start); }

  friend bool operator==(const DiskSlot&, const DiskSlot&) = default;
};

/// The pages from `begin` up to, but not including, `end`.
struct PageRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

/// Allocates reference-counted disk pages, in long runs where it can. A slot holds one reference
/// for each of its bytes in a page, so the count also tells how much of the page is in use.
class DiskAllocator {
 public:
  explicit DiskAllocator(uint64_t disk_bytes) : page_count_(disk_bytes / kBlockSize) {}

  /// Returns the memory that the allocator of a full disk occupies.
  static uint64_t get_max_footprint(uint64_t disk_bytes);

  /// Returns a free page to write, which is pending until `finish_write` or `quarantine_pages`.
  std::optional<DiskPage> allocate_page();
  bool has_free_page() const { return used_count_ + pending_count_ < get_usable_page_count(); }

  /// A suspended allocator has no free page, except for `allocate_probe_page`.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  bool is_suspended() const { return is_suspended_; }
  /// Returns a page for which `is_suitable` holds. That must be equal for all pages of an aligned
  /// MiB.
  std::optional<DiskPage> allocate_probe_page(absl::FunctionRef<bool(DiskPage)> is_suitable);

  /// Frees those of the pending `pages` that no slot has retained.
  void finish_write(std::span<const DiskPage> pages);

  void retain_slot(const DiskSlot& slot);
  void release_slot(const DiskSlot& slot);

  /// Counts a read of `page`, and returns how many it has had in `period`, up to 3.
  int count_read(DiskPage page, uint32_t period);

  /// Returns a range that starts with the first sparse page from `begin` on, and whose sparse pages
  /// hold at most `max_bytes`. A page is *sparse* if it is in use, and an eighth of it is not.
  PageRange find_sparse_pages(uint64_t begin, uint64_t max_bytes) const;
  bool has_sparse_page(const DiskSlot& slot, PageRange pages) const;

  /// Withdraws pending `pages` that could not be written, and reduces the capacity: after ENOSPC
  /// to the file's current size, and after any other error to the pages in use.
  void quarantine_pages(std::span<const DiskPage> pages, int error_code);
  const std::vector<DiskPage>& get_quarantined_pages() const { return quarantined_pages_; }

  /// Frees the quarantined pages and restores the capacity.
  void end_quarantine();

  uint64_t get_page_count() const { return page_count_; }
  uint64_t get_used_bytes() const { return used_count_ * kBlockSize; }
  uint64_t get_capacity_bytes() const { return get_usable_page_count() * kBlockSize; }

 private:
  static constexpr uint32_t kPagesPerGroup = 64;

  enum class Health : uint8_t { kHealthy, kCannotGrow, kCannotWrite };

  struct PageGroup {
    std::array<uint32_t, kPagesPerGroup> reference_counts{};
    uint32_t free_count = 0;
    uint32_t read_period = 0;
    /// The pages that were read at least once, and at least twice, in `read_period`.
    std::array<std::bitset<kPagesPerGroup>, 2> read_pages;
  };

  uint64_t get_file_page_count() const;
  uint64_t get_usable_page_count() const;
  uint32_t& get_reference_count(DiskPage page);
  /// Returns the referenced bytes of `page` if it is sparse, and otherwise 0.
  uint32_t get_sparse_bytes(uint64_t page) const;
  void release_page(DiskPage page, uint32_t count);
  void add_free_pages(uint32_t group_index, int delta);
  /// Returns false if the file cannot grow.
  bool append_group();
  void select_group(uint32_t group_index);
  void select_next_group();
  std::optional<uint32_t> find_free_group(absl::FunctionRef<bool(DiskPage)> is_suitable);

  const uint64_t page_count_;
  uint64_t used_count_ = 0;
  uint64_t pending_count_ = 0;
  std::deque<PageGroup> groups_;
  /// The indexes of the groups that have free pages, by the binary logarithm of their number.
  std::array<absl::btree_set<uint32_t>, std::bit_width(kPagesPerGroup)> groups_by_free_count_;
  /// The part of the selected group that has not been searched yet.
  uint64_t cursor_ = 0;
  uint64_t cursor_end_ = 0;
  Health health_ = Health::kHealthy;
  bool is_suspended_ = false;
  std::vector<DiskPage> quarantined_pages_;
};

}  // namespace mayfly
