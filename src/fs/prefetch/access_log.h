#pragma once

// The reads that a client has served from the block table, from which its daemon predicts the next
// ones. Header-only. Entries are hints: a lost, torn or stale one costs at most a wrong prediction.

#include <algorithm>
#include <array>
#include <atomic>

#include "base/ids.h"

namespace mayfly {

/// A ring that any thread of the client appends to. Zeroed memory is an empty log.
class AccessLog {
 public:
  static constexpr uint64_t kCapacity = 64;

  /// Returns whether the client must ring the doorbell, unless its session is polled.
  bool append_read(FileId file, uint64_t offset, uint64_t length) {
    const uint64_t index = end_index_.fetch_add(1, std::memory_order_relaxed);
    Entry& entry = entries_[index % kCapacity];
    entry.file.store(file.value, std::memory_order_relaxed);
    entry.offset.store(offset, std::memory_order_relaxed);
    entry.length.store(length, std::memory_order_relaxed);
    uint64_t wake_index = wake_index_.load(std::memory_order_relaxed);
    if (index < wake_index || !wake_index_.compare_exchange_strong(wake_index, UINT64_MAX))
      return false;
    is_batch_ready_ = 1;
    return true;
  }

  // The daemon's side.

  bool is_batch_ready() const { return is_batch_ready_ != 0; }

  /// Clears `is_batch_ready`. `read_entries` must follow.
  void take_batch() { is_batch_ready_ = 0; }

  /// Calls `on_read(file, offset, length)` for the entries from `index` on that have not been
  /// overwritten, and returns the next index.
  template <typename OnRead>
  uint64_t read_entries(uint64_t index, OnRead on_read) const {
    const uint64_t end_index = end_index_;
    for (index = end_index - std::min(end_index - index, kCapacity); index != end_index; ++index) {
      const Entry& entry = entries_[index % kCapacity];
      on_read(FileId{entry.file.load(std::memory_order_relaxed)},
              entry.offset.load(std::memory_order_relaxed),
              entry.length.load(std::memory_order_relaxed));
    }
    return end_index;
  }

  /// The next batch ends with the entry `index`, or with a later one. UINT64_MAX means never.
  void set_wake_index(uint64_t index) { wake_index_ = index; }

 private:
  struct Entry {
    std::atomic<uint64_t> file;
    std::atomic<uint64_t> offset;
    std::atomic<uint64_t> length;
  };

  std::atomic<uint64_t> end_index_;
  std::atomic<uint64_t> wake_index_;
  std::array<Entry, kCapacity> entries_;
  std::atomic<uint8_t> is_batch_ready_;  ///< Apart from the indexes, because the daemon polls it.
};

}  // namespace mayfly
