#pragma once

// Containers for memory that one writer shares with readers in other processes. Readers neither
// write nor wait. Zeroed memory is a valid, empty container. Header-only.

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

namespace mayfly::ipc {

template <typename T>
class SequenceLocked {
 public:
  /// Returns nothing if the value is being changed.
  std::optional<T> load() const {
    const uint64_t sequence = sequence_.load(std::memory_order_acquire);
    Words words;
    for (size_t index = 0; index < kWordCount; ++index) {
      words[index] = words_[index].load(std::memory_order_acquire);
    }
    if (sequence % 2 != 0 || sequence != sequence_.load(std::memory_order_relaxed)) return {};
    return std::bit_cast<T>(words);
  }

  void store(const T& value) {
    Words words;
    std::memcpy(words.data(), &value, sizeof(value));
    const uint64_t sequence = sequence_.load(std::memory_order_relaxed);
    sequence_.store(sequence + 1, std::memory_order_relaxed);
    for (size_t index = 0; index < kWordCount; ++index) {
      words_[index].store(words[index], std::memory_order_release);
    }
    sequence_.store(sequence + 2, std::memory_order_release);
  }

 private:
  static constexpr size_t kWordCount = sizeof(T) / sizeof(uint64_t);
  using Words = std::array<uint64_t, kWordCount>;

  std::atomic<uint64_t> sequence_;
  std::array<std::atomic<uint64_t>, kWordCount> words_;
};

/// A view of a set-associative cache. `Entry` has `is_empty()`, which holds for `Entry()`, and
/// `get_key()`. Keys have `==` and `get_hash()`.
template <typename Entry>
class SharedTable {
 public:
  using Key = decltype(Entry().get_key());

  SharedTable() = default;
  explicit SharedTable(std::span<std::byte> memory)
      : sets_(reinterpret_cast<Set*>(memory.data()), memory.size() / sizeof(Set)) {}

  std::optional<Entry> find(const Key& key) const {
    for (const SequenceLocked<Entry>& way : get_set(key)) {
      const std::optional<Entry> entry = way.load();
      if (entry && !entry->is_empty() && entry->get_key() == key) return entry;
    }
    return std::nullopt;
  }

  /// Replaces an entry with the same key. Evicts another entry if its set is full.
  void insert(const Entry& entry) {
    Set& set = get_set(entry.get_key());
    SequenceLocked<Entry>* target = nullptr;
    for (SequenceLocked<Entry>& way : set) {
      const Entry stored = *way.load();
      if (stored.get_key() == entry.get_key()) {
        if (entry != stored) way.store(entry);
        return;
      }
      if (target == nullptr && stored.is_empty()) target = &way;
    }
    (target != nullptr ? *target : set[eviction_count_++ % set.size()]).store(entry);
  }

  void erase(const Key& key) {
    for (SequenceLocked<Entry>& way : get_set(key)) {
      if (way.load()->get_key() == key) way.store({});
    }
  }

 private:
  using Set = std::array<SequenceLocked<Entry>, 4>;

  Set& get_set(const Key& key) const { return sets_[key.get_hash() % sets_.size()]; }

  std::span<Set> sets_;
  size_t eviction_count_ = 0;
};

}  // namespace mayfly::ipc
