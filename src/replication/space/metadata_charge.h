#pragma once

#include "storage/store.h"

namespace mayfly {

/// Counts a table's memory against the store's metadata for as long as this object lives.
class MetadataCharge {
 public:
  explicit MetadataCharge(Store& store) : store_(store) {}
  MetadataCharge(const MetadataCharge&) = delete;
  MetadataCharge& operator=(const MetadataCharge&) = delete;
  ~MetadataCharge() { set_bytes(0); }

  void set_bytes(uint64_t bytes) {
    if (bytes != bytes_) store_.charge_metadata(static_cast<int64_t>(bytes - bytes_));
    bytes_ = bytes;
  }

 private:
  Store& store_;
  uint64_t bytes_ = 0;
};

}  // namespace mayfly
