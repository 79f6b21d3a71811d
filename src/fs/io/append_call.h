#pragma once

#include <functional>

#include "base/condition.h"
#include "base/result.h"

namespace mayfly {

struct Client;
struct RecallAppendTurn;

/// One system call that may consist of several `FileSystem::append_file`. From its first append on
/// it has the file's *turn*: the appends of other nodes wait until it has ended.
///
/// The end is found under the kernel's inode lock, whose owner may wait for a read that waits for
/// the other node's append. So a recalled turn is also given up after a timeout. As after an
/// eviction, the rest of the call then fails if another append has come between.
struct AppendCall {
  /// Starts to find out whether the call has ended. It is called once, if another node waits.
  std::function<void()> request_end;
  bool may_continue = true;      ///< Another append may follow the present one.
  bool may_use_reserve = false;  ///< The present append continues an atomic one in a full store.
  uint64_t first_serial = 0;     ///< Of its first `ReserveAppend`, or 0.
  TimePoint recall_deadline = kNoDeadline;  ///< Is set when another node first waits.
  bool has_ended = false;
  Condition ended;

  void mark_ended() {
    has_ended = true;
    ended.notify_all();
  }
};

Task<Result<bool>> serve_recall_append_turn(Client& client, RecallAppendTurn request);

}  // namespace mayfly
