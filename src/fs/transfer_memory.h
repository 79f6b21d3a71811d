#pragma once

#include <memory>

#include "base/credit_pool.h"

namespace mayfly {

/// Bounds the data of a node's reads and writes in flight. Writes keep their memory while they wait
/// for a failed node, so small reads have a reserve for that case. Methods run on the executor.
class TransferMemory {
  struct Subtractor {
    uint64_t amount;
    void operator()(uint64_t* total) const { *total -= amount; }
  };

 public:
  /// Must be destroyed on the executor.
  struct WriteCredit {
    std::unique_ptr<uint64_t, Subtractor> demand;
    Credit credit;
  };

  explicit TransferMemory(uint64_t bytes) : shared_(bytes), reserve_(bytes / kReserveDivisor) {}

  Task<Credit> acquire_for_read(uint64_t bytes) {
    const bool is_blocked_by_writes = write_demand_ + bytes > shared_.get_capacity();
    const bool uses_reserve = is_blocked_by_writes && bytes <= reserve_.get_capacity();
    return (uses_reserve ? reserve_ : shared_).acquire(bytes);
  }

  Task<WriteCredit> acquire_for_write(uint64_t bytes) {
    write_demand_ += bytes;
    WriteCredit result{{&write_demand_, Subtractor{bytes}}};
    result.credit = co_await shared_.acquire(bytes);
    co_return result;
  }

 private:
  /// The smallest reserve holds one readahead request of the kernel.
  static constexpr uint64_t kReserveDivisor = 16;

  CreditPool shared_;
  CreditPool reserve_;
  uint64_t write_demand_ = 0;  ///< The bytes of the writes that hold or await credit.
};

}  // namespace mayfly
