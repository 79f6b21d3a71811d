#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/cache/file_cache.h"
#include "replication/requests/shard_client.h"

namespace mayfly {

struct Client;

/// This node's reader grants (metadata/files/reader_grants.h). It releases those that have been
/// idle for 0.5 to 1 s, with one message for each primary. So the silent death of this node keeps
/// few unlinked files from being freed.
class ReaderGrantTable {
 public:
  explicit ReaderGrantTable(Client& client) : client_(client) {}

  /// A release voids the grants that are in flight. Pass the value from before the request to
  /// `install_grant`.
  uint64_t get_release_count() const { return release_count_; }

  /// Call it for a reply with `InodeGrant::is_reader_grant`.
  void install_grant(const PendingGrant& pending, uint64_t release_count, FileState& file);

  bool has_grant(const FileState& file) const;

  /// Returns whether the primary is likely to give a grant.
  bool may_get_grant(const FileState& file) const;

  /// Restarts the idle time of the grant of `file`, if it has one.
  void record_use(FileId file);

 private:
  void schedule_release(FileId file);
  Task<> run_releases();
  void release_idle_grants();
  Task<> send_release(NodeId primary, std::vector<FileId> files);

  Client& client_;
  /// The files whose primary may have a grant, with `interval_` at their last use.
  absl::flat_hash_map<FileId, uint64_t> use_intervals_;
  std::vector<FileId> current_files_;   ///< Those that were used in this interval.
  std::vector<FileId> previous_files_;  ///< Likewise, in the previous one.
  uint64_t interval_ = 1;
  uint64_t release_count_ = 0;
  bool has_release_task_ = false;
  Condition batch_filled_;
};

}  // namespace mayfly
