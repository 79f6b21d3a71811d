#include "storage/extent_merger.h"

#include <algorithm>

namespace mayfly {
namespace {

/// Further candidates are dropped, which costs only index space.
constexpr size_t kMaxCandidateCount = 4096;
/// A run that may still grow is copied again at each merge, so it waits for more extents.
constexpr ptrdiff_t kMinExtentsInPartialBlock = 8;
/// Two extents are the normal result of large unaligned writes, and are not worth a copy.
constexpr ptrdiff_t kMinExtentsInFullBlock = 3;

/// Returns whether the overwritten bytes in the buffers or slots of `run` are worth a copy. A full
/// store admits overwrites because they add nothing, and can be full at a third of its capacity.
bool is_wasting_space(const Tiers& tiers, std::span<const Extent> run) {
  const auto is_split = [](const Extent& extent) {
    return extent.length < std::max<size_t>(extent.buffer.size(), extent.slot.size);
  };
  if (run.size() == 1 || std::ranges::none_of(run, is_split)) return false;
  const StoreUsage usage = tiers.get_usage();
  return usage.used.total_bytes > usage.capacity.total_bytes / 3 ||
         usage.used.metadata_bytes > usage.capacity.metadata_bytes / 3;
}

/// Returns the adjacent extents around byte `offset`, within its block, if they should be merged.
std::optional<FileRange> find_fragmented_run(const Tiers& tiers, const ExtentIndex& index,
                                             FileId file, uint64_t offset) {
  const SegmentKey key = SegmentKey::from_offset(file, offset);
  const Segment* segment = index.find_segment(key);
  if (segment == nullptr) return std::nullopt;
  const std::span<const Extent> match = segment->find_extents(offset, offset + 1);
  if (match.empty()) return std::nullopt;

  const uint64_t block_offset = offset - offset % kBlockSize;
  const auto extents = segment->find_extents(block_offset, block_offset + kBlockSize);
  const Extent* first = match.data();
  const Extent* last = first;
  while (first != &extents.front() && std::prev(first)->get_end() == first->offset) --first;
  while (last != &extents.back() && std::next(last)->offset == last->get_end()) ++last;

  const bool is_full_block = last->get_end() - first->offset == kBlockSize;
  if (last - first + 1 < (is_full_block ? kMinExtentsInFullBlock : kMinExtentsInPartialBlock) &&
      !is_wasting_space(tiers, {first, last + 1})) {
    return std::nullopt;
  }
  return FileRange{file, key.offset + first->offset, key.offset + last->get_end()};
}

/// Returns one block with the bytes of `blocks`, which cover `run`, unless one is corrupt.
std::optional<Block> concatenate_blocks(std::span<const Block> blocks, FileRange run) {
  const auto length = static_cast<uint16_t>(run.end - run.begin);
  Buffer buffer = Buffer::allocate(length);
  copy_blocks(blocks, run.begin, buffer.get_bytes());
  const uint32_t checksum = compute_crc32c(buffer.get_bytes());
  if (!verify_blocks(blocks)) return std::nullopt;
  return Block{run.begin, 0, length, checksum, std::move(buffer)};
}

}  // namespace

void ExtentMerger::schedule_merge(ExtentIndex& index, FileId file, uint64_t offset) {
  const std::optional<FileRange> run = find_fragmented_run(tiers_, index, file, offset);
  if (!run || candidates_.size() == kMaxCandidateCount) return;
  if (!candidates_.empty()) {
    const Candidate& last = candidates_.back();
    const bool is_same_run = last.file == file && last.offset >= run->begin &&
                             last.offset < run->end && last.index.lock().get() == &index;
    if (is_same_run) return;
  }
  candidates_.push_back({index.weak_from_this(), file, offset});
  if (!std::exchange(is_running_, true)) executor_.spawn(merge_candidates());
}

Task<> ExtentMerger::merge_candidates() {
  while (!candidates_.empty()) {
    Candidate candidate = std::move(candidates_.front());
    candidates_.pop_front();
    co_await merge_candidate(std::move(candidate));
    co_await spiller_.wait_for_memory();
  }
  is_running_ = false;
}

Task<> ExtentMerger::merge_candidate(Candidate candidate) {
  if (candidate.index.expired()) co_return;
  ExtentIndex& index = *candidate.index.lock();
  const std::optional<FileRange> run =
      find_fragmented_run(tiers_, index, candidate.file, candidate.offset);
  if (!run) co_return;
  Snapshot snapshot = index.take_snapshot(*run);

  // Other extents may keep the disk pages in use, and no space was secured for the merged block.
  const StoreUsage usage = tiers_.get_usage();
  const bool is_store_full = usage.used.total_bytes + kBlockSize > usage.capacity.total_bytes;
  if (is_store_full && !snapshot.get_disk_blocks().empty()) co_return;
  if (!co_await loader_.load_blocks(snapshot)) co_return;

  std::optional<Block> block;
  co_await RunUnlocked([&] { block = concatenate_blocks(snapshot.get_blocks(), *run); });
  if (block && !candidate.index.expired() && snapshot.is_unchanged_in(index.take_snapshot(*run))) {
    index.write_blocks(candidate.file, {&*block, 1});
  }
}

}  // namespace mayfly
