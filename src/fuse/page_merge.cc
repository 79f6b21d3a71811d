#include "fuse/page_merge.h"

#include <unistd.h>
#include <xxhash.h>

#include <algorithm>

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
  if (auto base = find_splice(base_checksum, modified, stored)) return base;
  return find_splice(base_checksum, stored, modified);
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

std::vector<ChangedRanges::Range> find_remote_changes(PageView base, PageView modified,
                                                      PageView stored) {
  std::vector<ChangedRanges::Range> ranges;
  for (size_t index = 0; index < stored.size(); ++index) {
    if (stored[index] == base[index] || modified[index] != base[index]) continue;
    if (ranges.empty() || ranges.back().end != index) ranges.push_back({index});
    ranges.back().end = index + 1;
  }
  return ranges;
}

}  // namespace mayfly
