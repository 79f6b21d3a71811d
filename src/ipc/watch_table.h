#pragma once

// The kernel raises inotify events only for calls that it serves. So while a client watches a file
// or a directory, the node's clients make their changes to it through the mount. Header-only.

#include "ipc/protocol.h"

namespace mayfly::ipc {

/// Counts the watches of a node's clients, by the hash of the file id: a collision only costs time.
/// It lies in the mirror region, which only the daemon writes.
class WatchTable {
 public:
  bool is_empty() const { return total_count_ == 0; }

  /// Returns whether a change of `file` raises an event. `directory` is its parent, or `FileId()`
  /// if that is unknown.
  bool is_watched(FileId directory, FileId file) const {
    return !is_empty() && (directory == FileId() || contains(directory) || contains(file));
  }

  void add_watch(FileId file) {
    ++counts_[get_index(file)];
    ++total_count_;
  }

  void remove_watch(FileId file) {
    --counts_[get_index(file)];
    --total_count_;
  }

 private:
  size_t get_index(FileId file) const { return hash_file_id(file) % counts_.size(); }
  bool contains(FileId file) const { return counts_[get_index(file)] != 0; }

  std::atomic<uint64_t> total_count_;
  std::array<std::atomic<uint64_t>, 1024> counts_;
};

}  // namespace mayfly::ipc
