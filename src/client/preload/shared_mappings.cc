#include "client/preload/shared_mappings.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <span>

namespace mayfly::preload {
namespace {

/// It only grows. Once all are in use, each covers several mappings.
struct AddressRange {
  std::atomic<uintptr_t> begin = UINTPTR_MAX;
  std::atomic<uintptr_t> end = 0;
};

constinit std::array<AddressRange, 64> ranges;
constinit std::atomic<size_t> mapping_count;

}  // namespace

void record_shared_mapping(const void* address, size_t length) {
  const auto begin = std::bit_cast<uintptr_t>(address);
  AddressRange& range = ranges[mapping_count++ % ranges.size()];
  uintptr_t old_begin = range.begin;
  while (old_begin > begin && !range.begin.compare_exchange_weak(old_begin, begin)) continue;
  uintptr_t old_end = range.end;
  while (old_end < begin + length && !range.end.compare_exchange_weak(old_end, begin + length))
    continue;
}

bool may_overlap_shared_mapping(const void* address, size_t length) {
  const auto begin = std::bit_cast<uintptr_t>(address);
  const std::span used = std::span(ranges).first(std::min(mapping_count.load(), ranges.size()));
  return std::ranges::any_of(used, [&](const AddressRange& range) {
    return begin < range.end && range.begin < begin + length;
  });
}

}  // namespace mayfly::preload
