#pragma once

#include <memory>

#include "base/credit_pool.h"
#include "base/planted_bug.h"
#include "cluster/membership/membership.h"

namespace mayfly {

/// Bounds the data of a node's reads and writes in flight. Writes keep their memory while they wait
/// for a failed node, so small reads have a reserve for that case. Methods run on the executor.
///
/// A write can wait for an unavailable shard until its timeout. While there is such a shard, writes
/// are therefore *uncharged*: they return their credit, and each attempt to send data needs its
/// own.
class TransferMemory {
  struct Subtractor {
    uint64_t amount;
    void operator()(uint64_t* total) const { *total -= amount; }
  };
  using Summand = std::unique_ptr<uint64_t, Subtractor>;

  struct Write : ListHook {
    Summand summand;  ///< Of `write_demand_` or `uncharged_count_`.
    Credit credit;
  };

 public:
  /// Must be destroyed on the executor.
  using WriteCredit = std::unique_ptr<Write>;

  TransferMemory(Membership& membership, uint64_t bytes)
      : shared_(bytes), reserve_(bytes / kReserveDivisor), attempts_(bytes / kReserveDivisor) {
    membership.add_observer([this, &view = membership.get_view()](const auto&...) {
      has_unavailable_shard_ = view.count_shards(ShardState::kWaiting) > 0 &&
                               !is_bug_planted("stalled_writes_keep_memory");
      uncharge_writes();
    });
  }

  Task<Credit> acquire_for_read(uint64_t bytes) {
    const bool is_blocked_by_writes = write_demand_ + bytes > shared_.get_capacity();
    const bool uses_reserve = is_blocked_by_writes && bytes <= reserve_.get_capacity();
    return (uses_reserve ? reserve_ : shared_).acquire(bytes);
  }

  /// The write's blocks must belong to a `WritePayload`, unless its caller's pool bounds them.
  Task<WriteCredit> acquire_for_write(uint64_t bytes) {
    auto write = std::make_unique<Write>();
    write->summand = add_summand(write_demand_, bytes);
    write->credit = co_await shared_.acquire(bytes);
    charged_writes_.push_back(*write);
    uncharge_writes();
    co_return write;
  }

  bool has_uncharged_writes() const { return uncharged_count_ > 0; }
  Task<Credit> acquire_for_attempt(uint64_t bytes) { return attempts_.acquire(bytes); }

 private:
  /// The smallest reserve holds one readahead request of the kernel.
  static constexpr uint64_t kReserveDivisor = 16;

  static Summand add_summand(uint64_t& total, uint64_t amount) {
    total += amount;
    return {&total, Subtractor{amount}};
  }

  void uncharge_writes() {
    while (has_unavailable_shard_ && !charged_writes_.empty()) {
      Write& write = charged_writes_.front();
      write.unlink();
      write.summand = add_summand(uncharged_count_, 1);
      write.credit = {};
    }
  }

  CreditPool shared_;
  CreditPool reserve_;
  CreditPool attempts_;
  uint64_t write_demand_ = 0;  ///< The bytes of the writes that hold or await credit.
  uint64_t uncharged_count_ = 0;
  IntrusiveList<Write> charged_writes_;
  bool has_unavailable_shard_ = false;
};

}  // namespace mayfly
