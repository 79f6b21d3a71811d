#include "storage/disk_allocator.h"

#include <algorithm>

#include "base/check.h"
#include "storage/disk.h"

namespace mayfly {
namespace {

/// A copy-on-write file system also refuses overwrites, which would quarantine every page in turn.
constexpr size_t kMaxQuarantinedPages = 4096;

}  // namespace

uint64_t DiskAllocator::get_max_footprint(uint64_t disk_bytes) {
  constexpr uint64_t kContainerBytesPerGroup = 32;
  return divide_rounding_up(disk_bytes, kPagesPerGroup * kBlockSize) *
         (sizeof(PageGroup) + kContainerBytesPerGroup);
}

std::optional<DiskPage> DiskAllocator::allocate_page() {
  if (!has_free_page()) return std::nullopt;
  while (true) {
    if (cursor_ == cursor_end_) select_next_group();
    const auto page = static_cast<DiskPage>(cursor_++);
    if (get_reference_count(page) > 0) continue;
    get_reference_count(page) = 1;
    for (auto& pages : groups_[page / kPagesPerGroup].read_pages)
      pages.reset(page % kPagesPerGroup);
    add_free_pages(page / kPagesPerGroup, -1);
    ++pending_count_;
    return page;
  }
}

std::optional<DiskPage> DiskAllocator::allocate_probe_page(
    absl::FunctionRef<bool(DiskPage)> is_suitable) {
  const bool was_suspended = std::exchange(is_suspended_, false);
  std::optional<DiskPage> page = allocate_page();
  if (page && !is_suitable(*page)) {
    finish_write({&*page, 1});
    page.reset();
    if (const std::optional<uint32_t> group_index = find_free_group(is_suitable)) {
      select_group(*group_index);
      page = allocate_page();
    }
  }
  is_suspended_ = was_suspended;
  return page;
}

void DiskAllocator::finish_write(std::span<const DiskPage> pages) {
  pending_count_ -= pages.size();
  used_count_ += pages.size();
  for (const DiskPage page : pages) release_page(page, 1);
}

void DiskAllocator::retain_slot(const DiskSlot& slot) {
  get_reference_count(slot.first_page) += slot.get_size_in_first_page();
  get_reference_count(slot.last_page) += slot.size - slot.get_size_in_first_page();
}

void DiskAllocator::release_slot(const DiskSlot& slot) {
  const size_t first_size = slot.get_size_in_first_page();
  release_page(slot.first_page, first_size);
  if (first_size < slot.size) release_page(slot.last_page, slot.size - first_size);
}

int DiskAllocator::count_read(DiskPage page, uint32_t period) {
  PageGroup& group = groups_[page / kPagesPerGroup];
  if (std::exchange(group.read_period, period) != period) group.read_pages = {};
  int read_count = 1;
  for (auto& pages : group.read_pages) {
    if (!pages.test(page % kPagesPerGroup)) {
      pages.set(page % kPagesPerGroup);
      break;
    }
    ++read_count;
  }
  return read_count;
}

PageRange DiskAllocator::find_sparse_pages(uint64_t begin, uint64_t max_bytes) const {
  const uint64_t limit = get_file_page_count();
  while (begin < limit && get_sparse_bytes(begin) == 0) ++begin;
  uint64_t end = begin;
  for (; end < limit && get_sparse_bytes(end) <= max_bytes; ++end) {
    max_bytes -= get_sparse_bytes(end);
  }
  return {begin, end};
}

bool DiskAllocator::has_sparse_page(const DiskSlot& slot, PageRange pages) const {
  return std::ranges::any_of(std::array{slot.first_page, slot.last_page}, [&](DiskPage page) {
    return pages.begin <= page && page < pages.end && get_sparse_bytes(page) > 0;
  });
}

uint32_t DiskAllocator::get_sparse_bytes(uint64_t page) const {
  const uint32_t count = groups_[page / kPagesPerGroup].reference_counts[page % kPagesPerGroup];
  return count <= kBlockSize / 8 * 7 ? count : 0;
}

void DiskAllocator::quarantine_pages(std::span<const DiskPage> pages, int error_code) {
  pending_count_ -= pages.size();
  quarantined_pages_.insert(quarantined_pages_.end(), pages.begin(), pages.end());
  const bool can_overwrite =
      is_space_error(error_code) && quarantined_pages_.size() <= kMaxQuarantinedPages;
  health_ = std::max(health_, can_overwrite ? Health::kCannotGrow : Health::kCannotWrite);
}

void DiskAllocator::end_quarantine() {
  health_ = Health::kHealthy;
  pending_count_ += quarantined_pages_.size();
  finish_write(std::exchange(quarantined_pages_, {}));
}

uint64_t DiskAllocator::get_file_page_count() const {
  return std::min(page_count_, groups_.size() * kPagesPerGroup);
}

uint64_t DiskAllocator::get_usable_page_count() const {
  if (is_suspended_ || health_ == Health::kCannotWrite) return used_count_;
  if (health_ == Health::kHealthy) return page_count_;
  return get_file_page_count() - quarantined_pages_.size();
}

uint32_t& DiskAllocator::get_reference_count(DiskPage page) {
  return groups_[page / kPagesPerGroup].reference_counts[page % kPagesPerGroup];
}

void DiskAllocator::release_page(DiskPage page, uint32_t count) {
  uint32_t& reference_count = get_reference_count(page);
  MAYFLY_CHECK(reference_count >= count);
  reference_count -= count;
  if (reference_count > 0) return;
  add_free_pages(page / kPagesPerGroup, 1);
  --used_count_;
}

void DiskAllocator::add_free_pages(uint32_t group_index, int delta) {
  uint32_t& free_count = groups_[group_index].free_count;
  const auto old_width = std::bit_width(free_count);
  free_count += delta;
  const auto new_width = std::bit_width(free_count);
  if (old_width == new_width) return;
  if (old_width > 0) groups_by_free_count_[old_width - 1].erase(group_index);
  if (new_width > 0) groups_by_free_count_[new_width - 1].insert(group_index);
}

bool DiskAllocator::append_group() {
  const uint64_t file_page_count = get_file_page_count();
  if (health_ != Health::kHealthy || file_page_count == page_count_) return false;
  groups_.emplace_back();
  add_free_pages(groups_.size() - 1, static_cast<int>(get_file_page_count() - file_page_count));
  return true;
}

void DiskAllocator::select_group(uint32_t group_index) {
  cursor_ = uint64_t{group_index} * kPagesPerGroup;
  cursor_end_ = std::min(cursor_ + kPagesPerGroup, page_count_);
}

void DiskAllocator::select_next_group() {
  if (groups_by_free_count_.back().empty()) append_group();
  const auto emptiest = std::find_if(groups_by_free_count_.rbegin(), groups_by_free_count_.rend(),
                                     [](const auto& groups) { return !groups.empty(); });
  MAYFLY_CHECK(emptiest != groups_by_free_count_.rend());
  select_group(*emptiest->begin());
}

std::optional<uint32_t> DiskAllocator::find_free_group(
    absl::FunctionRef<bool(DiskPage)> is_suitable) {
  for (const auto& groups : groups_by_free_count_) {
    for (const uint32_t group_index : groups) {
      if (is_suitable(group_index * kPagesPerGroup)) return group_index;
    }
  }
  while (append_group()) {
    const auto group_index = static_cast<uint32_t>(groups_.size() - 1);
    if (is_suitable(group_index * kPagesPerGroup)) return group_index;
  }
  return std::nullopt;
}

}  // namespace mayfly
