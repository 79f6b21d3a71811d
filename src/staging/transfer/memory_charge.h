#pragma once

#include "staging/transfer/environment.h"

namespace mayfly::staging {

/// Accounts for a table that grows with the number of the store's files. An eighth of staging's
/// budget is free, and the rest counts as the store's metadata for as long as this object lives.
class MemoryCharge {
 public:
  explicit MemoryCharge(const StagingEnvironment& environment) : environment_(environment) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { std::ignore = set_bytes(0); }

  /// Fails with ENOMEM, and changes nothing, if the store has no space for the increase.
  Status set_bytes(uint64_t bytes) {
    const uint64_t charged_bytes = bytes - std::min(bytes, environment_.memory_bytes / 8);
    if (charged_bytes != charged_bytes_ &&
        !environment_.charge_memory(static_cast<int64_t>(charged_bytes - charged_bytes_))) {
      return make_error(ENOMEM, "the store is full, and has no memory for a table of {} bytes",
                        bytes);
    }
    charged_bytes_ = charged_bytes;
    return {};
  }

 private:
  const StagingEnvironment& environment_;
  uint64_t charged_bytes_ = 0;
};

}  // namespace mayfly::staging
