#include "storage/copy_reclaimer.h"

namespace mayfly {
namespace {

constexpr size_t kRecordsPerStep = 1024;
constexpr size_t kSegmentsPerStep = 512;
constexpr Duration kStepInterval = 200us;

/// Returns whether `copy` is empty afterwards.
bool run_step(const CopyReclaimer::DroppedCopy& copy) {
  copy.records->erase_last_records(kRecordsPerStep);
  for (size_t count = 0; count < kSegmentsPerStep; ++count) {
    const std::optional<FileRange> range = copy.index->find_next_range({}, 0, kSegmentSize);
    if (!range) return copy.records->is_empty();
    copy.index->erase_range(*range);
  }
  return false;
}

}  // namespace

CopyReclaimer::~CopyReclaimer() {
  if (timer_) executor_.cancel_timer(*timer_);
}

void CopyReclaimer::free_copy(DroppedCopy copy) {
  if (run_step(copy)) return;
  copies_.push_back(std::move(copy));
  schedule_step();
}

void CopyReclaimer::schedule_step() {
  if (timer_ || copies_.empty()) return;
  timer_ = executor_.start_timer(executor_.get_time() + kStepInterval, [this] {
    timer_.reset();
    if (run_step(copies_.front())) copies_.pop_front();
    schedule_step();
  });
}

}  // namespace mayfly
