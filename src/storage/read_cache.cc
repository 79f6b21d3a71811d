#include "storage/read_cache.h"

#include <algorithm>

namespace mayfly {

std::vector<Snapshot::DiskBlock> ReadCache::select_blocks(const Snapshot& snapshot) {
  const uint64_t capacity_bytes = tiers_.get_memory_capacity_bytes();
  const uint64_t used_bytes = tiers_.get_memory_used_bytes() + tiers_.get_limits().headroom_bytes;
  const uint64_t free_bytes = capacity_bytes - std::min(capacity_bytes, used_bytes);
  // Spilling frees whole batches, which leaves a little room in a full tier too.
  const int min_read_count = free_bytes > tiers_.get_limits().headroom_bytes ? 2 : 3;
  std::vector<Snapshot::DiskBlock> selected;
  for (const Snapshot::DiskBlock& block : snapshot.get_disk_blocks()) {
    if (block.slot.is_packed()) continue;
    const int read_count = tiers_.get_disk_allocator().count_read(block.slot.first_page, period_);
    if (read_count >= min_read_count) selected.push_back(block);
    if (read_count > 1) continue;
    period_bytes_ += kBlockSize;
    if (period_bytes_ > std::max(free_bytes, capacity_bytes / 2)) {
      ++period_;
      period_bytes_ = 0;
    }
  }
  return selected;
}

Task<> ReadCache::insert_blocks(std::weak_ptr<ExtentIndex> index, FileId file,
                                const BlockList& blocks,
                                std::vector<Snapshot::DiskBlock> selected) {
  // A wrong transfer must not outlast its read, since the disk may be the last copy.
  co_await RunUnlocked([&] {
    std::erase_if(selected, [&](const Snapshot::DiskBlock& block) {
      return !verify_blocks(std::span(&blocks[block.block_index], 1));
    });
  });
  const std::shared_ptr<ExtentIndex> target = index.lock();
  if (!target) co_return;
  for (const Snapshot::DiskBlock& block : selected) {
    // Readers do not wait for spilling, and leave half of the headroom to writers and loans.
    const uint64_t reserved_bytes =
        std::max(tiers_.get_occupied_bytes(),
                 tiers_.get_memory_used_bytes() + tiers_.get_limits().headroom_bytes / 2);
    if (reserved_bytes + kBlockSize > tiers_.get_memory_capacity_bytes()) break;
    target->cache_block(file, blocks[block.block_index], block.slot);
  }
  spiller_.start_batches();
}

}  // namespace mayfly
