#pragma once

#include "client/protocol/protocol.h"
#include "frontend/ipc/read_loan.h"

namespace mayfly::ipc {

/// The time after the expiry of a remainder, in which no session of the node keeps a new one.
///
/// A client that is stopped, or whose page fault waits for credit, takes no remainder. The queued
/// reads of such clients get the credit in turn, so their timeouts would add up.
struct RemainderSuspension {
  TimePoint end_time = TimePoint::min();
};

/// The `ReadLoan` of each slot of a session. A stopped client keeps its lent pages, but not for
/// long the credit that other reads and writes need. Use it on the executor.
class LoanTable {
 public:
  LoanTable(Executor& executor, RemainderSuspension& suspension)
      : executor_(executor), suspension_(suspension) {}

  /// Keeps `loan` if `reply` needs it. Returns the reply for the client, which is `kUseMount` for a
  /// partial one during the suspension.
  Reply add_loan(size_t index, ReadLoan loan, Reply reply);

  ReadLoan take_loan(size_t index) { return std::exchange(loans_[index], {}); }
  void end_loans(SlotMask slots);

  /// Ends all loans and cancels the timer. `add_loan` then keeps no loan, and returns `kUseMount`.
  void close_table();

 private:
  void start_timer();
  void expire_loans();

  Executor& executor_;
  RemainderSuspension& suspension_;
  std::array<ReadLoan, kSlotCount> loans_;
  std::optional<TimerId> timer_;
  bool is_closed_ = false;
};

}  // namespace mayfly::ipc
