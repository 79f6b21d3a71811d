#pragma once

#include <optional>

#include "base/condition.h"
#include "base/result.h"

namespace mayfly::staging {

/// A call of a client process, which polls for its result, one poll at a time. Unlike a system
/// call, it can return without this daemon's knowledge: the client may time out, or be killed.
class PolledCall {
 public:
  explicit PolledCall(Executor& executor) : executor_(executor) {}

  /// Serves one poll. Returns the call's result, or nothing if the client has to poll again.
  Task<std::optional<Status>> serve_poll();

  /// Returns true if the client was still in the call at some time after this function began.
  /// Otherwise the call is abandoned.
  Task<bool> confirm_caller();

  void set_result(Status result);
  void mark_abandoned() { is_abandoned_ = true; }
  bool is_abandoned() const { return is_abandoned_; }

 private:
  Executor& executor_;
  uint64_t poll_count_ = 0;
  uint64_t reply_count_ = 0;
  uint64_t required_poll_count_ = 0;  ///< Satisfies all running `confirm_caller` calls.
  std::optional<Status> result_;
  bool is_abandoned_ = false;
  Condition changed_;
};

}  // namespace mayfly::staging
