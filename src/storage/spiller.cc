#include "storage/spiller.h"

#include <array>

#include <spdlog/spdlog.h>

#include "storage/disk.h"

namespace mayfly {
namespace {

/// A lower capacity reaches applications as ENOSPC, so one transient error must not cause it.
constexpr std::array<Duration, 3> kRetryDelays = {1ms, 10ms, 100ms};
constexpr Duration kProbeInterval = 1s;
/// Nobody waits for a write-ahead, so it pauses after a read.
constexpr Duration kReadPriorityTime = 20ms;

}  // namespace

void Spiller::start_batches() {
  while (is_eviction_due() && start_eviction()) continue;
  drop_clean_segments();
  while (is_write_ahead_due() && start_write_ahead()) continue;
}

bool Spiller::start_eviction() {
  SpillBatch batch(tiers_, SpillBatch::Purpose::kEviction);
  uint64_t dropped_bytes = 0;
  while (batch.get_footprint() + dropped_bytes < tiers_.get_limits().batch_bytes) {
    QueuedSegment* segment = queue_.pop_segment();
    if (segment == nullptr) break;
    dropped_bytes += segment->drop_clean_buffers(tiers_);
    if (!batch.add_segment(*segment)) break;
  }
  record_freed_bytes(dropped_bytes);
  if (batch.get_footprint() == 0) return dropped_bytes > 0;
  executor_.spawn(run_batch(std::move(batch)));
  return true;
}

bool Spiller::start_write_ahead() {
  if (executor_.get_time() < page_io_.get_last_read_time() + kReadPriorityTime) {
    if (!std::exchange(is_yielding_to_reads_, true)) executor_.spawn(resume_after_reads());
    return false;
  }
  SpillBatch batch(tiers_, SpillBatch::Purpose::kWriteAhead);
  while (batch.get_footprint() < tiers_.get_limits().batch_bytes) {
    const QueuedSegment* segment = queue_.pop_dirty_segment();
    if (segment == nullptr || !batch.add_segment(*segment)) break;
  }
  if (batch.get_footprint() == 0) return false;
  executor_.spawn(run_batch(std::move(batch)));
  return true;
}

Task<> Spiller::resume_after_reads() {
  co_await sleep_for(kReadPriorityTime);
  is_yielding_to_reads_ = false;
  start_batches();
}

void Spiller::drop_clean_segments() {
  while (tiers_.get_clean_bytes() > 0 && get_overflow_bytes() > 0) {
    QueuedSegment* segment =
        running_batch_count_ > 0 ? queue_.pop_cold_clean_segment() : queue_.pop_clean_segment();
    if (segment == nullptr) {
      MAYFLY_CHECK(running_batch_count_ > 0);
      return;
    }
    record_freed_bytes(segment->drop_clean_buffers(tiers_));
  }
}

Task<> Spiller::wait_for_memory() {
  start_batches();
  // Later writes do not raise the target, so writers proceed in order and none starves.
  const uint64_t target_bytes = freed_bytes_ + get_overflow_bytes();
  while (freed_bytes_ < target_bytes && get_overflow_bytes() > 0 && running_batch_count_ > 0 &&
         !tiers_.get_disk_allocator().is_suspended()) {
    ++waiting_writer_count_;
    co_await batch_finished_.wait();
    --waiting_writer_count_;
  }
}

void Spiller::restart_waits() {
  start_batches();
  batch_finished_.notify_all();
}

bool Spiller::is_write_ahead_due() const {
  // While writers press, eviction would catch up with these blocks and write them a second time.
  return running_batch_count_ < tiers_.get_limits().max_write_ahead_batches &&
         waiting_writer_count_ == 0 && spilling_bytes_ < tiers_.get_limits().batch_bytes &&
         tiers_.get_dirty_bytes() > tiers_.get_dirty_limit_bytes() &&
         tiers_.get_disk_allocator().has_free_page();
}

bool Spiller::is_eviction_due() const {
  const TierLimits& limits = tiers_.get_limits();
  return running_batch_count_ < limits.max_concurrent_batches &&
         tiers_.get_memory_used_bytes() + limits.headroom_bytes >
             tiers_.get_memory_capacity_bytes() + spilling_bytes_ &&
         tiers_.get_buffer_bytes() >= spilling_bytes_ + limits.batch_bytes &&
         tiers_.get_disk_allocator().has_free_page();
}

void Spiller::record_freed_bytes(uint64_t bytes) {
  freed_bytes_ += bytes;
  tiers_.record_evicted_bytes(bytes);
}

uint64_t Spiller::get_overflow_bytes() const {
  const uint64_t used_bytes = tiers_.get_occupied_bytes();
  return used_bytes - std::min(used_bytes, tiers_.get_memory_capacity_bytes());
}

Task<> Spiller::run_batch(SpillBatch batch) {
  const uint64_t evicted_bytes = batch.is_eviction() ? batch.get_footprint() : 0;
  ++running_batch_count_;
  spilling_bytes_ += evicted_bytes;
  if (batch.has_packed_pages()) co_await RunUnlocked([&] { batch.fill_packed_pages(); });
  if (const Status status = co_await write_with_retries(batch.get_transfers())) {
    const uint64_t old_buffer_bytes = tiers_.get_buffer_bytes();
    batch.commit(queue_);
    record_freed_bytes(old_buffer_bytes - tiers_.get_buffer_bytes());
  } else {
    handle_write_failure(batch, status.get_error());
  }
  batch.requeue_segments();
  --running_batch_count_;
  spilling_bytes_ -= evicted_bytes;
  start_batches();
  batch_finished_.notify_all();
}

Task<Status> Spiller::write_with_retries(std::span<const PageTransfer> transfers) {
  for (size_t attempt = 0;; ++attempt) {
    Status status = co_await page_io_.transfer_pages(PageIo::Direction::kWrite, transfers);
    if (status || attempt == kRetryDelays.size()) co_return status;
    co_await sleep_for(kRetryDelays[attempt]);
  }
}

void Spiller::handle_write_failure(const SpillBatch& batch, const Error& error) {
  DiskAllocator& allocator = tiers_.get_disk_allocator();
  const bool is_probing = !allocator.get_quarantined_pages().empty();
  allocator.quarantine_pages(batch.get_pages(), error.code);
  if (!is_space_error(error.code)) page_io_.get_monitor().record_failure();
  if (is_probing) return;
  spdlog::warn("cannot write the disk file, reducing the capacity: {}", error.to_string());
  executor_.spawn(probe_until_writable());
}

/// The capacity returns only after a successful write: data admitted against a disk that still
/// fails would overflow RAM.
Task<> Spiller::probe_until_writable() {
  DiskAllocator& allocator = tiers_.get_disk_allocator();
  const Buffer zeros = Buffer::allocate(kBlockSize);
  std::ranges::fill(zeros.get_bytes(), std::byte{0});
  while (true) {
    co_await sleep_for(kProbeInterval);
    std::vector<PageTransfer> transfers;
    for (const DiskPage page : allocator.get_quarantined_pages())
      transfers.push_back({page, zeros});
    if (co_await page_io_.transfer_pages(PageIo::Direction::kWrite, transfers)) break;
  }
  allocator.end_quarantine();
  spdlog::info("the disk file is writable again, restoring the capacity");
  start_batches();
}

}  // namespace mayfly
