#pragma once

// Cached file data in a memory region that other processes may map for reading. Header-only, and
// free of the C++ runtime, so that the preload library can use it.

#include <algorithm>
#include <atomic>
#include <cstring>
#include <span>

#include <absl/base/dynamic_annotations.h>

#include "base/buffer.h"
#include "base/ids.h"

namespace mayfly {

/// Names immutable bytes: a file's contents do not change while its inode has no writer and keeps
/// its version. Cached blocks are therefore never invalidated, only replaced.
struct BlockKey {
  FileId file;
  uint64_t version = 0;
  uint64_t index = 0;

  /// Consecutive blocks have consecutive hashes, so a file does not compete with itself for a set.
  uint64_t get_hash() const {
    const auto product =
        static_cast<unsigned __int128>(file.value ^ version << 24) * 0x9e3779b97f4a7c15;
    return static_cast<uint64_t>(product >> 64 ^ product >> 8) + index;
  }
};

/// When a block was last inserted or read, on a clock that counts insertions.
struct BlockUse {
  uint64_t time = 0;
  bool is_retained = false;  ///< It outlasts other blocks for two turnovers of the table.
};

/// A set-associative table of blocks with a sequence lock for each. All methods are thread-safe and
/// never wait. The region must be zeroed and page-aligned.
class BlockTable {
 public:
  BlockTable() = default;
  explicit BlockTable(std::span<std::byte> region)
      : set_count_(region.size() / (kWayCount * (kBlockSize + sizeof(Slot)))),
        data_(region.data()),
        slots_(reinterpret_cast<Slot*>(region.data() + get_capacity() * kBlockSize)) {}

  size_t get_capacity() const { return set_count_ * kWayCount; }

  std::span<std::byte> get_block_memory() const { return {data_, get_capacity() * kBlockSize}; }

  bool contains(const BlockKey& key) const { return find_slot(key) != nullptr; }

  /// The copy may race with a replacement, which the sequence number then reveals.
  static bool copy_racy_bytes(const std::byte* source, std::span<std::byte> output) {
    ABSL_ANNOTATE_IGNORE_READS_BEGIN();
    std::memcpy(output.data(), source, output.size());
    ABSL_ANNOTATE_IGNORE_READS_END();
    return true;
  }

  /// Fills `output` from file offset `offset` up to the first missing block, and returns the number
  /// of bytes. `output` must end within the file; the rest of it may be overwritten.
  size_t copy_bytes(FileId file, uint64_t version, uint64_t offset,
                    std::span<std::byte> output) const {
    return copy_bytes(file, version, offset, output, copy_racy_bytes);
  }

  /// As above. `copy(source, part)` replaces `copy_racy_bytes`, and may fail.
  size_t copy_bytes(FileId file, uint64_t version, uint64_t offset, std::span<std::byte> output,
                    auto copy) const {
    size_t count = 0;
    while (count < output.size()) {
      const uint64_t skip = (offset + count) % kBlockSize;
      const auto part = output.subspan(count, std::min(output.size() - count, kBlockSize - skip));
      if (!copy_block({file, version, (offset + count) / kBlockSize}, skip, part, copy)) break;
      count += part.size();
    }
    return count;
  }

  /// Replaces the set's block from `select_victim` with the bytes that
  /// `fill(std::span<std::byte>)` writes. Does nothing if another thread is replacing that block.
  template <typename Fill>
  void insert_block(const BlockKey& key, BlockUse use, Fill fill) {
    if (set_count_ == 0 || contains(key)) return;
    Slot& slot = select_victim(get_set(key), use.time);
    uint64_t sequence = slot.sequence & ~uint64_t{1};
    if (!slot.sequence.compare_exchange_strong(sequence, sequence + 1)) return;
    slot.use.store(encode_use(use), std::memory_order_relaxed);
    slot.file.store(key.file.value, std::memory_order_relaxed);
    slot.version.store(key.version, std::memory_order_relaxed);
    slot.index.store(key.index, std::memory_order_relaxed);
    fill(std::span(get_data(slot), kBlockSize));
    slot.sequence.store(sequence + 2, std::memory_order_release);
  }

  void record_use(const BlockKey& key, BlockUse use) {
    if (Slot* slot = find_slot(key)) slot->use.store(encode_use(use), std::memory_order_relaxed);
  }

  /// Removes all blocks, and returns the memory that held their bytes. No insertion may be running.
  std::span<std::byte> remove_blocks() {
    for (Slot& slot : std::span(slots_, get_capacity())) {
      ++slot.sequence;
      slot.file = 0;
      slot.use = 0;
      ++slot.sequence;
    }
    return get_block_memory();
  }

 private:
  static constexpr size_t kWayCount = 8;
  /// A use is recent for this part of a turnover, as a divisor.
  static constexpr uint64_t kRecentUseDivisor = 4;
  static constexpr size_t kMinOldCount = 2;  ///< See `select_victim`.

  struct Slot {
    std::atomic<uint64_t> sequence;  ///< Odd while the block is being replaced.
    std::atomic<uint64_t> file;
    std::atomic<uint64_t> version;
    std::atomic<uint64_t> index;
    std::atomic<uint64_t> use;  ///< See `encode_use`. It is 0 while the slot is empty.

    bool has_key(const BlockKey& key) const {
      return index == key.index && file == key.file.value && version == key.version;
    }
  };

  static uint64_t encode_use(BlockUse use) {
    return (use.time + 1) << 1 | (use.is_retained ? 1 : 0);
  }

  /// The readers of neighbouring ranges share a block. Beside older retained blocks, the first
  /// of them would lose it to the very next insertion. So there, a recent use retains a block too.
  Slot& select_victim(std::span<Slot> set, uint64_t now) const {
    const auto is_retained = [](uint64_t use) { return (use & 1) != 0; };
    const auto is_recent = [&](uint64_t use) {
      return use != 0 && (use >> 1) + get_capacity() / kRecentUseDivisor > now;
    };
    const auto old_count = static_cast<size_t>(std::ranges::count_if(
        set, [&](const Slot& way) { return is_retained(way.use) && !is_recent(way.use); }));
    return *std::ranges::min_element(set, {}, [&](const Slot& way) {
      const uint64_t use = way.use;
      const bool has_bonus = is_retained(use) || (old_count >= kMinOldCount && is_recent(use));
      return (use >> 1) + (has_bonus ? 2 * get_capacity() : 0);
    });
  }

  std::span<Slot> get_set(const BlockKey& key) const {
    if (set_count_ == 0) return {};
    return {slots_ + key.get_hash() % set_count_ * kWayCount, kWayCount};
  }

  std::byte* get_data(const Slot& slot) const { return data_ + (&slot - slots_) * kBlockSize; }

  Slot* find_slot(const BlockKey& key) const {
    const std::span<Slot> set = get_set(key);
    const auto slot = std::ranges::find_if(set, [&](const Slot& way) { return way.has_key(key); });
    return slot == set.end() ? nullptr : &*slot;
  }

  bool copy_block(const BlockKey& key, uint64_t skip, std::span<std::byte> output,
                  auto copy) const {
    const Slot* slot = find_slot(key);
    if (slot == nullptr) return false;
    const uint64_t sequence = slot->sequence;
    if (sequence % 2 != 0 || !slot->has_key(key) || !copy(get_data(*slot) + skip, output))
      return false;
    std::atomic_thread_fence(std::memory_order_acquire);
    return slot->sequence == sequence;
  }

  size_t set_count_ = 0;
  std::byte* data_ = nullptr;
  Slot* slots_ = nullptr;
};

}  // namespace mayfly
