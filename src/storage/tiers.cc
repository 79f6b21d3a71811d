#include "storage/tiers.h"

#include <algorithm>
#include <limits>

#include "base/page_arena.h"

namespace mayfly {
namespace {

/// The index of a larger disk would not fit in RAM.
constexpr uint64_t kMaxDiskToMemoryRatio = 320;
constexpr uint64_t kMaxDiskBytes = std::numeric_limits<DiskPage>::max() * kBlockSize;
/// The free disk space below which no RAM is lent, as a multiple of `headroom_bytes`.
constexpr uint64_t kMinFreeDiskHeadrooms = 4;
constexpr Duration kMeasurementInterval = 100ms;
constexpr Duration kHeapTrimInterval = 10s;

}  // namespace

TierLimits compute_tier_limits(const StoreOptions& options, size_t device_count) {
  const uint64_t memory_bytes = options.memory_bytes;
  if (options.disk_bytes < kBlockSize) return {.memory_bytes = memory_bytes};

  const uint64_t page_count = memory_bytes / kBlockSize;
  TierLimits limits;
  limits.disk_bytes =
      std::min({options.disk_bytes, memory_bytes * kMaxDiskToMemoryRatio, kMaxDiskBytes});
  limits.headroom_bytes = std::min(memory_bytes / 16, 4 * kGiB);
  limits.max_loan_bytes = limits.headroom_bytes / 2;
  limits.read_backlog_bytes = kMiB * device_count;
  limits.batch_bytes = std::clamp(memory_bytes / 32, 2 * kBlockSize, kMiB);
  limits.max_concurrent_batches =
      std::clamp<size_t>(memory_bytes / (8 * kMiB), 2, 8 * device_count);
  limits.max_write_ahead_batches = std::min(2 * device_count, limits.max_concurrent_batches);
  limits.max_packed_pages_per_batch =
      std::clamp<size_t>(page_count / 32 / limits.max_concurrent_batches, 2, 64);
  limits.max_packed_pages_in_reads = std::clamp<size_t>(page_count / 128, 2, 2048);

  const uint64_t io_page_count = limits.max_concurrent_batches * limits.max_packed_pages_per_batch +
                                 limits.max_packed_pages_in_reads;
  const uint64_t overhead_bytes =
      io_page_count * kBlockSize + DiskAllocator::get_max_footprint(limits.disk_bytes);
  limits.memory_bytes = memory_bytes - std::min(overhead_bytes, memory_bytes / 2);
  return limits;
}

Tiers::Tiers(Executor& executor, const TierLimits& limits)
    : executor_(executor), limits_(limits), disk_allocator_(limits_.disk_bytes) {}

Tiers::~Tiers() {
  if (measurement_timer_) executor_.cancel_timer(*measurement_timer_);
}

void Tiers::resize_metadata(uint64_t old_bytes, uint64_t new_bytes) {
  if (old_bytes == new_bytes) return;
  MAYFLY_CHECK(old_bytes <= metadata_bytes_);
  metadata_bytes_ += new_bytes - old_bytes;
  track_heap_bytes(static_cast<int64_t>(new_bytes - old_bytes));
  record_turnover(old_bytes, new_bytes);
}

void Tiers::resize_buffers(uint64_t old_bytes, uint64_t new_bytes) {
  MAYFLY_CHECK(old_bytes <= buffer_bytes_);
  buffer_bytes_ += new_bytes - old_bytes;
  record_turnover(old_bytes, new_bytes);
}

void Tiers::replace_blocks(BlockCounts old_counts, BlockCounts new_counts) {
  block_counts_.dirty += new_counts.dirty - old_counts.dirty;
  block_counts_.clean += new_counts.clean - old_counts.clean;
  MAYFLY_CHECK(block_counts_.dirty >= 0 && block_counts_.clean >= 0);
}

void Tiers::record_evicted_bytes(uint64_t bytes) {
  // A segment may still grow during one headroom of writes, and a backup is evicted just then. An
  // earlier write-ahead would write fragments, and a simultaneous one the same blocks again.
  const uint64_t min_bytes = limits_.headroom_bytes * 3 / 2;
  dirty_limit_bytes_ =
      std::max(dirty_limit_bytes_ - std::min(dirty_limit_bytes_, bytes), min_bytes);
}

void Tiers::record_erased_clean_blocks(uint64_t block_count) {
  dirty_limit_bytes_ =
      std::min(dirty_limit_bytes_ + block_count * kBlockSize, limits_.memory_bytes);
}

std::optional<Credit> Tiers::try_lend_memory(LoanPurpose purpose, uint64_t bytes) {
  MAYFLY_CHECK(executor_.is_accessible());
  // Data that was admitted against the lent RAM must fit on the disk instead.
  const bool has_disk_space =
      disk_allocator_.get_used_bytes() + kMinFreeDiskHeadrooms * limits_.headroom_bytes <
      disk_allocator_.get_capacity_bytes();
  if (!has_disk_space || get_occupied_bytes() + bytes > get_memory_capacity_bytes()) {
    return std::nullopt;
  }
  return (purpose == LoanPurpose::kReadahead ? readahead_loans_ : reply_loans_).try_acquire(bytes);
}

StoreUsage Tiers::get_usage() const {
  MAYFLY_CHECK(executor_.is_accessible());
  const uint64_t memory_capacity = get_memory_capacity_bytes();
  // Data needs some RAM to pass through on its way to the disk.
  const uint64_t transit_bytes =
      std::min(limits_.batch_bytes * limits_.max_concurrent_batches, memory_capacity / 16);
  // A clean block counts once, since its buffer can be freed at any time.
  const uint64_t disk_used_bytes = disk_allocator_.get_used_bytes() - get_clean_bytes();
  return {.used = {get_memory_used_bytes() + disk_used_bytes, metadata_bytes_},
          .capacity = {memory_capacity + disk_allocator_.get_capacity_bytes(),
                       memory_capacity - transit_bytes},
          .is_disk_capacity_reduced =
              disk_allocator_.get_capacity_bytes() + kBlockSize <= limits_.disk_bytes,
          .memory_used_bytes = get_memory_used_bytes(),
          .disk_used_bytes = disk_used_bytes,
          .disk_allocated_bytes = disk_allocator_.get_used_bytes(),
          .primary_data_bytes = primary_data_bytes_,
          .backup_data_bytes = backup_data_bytes_};
}

void Tiers::record_turnover(uint64_t old_bytes, uint64_t new_bytes) {
  turnover_bytes_ += std::max(old_bytes, new_bytes) - std::min(old_bytes, new_bytes);
  if (turnover_bytes_ >= std::max(kMiB, limits_.memory_bytes / 1024)) measure_excess();
}

void Tiers::measure_excess() {
  turnover_bytes_ = 0;
  excess_bytes_ = std::min(measure_excess_resident_bytes(borrowed_bytes_), limits_.memory_bytes);
  if (excess_bytes_ == 0 || measurement_timer_) return;
  // A store that the excess has filled has no turnover, and must still notice when it ends.
  const TimePoint now = executor_.get_time();
  measurement_timer_ = executor_.start_timer(now + kMeasurementInterval, [this] {
    measurement_timer_.reset();
    measure_excess();
  });
  executor_.post_unlocked(release_store_heap_pages);
  if (now < next_trim_time_) return;
  next_trim_time_ = now + kHeapTrimInterval;
  executor_.post_unlocked(trim_heap);
}

}  // namespace mayfly
