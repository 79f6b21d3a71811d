#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include "fs/cache/reader_grant_table.h"

namespace mayfly {

struct Client;

/// Keeps this node among the users (metadata/files/users.h) of the files that applications have
/// open for reading, unless it has a reader grant. It leaves the lists in batches, so a close and a
/// prompt reopen send no request.
class UserRegistry {
 public:
  explicit UserRegistry(Client& client) : client_(client), grants_(client) {}

  ReaderGrantTable& get_grants() { return grants_; }

  void add_reader(FileId file);
  void remove_reader(FileId file);
  bool has_readers(FileId file) const;

  /// Returns once this node has a grant for, or is a user of, `file`, which has a reader and a
  /// hold, or is the sole survivor. In a store of two nodes it returns at once. A sole survivor
  /// gets ESTALE for an unlinked file that it does not have open.
  Task<Status> register_user(FileState& file, RequestScope scope);

  /// Starts what an open of `file`, which has a hold, would have to wait for.
  void prepare_open(FileState& file, RequestScope scope);

  /// Leaves the lists of those of `files` that this node does not use. A primary has added it.
  void remove_listings(std::span<const FileId> files);

  /// Call it for each file in use after an eviction or a sole survival.
  void restore_registration(const FileState& file);

 private:
  enum class State : uint8_t { kUnlisted, kAdding, kListed, kRemoving };

  struct Registration {
    uint32_t reader_count = 0;
    State state = State::kUnlisted;
    int error_code = 0;  ///< Of a failed `AddUser`. The file or its shard is then gone.
    Condition changed;
  };

  Task<> register_early(FileRef file, RequestScope scope);
  Task<> send_addition(FileId id);
  Task<> send_removal(ShardId shard, std::vector<FileId> files);
  void end_request(FileId file, State state);
  void schedule_removal(FileId file);
  Task<> run_removals();
  void start_removals();

  Client& client_;
  ReaderGrantTable grants_;
  absl::node_hash_map<FileId, Registration> registrations_;
  absl::btree_set<FileId> idle_files_;  ///< They have no reader and no request in flight.
  bool has_removal_task_ = false;
  Condition batch_filled_;
};

}  // namespace mayfly
