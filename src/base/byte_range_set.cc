#include "base/byte_range_set.h"

#include <algorithm>

namespace mayfly {

void ByteRangeSet::add_range(ByteRange range) {
  if (range.begin >= range.end) return;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &ByteRange::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &ByteRange::begin);
  if (first != last)
    range = {std::min(range.begin, first->begin), std::max(range.end, (last - 1)->end)};
  ranges_.insert(ranges_.erase(first, last), range);
  if (ranges_.size() <= kMaxRangeCount) return;
  const auto get_gap_before = [](auto next) { return next->begin - (next - 1)->end; };
  auto nearest = ranges_.begin() + 1;
  for (auto next = nearest; next != ranges_.end(); ++next) {
    if (get_gap_before(next) < get_gap_before(nearest)) nearest = next;
  }
  (nearest - 1)->end = nearest->end;
  ranges_.erase(nearest);
}

}  // namespace mayfly
