#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/executor.h"
#include "base/ids.h"

namespace mayfly {

/// Orders the directory moves that retry for the rename lock, so that none starves. A move cannot
/// wait at the lock instead, because its prepared entry would block lookups of the directory.
class RenameQueue {
 public:
  /// This many of the oldest moves compete, so that the lock is not idle during one's backoff.
  static constexpr size_t kEligibleCount = 64;

  /// Records an attempt to move `directory`, and returns whether it may take a free lock.
  bool record_attempt(FileId directory, TimePoint now);

  /// Call it when the move of `directory`, whose attempt was just recorded, has taken the lock.
  void remove_move(FileId directory);

 private:
  struct Move {
    FileId directory;
    TimePoint attempt_time;
  };

  absl::btree_map<uint64_t, Move> moves_;  ///< By ticket, which increases with the first attempt.
  absl::flat_hash_map<FileId, uint64_t> tickets_;
  uint64_t ticket_count_ = 0;
};

}  // namespace mayfly
