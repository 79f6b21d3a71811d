#pragma once

#include <absl/container/btree_map.h>

#include "ipc/watch_table.h"

namespace mayfly::ipc {

/// The watches of one client, under keys of its choice. Methods run on the executor.
class SessionWatches {
 public:
  /// Further watches of the client last as long as the daemon.
  static constexpr size_t kMaxWatchCount = 1024;

  explicit SessionWatches(WatchTable& table) : table_(table) {}

  const WatchTable& get_table() const { return table_; }

  /// Replaces the watch that has `key`, if any.
  void add_watch(uint64_t key, FileId file);
  void remove_watch(uint64_t key);
  void remove_all_watches();

  /// Makes the current watches last as long as the daemon, which cannot tell when the last process
  /// that has inherited them exits.
  void keep_watches() { files_.clear(); }

 private:
  WatchTable& table_;
  absl::btree_map<uint64_t, FileId> files_;
};

}  // namespace mayfly::ipc
