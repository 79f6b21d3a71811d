#pragma once

#include "base/executor.h"
#include "fs/prefetch/read_orders.h"

namespace mayfly {

/// Finds the sequences that pass through the same files at about the same time. Whichever predicts
/// a file first then asks for the ranges of all, so that neighbouring slabs are one request.
class RangeMerger {
 public:
  /// Belongs to one sequence.
  class Member : public ListHook {
    friend class RangeMerger;

    uint64_t group_id_ = 0;
    uint64_t byte_count_ = 0;  ///< The merger's, at the last batch.
    RangeList ranges_;
  };

  /// A sequence that lags more than `max_lag_bytes` of the node's predictions leaves its group.
  explicit RangeMerger(uint64_t max_lag_bytes) : max_lag_bytes_(max_lag_bytes) {}

  /// Extends `batch`, whose predictions are of `member` and have equal ranges.
  void merge_ranges(Member& member, std::span<Prediction> batch);

 private:
  struct FirstPrediction {
    uint64_t key = 0;
    uint64_t group_id = 0;
    uint64_t byte_count = 0;
  };

  bool is_recent(uint64_t byte_count) const { return byte_count_ - byte_count <= max_lag_bytes_; }
  RangeList collect_ranges(uint64_t group_id);

  const uint64_t max_lag_bytes_;
  uint64_t byte_count_ = 0;  ///< Of all predictions, without merged ranges. It serves as a clock.
  uint64_t last_group_id_ = 0;
  std::vector<FirstPrediction> first_predictions_;  ///< Direct-mapped by key.
  IntrusiveList<Member> members_;
};

}  // namespace mayfly
