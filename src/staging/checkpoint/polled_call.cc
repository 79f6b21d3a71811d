#include "staging/checkpoint/polled_call.h"

namespace mayfly::staging {
namespace {

constexpr Duration kPollDuration = 250ms;
/// Is below the leader's timeout for `ConfirmLock`.
constexpr Duration kConfirmationTimeout = 2s;

}  // namespace

Task<std::optional<Status>> PolledCall::serve_poll() {
  ++poll_count_;
  changed_.notify_all();
  const TimePoint deadline = executor_.get_time() + kPollDuration;
  while (!result_ && poll_count_ >= required_poll_count_ && executor_.get_time() < deadline)
    co_await changed_.wait(deadline);
  ++reply_count_;
  co_return result_;
}

Task<bool> PolledCall::confirm_caller() {
  // A poll can stay in the socket for any time. Only the one after the next reply is sent from now.
  const uint64_t poll_count = required_poll_count_ = reply_count_ + 2;
  changed_.notify_all();
  const TimePoint deadline = executor_.get_time() + kConfirmationTimeout;
  while (poll_count_ < poll_count && !is_abandoned_ && executor_.get_time() < deadline)
    co_await changed_.wait(std::min(deadline, executor_.get_time() + kPollDuration));
  if (poll_count_ < poll_count) mark_abandoned();
  co_return poll_count_ >= poll_count;
}

void PolledCall::set_result(Status result) {
  result_ = std::move(result);
  changed_.notify_all();
}

}  // namespace mayfly::staging
