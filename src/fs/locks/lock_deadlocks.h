#pragma once

// Deadlock detection for `fcntl` locks.
//
// A wait that has lasted a second starts a *probe*, which follows each conflicting lock to the wait
// of its owner. If it reaches a wait twice, it follows that cycle again: the edges of the first
// pass may never have existed together, but an owner that is still in the same wait has released
// nothing. The newest wait of the cycle then fails with EDEADLK, so all probes select the same one.
//
// As in Linux, a process counts as waiting while any of its threads is.

#include <absl/container/btree_map.h>

#include "metadata/protocol/file_lock.h"
#include "rpc/endpoint.h"

namespace mayfly {

struct Client;

/// Identifies one wait of an owner on its node.
struct LockWaitId {
  uint64_t owner_id = 0;
  int64_t start_time_ns = 0;  ///< Wall time, since `serial` restarts with the daemon.
  uint64_t serial = 0;

  friend auto operator<=>(const LockWaitId&, const LockWaitId&) = default;
};

/// Returns the oldest wait of an owner of the receiver, if a lock blocks it.
struct FindLockWait {
  static constexpr std::string_view kName = "fs.find_lock_wait";
  static constexpr Channel kChannel = Channel::kMetadata;
  struct Edge {
    LockWaitId wait;
    NodeId holder_node;
    uint64_t holder_id = 0;

    friend bool operator==(const Edge&, const Edge&) = default;
  };
  using Reply = std::optional<Edge>;

  uint64_t owner_id = 0;
};

/// Makes `wait` fail with EDEADLK, unless it has ended.
struct AbortLockWait {
  static constexpr std::string_view kName = "fs.abort_lock_wait";
  static constexpr Channel kChannel = Channel::kMetadata;

  LockWaitId wait;
};

/// A blocking request for an `fcntl` lock, which probes find until it is destroyed.
class LockWait {
 public:
  struct Table {
    absl::btree_map<LockWaitId, LockWait*> waits;
    uint64_t wait_count = 0;
  };

  LockWait(Client& client, FileId file, const FileLock& lock);
  LockWait(const LockWait&) = delete;
  LockWait& operator=(const LockWait&) = delete;
  ~LockWait();

  /// Registers the handlers of the messages above.
  static void handle_probes(Client& client);

  /// Starts a probe in the background, if one is due.
  void poll_probe();

  bool is_aborted() const { return is_aborted_; }

 private:
  static LockWait* find_wait(Client& client, LockWaitId id);
  static Task<Result<FindLockWait::Reply>> find_edge(Client& client, uint64_t owner_id);
  static Task<> run_probe(Client& client, LockWaitId id, size_t max_edge_count);

  Client& client_;
  const FileId file_;
  const FileLock lock_;
  const LockWaitId id_;
  TimePoint next_probe_time_;
  size_t probe_count_ = 0;
  bool is_aborted_ = false;
};

}  // namespace mayfly
