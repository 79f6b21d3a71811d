#pragma once

#include <algorithm>

#include "fs/prefetch/range_merger.h"

namespace mayfly {

/// Limits the wrong predictions of one process to about one in 16 of its reads. Each prediction
/// that is fetched costs 1, and each one that is read in order earns 2, whether or not it was
/// fetched.
class PredictionCredit {
 public:
  int get_amount() const { return std::max(scaled_amount_, 0) / kScale; }
  void add_amount(int amount) { add_scaled_amount(amount * kScale); }
  void record_unpredicted_read() { add_scaled_amount(1); }

  bool try_spend(int amount) {
    if (get_amount() < amount) return false;
    add_amount(-amount);
    return true;
  }

 private:
  static constexpr int kMinAmount = -32;
  static constexpr int kMaxAmount = 256;
  static constexpr int kScale = 16;

  void add_scaled_amount(int amount) {
    scaled_amount_ = std::clamp(scaled_amount_ + amount, kMinAmount * kScale, kMaxAmount * kScale);
  }

  int scaled_amount_ = 24 * kScale;
};

/// The reads of files that prefetches have found missing or unfinished, in a direct-mapped table.
class MissingReads {
 public:
  void add_key(uint64_t key) { keys_[key % keys_.size()] = key; }
  bool contains(uint64_t key) const { return keys_[key % keys_.size()] == key; }

  /// Returns whether it had `key`.
  bool remove_key(uint64_t key) {
    return contains(key) && std::exchange(keys_[key % keys_.size()], 0);
  }

 private:
  std::array<uint64_t, 1024> keys_ = {};
};

/// Limits for the unread predictions.
struct WindowBytes {
  uint64_t table_bytes = 0;
  uint64_t streamed_bytes = 0;
};

struct PredictionCounts {
  uint64_t hit_count = 0;    ///< Of the predictions that were fetched, those that were read.
  uint64_t waste_count = 0;  ///< Those that their process has passed or abandoned.
};

/// One order that a process follows, and the window of predictions ahead of it.
class ReadSequence {
 public:
  static constexpr size_t kMaxWindow = 64;

  struct Options {
    size_t window = 0;
    /// The first `window` predictions are the only ones, and may be read in any order.
    bool is_unordered = false;
    /// No later prediction is made unless the process reads on.
    std::optional<uint64_t> expected_length;
  };

  /// `visits` are the examples of the ranges, and are empty for a stride within one file.
  ReadSequence(ReadOrder order, VisitList visits, Options options, PredictionCounts& counts);
  ~ReadSequence();
  ReadSequence(const ReadSequence&) = delete;
  ReadSequence& operator=(const ReadSequence&) = delete;

  /// Returns whether `key` was predicted, and then advances the window. `visit` may be null.
  bool record_read(uint64_t key, const std::shared_ptr<const FileVisit>& visit,
                   PredictionCredit& credit);

  /// Notes that the process has begun a file that no sequence had predicted. Returns whether it has
  /// done so often enough to have left this sequence.
  bool record_interruption() {
    return ++interruption_count_ > std::clamp<uint64_t>(read_count_, 2, 2 * kReorderingDistance);
  }

  /// Returns whether the process skips so many predictions that it must have another order.
  bool is_wrong() const { return skipped_count_ > read_count_ / 2 + kReorderingDistance; }

  bool is_directory_mostly_read() const { return is_unordered_ && 2 * read_count_ > steps_.size(); }

  /// Fills the window, once a quarter of it has been read, within `limits`. Returns the
  /// predictions that are to be fetched.
  std::vector<Prediction> extend_window(WindowBytes limits, const MissingReads& missing,
                                        PredictionCredit& credit, RangeMerger& merger);

  /// Returns the number of predictions after which `extend_window` has work.
  size_t get_batch_size() const { return std::max<size_t>(limited_window_ / 4, 1); }

  /// Returns the number of predictions up to the furthest one that has been read.
  uint64_t get_length() const { return removed_count_ + passed_count_; }

 private:
  /// A prediction counts as skipped once this many later ones have been read or skipped.
  static constexpr size_t kReorderingDistance = 8;

  struct Step {
    uint64_t key = 0;
    bool is_fetched = false;
    bool is_read = false;
  };

  bool is_streamed() const { return step_bytes_ > kMaxTableStepBytes; }
  void remove_steps(size_t count);
  bool has_reached_end(const MissingReads& missing) const;

  ReadOrder order_;  ///< Is null after its end.
  VisitList visits_;
  RangeMerger::Member membership_;
  const bool is_unordered_;
  std::optional<uint64_t> expected_length_;
  PredictionCounts& counts_;
  std::vector<Step> steps_;
  uint64_t removed_count_ = 0;
  size_t passed_count_ = 0;  ///< The steps up to the furthest one that has been read.
  size_t window_;
  size_t limited_window_ = 0;  ///< What fitted into the last limits.
  uint64_t step_bytes_ = 0;
  uint64_t read_count_ = 0;
  uint64_t skipped_count_ = 0;
  uint64_t interruption_count_ = 0;  ///< Since the last read.
};

}  // namespace mayfly
