#pragma once

#include "fs/api/client.h"

namespace mayfly {

/// Keeps all nodes from moving the directories of a path while a request is in flight.
class PathLease {
 public:
  explicit PathLease(Client& client) : client_(client) {}
  PathLease(const PathLease&) = delete;
  PathLease& operator=(const PathLease&) = delete;
  ~PathLease();

  /// Fails with ECANCELED unless `names` lead from the root to `directory`. It waits for moves, so
  /// the caller must hold nothing that they wait for.
  Task<Status> resolve_path(std::span<const std::string> names, FileId directory,
                            RequestScope scope);

  /// Returns whether the resolved path is still delegated. The lease then lasts until the
  /// destructor, or until a timeout, because the request and a move can wait for each other.
  bool try_begin_lease();

  /// Returns whether the lease has lasted until now, so that no directory of the path has moved.
  bool is_held() const;

 private:
  struct State {
    std::vector<EntryLease> leases;
    Condition ended;
  };

  static void end_leases(Client& client, State& state);
  static Task<> end_after_timeout(Client& client, std::shared_ptr<State> state);

  Client& client_;
  std::vector<std::pair<EntryName, FileRef>> entries_;
  std::shared_ptr<State> state_;
  Epoch epoch_;  ///< At the beginning of the lease.
};

}  // namespace mayfly
