#pragma once

#include <cstdint>
#include <optional>

#include "storage/disk_allocator.h"
#include "storage/store.h"

namespace mayfly {

/// The RAM that a pointer in a B-tree is charged: its share of nodes that are half full.
inline constexpr uint64_t kTreeSlotBytes = 20;

/// The sizes that follow from a store's options.
struct TierLimits {
  uint64_t memory_bytes = 0;  ///< For buffers and metadata.
  uint64_t disk_bytes = 0;
  uint64_t headroom_bytes = 0;      ///< The RAM that spilling keeps free.
  uint64_t max_loan_bytes = 0;      ///< The part of it that may be lent for each `LoanPurpose`.
  uint64_t read_backlog_bytes = 0;  ///< See `Store::has_read_backlog`.
  uint64_t batch_bytes = 0;         ///< The least data that one spill should write.
  size_t max_concurrent_batches = 0;
  size_t max_write_ahead_batches = 0;  ///< Nobody waits for these, so their queue is short.
  size_t max_packed_pages_per_batch = 0;
  size_t max_packed_pages_in_reads = 0;
};

TierLimits compute_tier_limits(const StoreOptions& options, size_t device_count = 1);

/// Numbers of whole blocks in RAM. See `Extent::is_clean`.
struct BlockCounts {
  int64_t dirty = 0;
  int64_t clean = 0;
};

/// The space of the RAM and disk tiers, and how much of it is in use.
class Tiers {
 public:
  Tiers(Executor& executor, const TierLimits& limits);
  ~Tiers();

  const TierLimits& get_limits() const { return limits_; }
  DiskAllocator& get_disk_allocator() { return disk_allocator_; }

  /// Record that some metadata, or some buffers, changed from `old_bytes` to `new_bytes` of RAM.
  void resize_metadata(uint64_t old_bytes, uint64_t new_bytes);
  void resize_buffers(uint64_t old_bytes, uint64_t new_bytes);

  /// Records that the file data of a primary copy, or of another, changed in length.
  void resize_data(bool is_primary, uint64_t old_bytes, uint64_t new_bytes) {
    (is_primary ? primary_data_bytes_ : backup_data_bytes_) += new_bytes - old_bytes;
  }

  void replace_blocks(BlockCounts old_counts, BlockCounts new_counts);

  /// Dirty blocks beyond this limit are written ahead of need. It follows what becomes of the data:
  /// it falls by what leaves RAM for lack of space, and rises by what is deleted while it is clean,
  /// and so was written in vain. See journal/beyond-memory.md.
  uint64_t get_dirty_limit_bytes() const { return dirty_limit_bytes_; }
  void record_evicted_bytes(uint64_t bytes);
  void record_erased_clean_blocks(uint64_t block_count);

  uint64_t get_dirty_bytes() const { return block_counts_.dirty * kBlockSize; }
  uint64_t get_clean_bytes() const { return block_counts_.clean * kBlockSize; }
  uint64_t get_buffer_bytes() const { return buffer_bytes_; }
  uint64_t get_memory_used_bytes() const { return metadata_bytes_ + buffer_bytes_; }

  /// Shrinks while heap fragmentation, or another component, takes the process over its budget.
  uint64_t get_memory_capacity_bytes() const {
    return limits_.memory_bytes + borrowed_bytes_ - excess_bytes_;
  }
  void set_borrowed_memory(uint64_t bytes) { borrowed_bytes_ = bytes; }

  std::optional<Credit> try_lend_memory(LoanPurpose purpose, uint64_t bytes);

  /// Returns the RAM that is used or lent.
  uint64_t get_occupied_bytes() const {
    return get_memory_used_bytes() + readahead_loans_.get_acquired_amount() +
           reply_loans_.get_acquired_amount();
  }

  StoreUsage get_usage() const;

 private:
  void record_turnover(uint64_t old_bytes, uint64_t new_bytes);
  void measure_excess();

  Executor& executor_;
  const TierLimits limits_;
  DiskAllocator disk_allocator_;
  CreditPool readahead_loans_{limits_.max_loan_bytes};
  CreditPool reply_loans_{limits_.max_loan_bytes};
  uint64_t metadata_bytes_ = 0;
  uint64_t buffer_bytes_ = 0;
  uint64_t primary_data_bytes_ = 0;
  uint64_t backup_data_bytes_ = 0;
  BlockCounts block_counts_;
  uint64_t dirty_limit_bytes_ = limits_.memory_bytes / 4;
  uint64_t excess_bytes_ = 0;
  uint64_t borrowed_bytes_ = 0;
  uint64_t turnover_bytes_ = 0;  ///< RAM allocated or freed since `excess_bytes_` was measured.
  std::optional<TimerId> measurement_timer_;
  TimePoint next_trim_time_;
};

}  // namespace mayfly
