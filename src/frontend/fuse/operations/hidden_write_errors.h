#pragma once

#include <vector>

#include "frontend/fuse/operations/write_attempt.h"

namespace mayfly {

/// Keeps the errors of one handle that the kernel does not return. If a WRITE request other than
/// the first of its call fails, the call returns the count of the earlier ones, although the failed
/// one may have stored bytes. A repetition of an append would duplicate them. The short
/// count of an atomic append hides an error too: another node's append could precede its rest.
///
/// The kernel's inode lock keeps the requests of a synchronous call consecutive.
class HiddenWriteErrors {
 public:
  /// Returns the error of a failed append, once to its `thread` and to the first other caller.
  Status take_append_error(pid_t thread);

  /// Returns whether `attempt` may follow another request of its call.
  bool may_continue_call(const WriteAttempt& attempt) const;

  void record_success(const WriteAttempt& attempt, uint64_t stored_length);
  void record_failure(const WriteAttempt& attempt, const Error& error, bool may_be_hidden);

  /// Returns any error, and forgets those of `thread`. The close of a duplicate, as in a child,
  /// must not take the error from the writer.
  Status take_close_error(pid_t thread);

  /// Returns any error, and forgets all.
  Status take_sync_error();

 private:
  struct LastRequest {
    pid_t thread = 0;
    uint64_t end = 0;
  };

  struct Failure {
    pid_t thread = 0;
    int code = 0;
    bool is_append = false;
    bool has_refused_write = false;
    uint64_t begin = 0;  ///< Without `is_append`, the range that no later write has replaced.
    uint64_t end = 0;
  };

  Status get_first_error() const;

  std::optional<LastRequest> last_request_;  ///< Empty if it was short or has failed.
  std::vector<Failure> failures_;
};

}  // namespace mayfly
