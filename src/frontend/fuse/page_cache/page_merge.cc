#include "frontend/fuse/page_cache/page_merge.h"

#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace mayfly {
namespace {

/// Tries every page that consists of a prefix of `head` and the rest of `tail`.
std::optional<Page> find_splice(uint64_t checksum, PageView head, PageView tail) {
  Page candidate(tail.begin(), tail.end());
  for (size_t index = 0; index < candidate.size(); ++index) {
    if (candidate[index] == head[index]) continue;
    candidate[index] = head[index];
    if (hash_page(candidate) == checksum) return candidate;
  }
  return std::nullopt;
}

}  // namespace

size_t get_page_size() { return ::getpagesize(); }

uint64_t hash_page(PageView page) {
  return std::max<uint64_t>(::XXH3_64bits(page.data(), page.size()), 1);
}

std::optional<Page> reconstruct_base(uint64_t base_checksum, PageView modified, PageView stored) {
  for (const PageView page : {stored, modified}) {
    if (hash_page(page) == base_checksum) return Page(page.begin(), page.end());
  }
  Page common(modified.begin(), modified.end());
  for (size_t index = 0; index < common.size(); ++index) {
    if (common[index] != stored[index]) common[index] = std::byte{0};
  }
  if (hash_page(common) == base_checksum) return common;
  if (auto base = find_splice(base_checksum, modified, stored)) return base;
  return find_splice(base_checksum, stored, modified);
}

bool is_merge_ambiguous(PageView base, PageView modified, PageView stored) {
  constexpr size_t kWordSize = 8;
  if (std::memcmp(base.data(), stored.data(), modified.size()) == 0) return false;
  for (size_t begin = 0; begin < modified.size(); begin += kWordSize) {
    bool has_conflict = false;
    bool keeps_stored_byte = false;
    for (size_t index = begin; index < std::min(begin + kWordSize, modified.size()); ++index) {
      if (stored[index] == base[index] || stored[index] == modified[index]) continue;
      (modified[index] == base[index] ? keeps_stored_byte : has_conflict) = true;
    }
    if (has_conflict && keeps_stored_byte) return true;
  }
  return false;
}

bool has_write_conflict(PageView base, PageView modified, PageView stored) {
  for (size_t index = 0; index < modified.size(); ++index) {
    if (modified[index] != base[index] && stored[index] != base[index]) return true;
  }
  return false;
}

void ChangedRanges::compare_page(uint64_t offset, PageView base, PageView modified) {
  for (size_t index = 0; index < modified.size(); ++index, ++offset) {
    if (modified[index] == base[index]) continue;
    mask_.add_offset(offset);
    if (ranges_.empty() || offset - ranges_.back().end > max_gap_) {
      ranges_.push_back({offset, offset + 1});
    } else {
      ranges_.back().end = offset + 1;
    }
  }
}

}  // namespace mayfly
