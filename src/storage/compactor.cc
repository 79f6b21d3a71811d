#include "storage/compactor.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/task_group.h"

namespace mayfly {
namespace {

/// A small file has about 512 bytes of metadata, so a run follows the deletion of an eighth.
constexpr uint64_t kMetadataBytesPerErasure = 4 * kKiB;
constexpr uint64_t kMinErasureCount = 8;
constexpr Duration kRunDelay = 1s;

/// The records or segments that one step visits, and the pause after it.
constexpr size_t kStepCount = 512;
constexpr Duration kStepPause = 200us;
constexpr size_t kReadConcurrency = 8;

}  // namespace

Compactor::CopyKey Compactor::add_copy(RecordSet& records, ExtentIndex& index) {
  copies_.emplace(next_key_, Copy{records, index});
  return next_key_++;
}

void Compactor::record_erasure() {
  ++erasure_count_;
  was_memory_scarce_ |= tiers_.get_memory_used_bytes() > tiers_.get_memory_capacity_bytes() / 4;
  if (is_running_ || !is_run_due()) return;
  is_running_ = true;
  executor_.spawn(run_compactions());
}

bool Compactor::is_run_due() const {
  return was_memory_scarce_ &&
         erasure_count_ >= std::max(kMinErasureCount, tiers_.get_usage().used.metadata_bytes /
                                                          kMetadataBytesPerErasure);
}

Task<> Compactor::run_compactions() {
  do {
    co_await sleep_for(kRunDelay);
    erasure_count_ = 0;
    co_await compact_disk();
    for (const CopyKey key : list_copies()) co_await compact_heap(key);
  } while (is_run_due());
  was_memory_scarce_ = false;
  is_running_ = false;
}

Task<> Compactor::compact_heap(CopyKey key) {
  for (std::optional<std::string> cursor = ""; cursor && copies_.contains(key);) {
    cursor = copies_.at(key).records.reallocate_records(*cursor, kStepCount);
    co_await sleep_for(kStepPause);
  }
  for (std::optional cursor = SegmentKey{}; cursor && copies_.contains(key);) {
    cursor = copies_.at(key).index.reallocate_segments(*cursor, kStepCount);
    co_await sleep_for(kStepPause);
  }
}

Task<> Compactor::compact_disk() {
  // A page's slots belong to many copies, so it is free only at the end of a pass over all of them.
  // Each pass therefore takes only as many pages as the free space can absorb.
  for (PageRange pages;;) {
    const StoreUsage usage = tiers_.get_usage();
    const uint64_t capacity_bytes = usage.capacity.total_bytes;
    const uint64_t free_bytes = capacity_bytes - std::min(capacity_bytes, usage.used.total_bytes);
    if (usage.is_disk_capacity_reduced && !tiers_.get_disk_allocator().has_free_page()) co_return;
    pages = tiers_.get_disk_allocator().find_sparse_pages(pages.end, free_bytes / 4);
    if (pages.begin == pages.end) co_return;
    for (const CopyKey key : list_copies()) co_await evacuate_pages(key, pages);
  }
}

Task<> Compactor::evacuate_pages(CopyKey key, PageRange pages) {
  for (std::optional cursor = SegmentKey{}; cursor && copies_.contains(key);) {
    std::vector<FileRange> ranges;
    cursor = copies_.at(key).index.find_sparse_extents(*cursor, kStepCount, pages, ranges);
    // A failed read leaves the rest of the step for a later run.
    std::ignore = co_await run_concurrently(ranges.size(), kReadConcurrency, [&](size_t index) {
      return reload_range(key, ranges[index]);
    });
    co_await sleep_for(kStepPause);
  }
}

Task<Status> Compactor::reload_range(CopyKey key, FileRange range) {
  if (!copies_.contains(key)) co_return {};
  Snapshot snapshot = copies_.at(key).index.take_disk_snapshot(range);
  CO_RETURN_IF_ERROR(co_await loader_.load_blocks(snapshot));
  BlockList& blocks = snapshot.get_blocks();
  if (!copies_.contains(key) || !verify_blocks(blocks)) co_return {};
  ExtentIndex& index = copies_.at(key).index;
  if (!snapshot.is_unchanged_in(index.take_disk_snapshot(range)) &&
      !is_bug_planted("compaction_overwrites_mutation")) {
    co_return {};
  }
  // No space was secured for the buffers.
  const StoreUsage usage = tiers_.get_usage();
  if (usage.used.total_bytes + estimate_block_space(blocks).total_bytes >
      usage.capacity.total_bytes) {
    co_return Error{ENOSPC};
  }
  index.write_blocks(range.file, blocks);
  co_await spiller_.wait_for_memory();
  co_return {};
}

std::vector<Compactor::CopyKey> Compactor::list_copies() const {
  std::vector<CopyKey> keys;
  keys.reserve(copies_.size());
  for (const auto& [key, copy] : copies_) keys.push_back(key);
  return keys;
}

}  // namespace mayfly
