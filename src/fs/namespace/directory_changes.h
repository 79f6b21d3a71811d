#pragma once

// A node's registration in the directories whose entries it changes: for `rmdir` (see
// metadata/namespace/directories.h), and for their times (see
// metadata/namespace/directory_times.h).

#include "fs/api/client.h"

namespace mayfly {

/// One attempt to change an entry of a directory. The node stays registered while it exists.
class DirectoryChange {
 public:
  DirectoryChange(Client& client, FileId directory);
  DirectoryChange(DirectoryChange&&) = default;
  DirectoryChange& operator=(DirectoryChange&&) = delete;
  ~DirectoryChange();

  /// Permits removing an entry.
  Task<Status> begin_removal(RequestScope scope);

  /// Permits creating an entry in `shard`, and delays `rmdir` until `finish_change`.
  Task<Status> begin_create(ShardId shard, RequestScope scope);

  /// Ends `change`, whose request to `shard` has returned `error_code`, and sets the directory's
  /// times if it may have had an effect. After ETIMEDOUT, that happens in the background once the
  /// request is cancelled: it could otherwise still add its entry after `rmdir`.
  static Task<> finish_change(DirectoryChange change, ShardId shard, int error_code,
                              RequestScope scope);

 private:
  static Task<> finish_after_cancellation(DirectoryChange change, ShardId shard);
  Task<Status> register_node(std::optional<ShardId> shard, RequestScope scope);
  Task<> record_change(RequestScope scope);

  Client& client_;
  FileRef directory_;
  LeaseId lease_;                       ///< Of the last registration.
  uint64_t generation_ = 0;             ///< Of the directory's times at the last registration.
  std::optional<MutationGuard> guard_;  ///< Ends before `directory_`.
};

/// Publishes this node's completed changes of the entries of `directory`, if it has any.
Task<Status> publish_entry_changes(Client& client, FileState& directory, RequestScope scope);

/// Makes `client` answer `FlushEntryChanges`.
void handle_entry_change_flushes(Client& client);

}  // namespace mayfly
