#include "fs/prefetch/range_merger.h"

namespace mayfly {
namespace {

constexpr size_t kFirstPredictionCount = 2048;

}  // namespace

void RangeMerger::merge_ranges(Member& member, std::span<Prediction> batch) {
  if (batch.empty()) return;
  member.unlink();
  if (batch.front().is_streamed) return;
  const uint64_t step_bytes = count_range_bytes(batch.front().ranges);
  members_.push_back(member);
  first_predictions_.resize(kFirstPredictionCount);
  if (member.group_id_ == 0) member.group_id_ = ++last_group_id_;
  member.ranges_ = batch.front().ranges;
  member.byte_count_ = byte_count_ += batch.size() * step_bytes;
  std::optional<RangeList> merged_ranges;
  for (Prediction& prediction : batch) {
    FirstPrediction& first = first_predictions_[prediction.key % kFirstPredictionCount];
    if (first.key == prediction.key && is_recent(first.byte_count)) {
      if (std::exchange(member.group_id_, first.group_id) != first.group_id) merged_ranges.reset();
      continue;
    }
    if (first.key == prediction.key && first.group_id == member.group_id_) {
      member.group_id_ = ++last_group_id_;
      merged_ranges.reset();
    }
    first = {prediction.key, member.group_id_, byte_count_};
    if (!merged_ranges) merged_ranges = collect_ranges(member.group_id_);
    prediction.ranges = *merged_ranges;
  }
}

RangeList RangeMerger::collect_ranges(uint64_t group_id) {
  RangeList ranges;
  for (const Member& member : members_) {
    if (member.group_id_ != group_id || !is_recent(member.byte_count_)) continue;
    for (const ByteRange& range : member.ranges_) add_block_range(ranges, range);
  }
  return ranges;
}

}  // namespace mayfly
