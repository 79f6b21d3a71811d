#pragma once

#include "base/condition.h"
#include "storage/spill_batch.h"

namespace mayfly {

/// Moves buffers to the disk while RAM is nearly full, and delays writers while it is overfull.
/// A buffer leaves RAM only after its write has succeeded, so a failed write loses nothing.
///
/// Before that, it writes older blocks ahead of need and keeps them in RAM too. A later burst of
/// writes then takes their RAM without waiting for the disk.
class Spiller {
 public:
  Spiller(Executor& executor, Tiers& tiers, SpillQueue& queue, PageIo& page_io)
      : executor_(executor), tiers_(tiers), queue_(queue), page_io_(page_io) {}

  /// Starts the batches that are due. Call it after the use of RAM has grown.
  void start_batches();

  /// See `Store::wait_for_memory`.
  Task<> wait_for_memory();

  /// Call it after the allocator was suspended or resumed.
  void restart_waits();

 private:
  bool is_eviction_due() const;
  bool is_write_ahead_due() const;
  /// These return false if they found nothing to do.
  bool start_eviction();
  bool start_write_ahead();
  /// Frees clean blocks regardless of the spill order, where writers would otherwise wait.
  void drop_clean_segments();
  void record_freed_bytes(uint64_t bytes);
  uint64_t get_overflow_bytes() const;
  Task<> resume_after_reads();
  Task<> run_batch(SpillBatch batch);
  Task<Status> write_with_retries(std::span<const PageTransfer> transfers);
  void handle_write_failure(const SpillBatch& batch, const Error& error);
  Task<> probe_until_writable();

  Executor& executor_;
  Tiers& tiers_;
  SpillQueue& queue_;
  PageIo& page_io_;
  size_t running_batch_count_ = 0;
  size_t waiting_writer_count_ = 0;
  bool is_yielding_to_reads_ = false;
  uint64_t spilling_bytes_ = 0;  ///< The footprint of the running evictions.
  uint64_t freed_bytes_ = 0;     ///< The RAM that was freed so far.
  Condition batch_finished_;
};

}  // namespace mayfly
