#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/btree_set.h>

#include "storage/tiers.h"

namespace mayfly {

/// The metadata records of one shard copy. The methods are those of `ShardStore`.
class RecordSet {
 public:
  explicit RecordSet(Tiers& tiers) : tiers_(tiers) {}
  ~RecordSet();

  /// Returns the RAM that a record is charged.
  static uint64_t get_footprint(std::string_view key, std::string_view value);

  std::optional<std::string_view> get_record(std::string_view key) const;
  void put_record(std::string_view key, std::string_view value);
  void erase_record(std::string_view key);
  void scan_records(std::string_view first_key, ShardStore::RecordVisitor visitor) const;

  /// Moves up to `max_count` records from `first_key` on, and their tree nodes, to new allocations.
  /// Returns the key of the next record, if any.
  std::optional<std::string> reallocate_records(std::string_view first_key, size_t max_count);

  bool is_empty() const { return records_.empty(); }
  void erase_last_records(size_t max_count);

 private:
  /// One allocation that holds a `Header`, the key and the value.
  class Record {
   public:
    struct Header {
      uint32_t key_size = 0;
      uint32_t value_size = 0;
    };

    Record(std::string_view key, std::string_view value);

    std::string_view get_key() const;
    std::string_view get_value() const;
    uint64_t get_footprint() const { return RecordSet::get_footprint(get_key(), get_value()); }

    /// Is const because the order of the set does not depend on the value.
    void set_value(std::string_view value) const { bytes_ = Record(get_key(), value).bytes_; }

   private:
    struct Deleter {
      void operator()(char* bytes) const;
    };

    static Header read_header(const char* bytes);

    mutable std::unique_ptr<char, Deleter> bytes_;
  };

  struct KeyOrder {
    using is_transparent = void;

    static std::string_view get_key(std::string_view key) { return key; }
    static std::string_view get_key(const Record& record) { return record.get_key(); }
    bool operator()(const auto& left, const auto& right) const {
      return get_key(left) < get_key(right);
    }
  };

  Tiers& tiers_;
  absl::btree_set<Record, KeyOrder, StoreAllocator<Record>> records_;
};

}  // namespace mayfly
