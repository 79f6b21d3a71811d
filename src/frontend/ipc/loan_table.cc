#include "frontend/ipc/loan_table.h"

#include <bit>

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"

namespace mayfly::ipc {
namespace {

/// The interval of the timer. Lent pages keep their credit until its next expiry.
constexpr Duration kCheckInterval = 100ms;
/// A remainder ends with its credit, so this must outlast the client's wait for a busy processor.
constexpr Duration kRemainderTimeout = 1s;
/// Remainders that expire hold the credit for at most a sixth of the time.
constexpr Duration kSuspensionDuration = 5 * kRemainderTimeout;

void suspend_remainders(RemainderSuspension& suspension, TimePoint now) {
  if (std::exchange(suspension.end_time, now + kSuspensionDuration) != TimePoint::min()) return;
  spdlog::info(
      "a preloaded process has stalled during a large read, so reads without a free shared page "
      "use FUSE for {} s; repetitions are not logged",
      kSuspensionDuration / 1s);
}

}  // namespace

Reply LoanTable::add_loan(size_t index, ReadLoan loan, Reply reply) {
  if (!reply.is_lent && !reply.is_partial) return reply;
  if (is_closed_) return Reply{kUseMount};
  const TimePoint now = executor_.get_time();
  if (reply.is_partial && now < suspension_.end_time &&
      !is_bug_planted("remainder_timeouts_add_up")) {
    return Reply{kUseMount};
  }
  loan.expiry = now + (reply.is_partial ? kRemainderTimeout : Duration());
  loans_[index] = std::move(loan);
  start_timer();
  return reply;
}

void LoanTable::end_loans(SlotMask slots) {
  for (; slots != 0; slots &= slots - 1) loans_[std::countr_zero(slots)] = {};
}

void LoanTable::close_table() {
  is_closed_ = true;
  if (timer_) executor_.cancel_timer(*timer_);
  end_loans(~SlotMask{0});
}

void LoanTable::start_timer() {
  if (timer_) return;
  timer_ = executor_.start_timer(executor_.get_time() + kCheckInterval, [this] {
    timer_.reset();
    expire_loans();
  });
}

void LoanTable::expire_loans() {
  const TimePoint now = executor_.get_time();
  for (ReadLoan& loan : loans_) {
    if (now < loan.expiry) {
      start_timer();
      continue;
    }
    if (loan.remainder) suspend_remainders(suspension_, now);
    loan.release_credit();
  }
}

}  // namespace mayfly::ipc
