#include "fs/prefetch/read_sequence.h"

#include "base/buffer.h"

namespace mayfly {
namespace {

/// The last one is usually still being read.
constexpr size_t kExampleCount = 5;
constexpr size_t kMaxOrderedSkipCount = 3;
/// The last window of a sequence is wasted, so it is at most this part of its length.
constexpr uint64_t kReadsPerWindowStep = 4;
constexpr int kHitReward = 2;

}  // namespace

ReadSequence::ReadSequence(ReadOrder order, VisitList visits, Options options,
                           PredictionCounts& counts)
    : order_(std::move(order)),
      visits_(std::move(visits)),
      is_unordered_(options.is_unordered),
      expected_length_(options.expected_length),
      counts_(counts),
      window_(options.window) {}

ReadSequence::~ReadSequence() { remove_steps(steps_.size()); }

bool ReadSequence::record_read(uint64_t key, const std::shared_ptr<const FileVisit>& visit,
                               PredictionCredit& credit) {
  const auto step = std::ranges::find_if(
      steps_, [&](const Step& candidate) { return candidate.key == key && !candidate.is_read; });
  if (step == steps_.end()) return false;
  step->is_read = true;
  counts_.hit_count += step->is_fetched ? 1 : 0;
  ++read_count_;
  interruption_count_ = 0;
  const size_t index = step - steps_.begin();
  // In a small directory, a random read often falls somewhere into the window.
  const bool is_in_order = index <= passed_count_ + kMaxOrderedSkipCount;
  if (is_in_order || is_unordered_) credit.add_amount(kHitReward);
  if (is_unordered_) return true;
  passed_count_ = std::max(passed_count_, index + 1);
  remove_steps(passed_count_ - std::min(passed_count_, kReorderingDistance));
  if (expected_length_ && get_length() > *expected_length_) expected_length_.reset();
  if (is_in_order && read_count_ % kReadsPerWindowStep == 0)
    window_ = std::min(window_ + 1, kMaxWindow);
  if (visit) visits_.push_back(visit);
  if (visits_.size() > kExampleCount) visits_.erase(visits_.begin());
  return true;
}

std::vector<Prediction> ReadSequence::extend_window(WindowBytes limits, const MissingReads& missing,
                                                    PredictionCredit& credit, RangeMerger& merger) {
  const auto get_max_bytes = [&] {
    return is_streamed() ? limits.streamed_bytes : limits.table_bytes;
  };
  const auto has_space = [&](size_t step_count) {
    // A process must not stall at a file that is larger than its share.
    const uint64_t fitting_count = get_max_bytes() / std::max(step_bytes_, kBlockSize);
    limited_window_ = std::clamp<size_t>(fitting_count, 1, window_);
    // One step beyond the expected end shows whether the process reads on.
    if (removed_count_ + steps_.size() > expected_length_.value_or(UINT64_MAX)) return false;
    return order_ && steps_.size() - passed_count_ + step_count <= limited_window_;
  };
  if (!has_space(get_batch_size()) || has_reached_end(missing)) return {};
  std::vector<Prediction> batch;
  const RangePattern pattern = find_range_pattern(visits_);
  if (!visits_.empty()) step_bytes_ = pattern.expected_bytes;
  while (has_space(1)) {
    std::optional<Prediction> prediction = order_();
    if (!prediction) {
      order_ = nullptr;
      break;
    }
    if (visits_.empty()) {
      step_bytes_ = count_range_bytes(prediction->ranges);
    } else {
      prediction->ranges = pattern.ranges;
    }
    truncate_ranges(prediction->ranges, get_max_bytes());
    prediction->is_streamed = is_streamed();
    const bool is_expected = removed_count_ + steps_.size() < expected_length_.value_or(UINT64_MAX);
    const bool is_fetched =
        is_expected && !missing.contains(prediction->key) && (credit.try_spend(1) || is_unordered_);
    steps_.push_back({prediction->key, is_fetched});
    if (is_fetched) batch.push_back(*std::move(prediction));
  }
  if (!visits_.empty()) merger.merge_ranges(membership_, batch);
  return batch;
}

void ReadSequence::remove_steps(size_t count) {
  for (const Step& step : std::span(steps_).first(count)) {
    skipped_count_ += step.is_read ? 0 : 1;
    counts_.waste_count += step.is_fetched && !step.is_read ? 1 : 0;
  }
  steps_.erase(steps_.begin(), steps_.begin() + static_cast<ptrdiff_t>(count));
  removed_count_ += count;
  passed_count_ -= std::min(passed_count_, count);
}

/// One missing file may be a gap in the numbers.
bool ReadSequence::has_reached_end(const MissingReads& missing) const {
  const auto pending = std::span(steps_).subspan(passed_count_);
  return std::ranges::adjacent_find(pending, [&](const Step& first, const Step& second) {
           return missing.contains(first.key) && missing.contains(second.key);
         }) != pending.end();
}

}  // namespace mayfly
