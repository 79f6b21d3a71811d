#include "frontend/fuse/operations/hidden_write_errors.h"

#include <algorithm>

#include "metadata/protocol/attributes.h"

namespace mayfly {
namespace {

/// Returns whether the caller of `attempt` may rely on its append being atomic.
bool may_be_atomic_append(const WriteAttempt& attempt) {
  return attempt.is_append && attempt.call_length.value_or(0) <= kMaxIoSize;
}

}  // namespace

Status HiddenWriteErrors::take_append_error(pid_t thread) {
  // A thread pool can repeat the append on any thread.
  const auto failure = std::ranges::find_if(failures_, [&](const Failure& candidate) {
    return candidate.is_append && (candidate.thread == thread || !candidate.has_refused_write);
  });
  if (failure == failures_.end()) return {};
  const Error error = {failure->code};
  failure->has_refused_write = true;
  if (failure->thread == thread) failures_.erase(failure);
  return error;
}

bool HiddenWriteErrors::may_continue_call(const WriteAttempt& attempt) const {
  return last_request_ && last_request_->thread == attempt.thread &&
         last_request_->end == attempt.offset && !attempt.starts_call;
}

void HiddenWriteErrors::record_success(const WriteAttempt& attempt, uint64_t stored_length) {
  const uint64_t end = attempt.offset + stored_length;
  last_request_ = {attempt.thread, end};
  if (stored_length < attempt.length) last_request_.reset();
  if (stored_length < attempt.length && may_be_atomic_append(attempt)) {
    record_failure(attempt, Error{ENOSPC}, /*may_be_hidden=*/true);
  }
  if (attempt.is_append) return;
  for (Failure& failure : failures_) {
    if (attempt.offset <= failure.begin) failure.begin = std::max(failure.begin, end);
  }
  std::erase_if(failures_, [](const Failure& failure) {
    return !failure.is_append && failure.begin >= failure.end;
  });
}

void HiddenWriteErrors::record_failure(const WriteAttempt& attempt, const Error& error,
                                       bool may_be_hidden) {
  last_request_.reset();
  const bool splits_append = may_be_hidden && may_be_atomic_append(attempt) && attempt.call_length;
  // Whether a fault meets an append before or after it is sent must not change what its caller
  // sees.
  const bool hides_fault =
      may_be_hidden && attempt.is_append && (error.to_errno() == EIO || error.to_errno() == EROFS);
  if (!attempt.may_have_stored && !splits_append && !hides_fault) return;
  if (!may_be_hidden) {
    // The thread now gets an error for its writes.
    std::erase_if(failures_,
                  [&](const Failure& failure) { return failure.thread == attempt.thread; });
    return;
  }
  const Failure failure = {.thread = attempt.thread,
                           .code = error.to_errno(),
                           .is_append = attempt.is_append,
                           .begin = attempt.offset,
                           .end = attempt.offset + attempt.length};
  // One entry for each thread bounds the memory.
  const auto earlier = std::ranges::find(failures_, attempt.thread, &Failure::thread);
  if (earlier == failures_.end()) return failures_.push_back(failure);
  earlier->is_append |= failure.is_append;
  earlier->begin = std::min(earlier->begin, failure.begin);
  earlier->end = std::max(earlier->end, failure.end);
}

Status HiddenWriteErrors::take_close_error(pid_t thread) {
  const Status status = get_first_error();
  if (thread == 0) return status;  // It stands for all threads outside the PID namespace.
  std::erase_if(failures_, [&](const Failure& failure) { return failure.thread == thread; });
  return status;
}

Status HiddenWriteErrors::take_sync_error() {
  const Status status = get_first_error();
  failures_.clear();
  return status;
}

Status HiddenWriteErrors::get_first_error() const {
  return failures_.empty() ? Status() : Error{failures_.front().code};
}

}  // namespace mayfly
