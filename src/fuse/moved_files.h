#pragma once

#include <functional>
#include <optional>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "fs/file_system.h"
#include "fuse/caller.h"
#include "metadata/records.h"

namespace mayfly {

/// Detects that another node has moved a file between the kernel's lookups of the two names of a
/// `rename`. The kernel would take the names for hard links, and report success without a request.
/// Threads outside the daemon's PID namespace cannot be told apart, and are not covered. Methods
/// run on the executor.
class MovedFiles {
 public:
  /// Returns whether `thread` is in a `rename`, or nothing if its call is hidden.
  using RenameQuery = std::function<Task<std::optional<bool>>(pid_t thread)>;

  MovedFiles(FileSystem& file_system, RenameQuery is_renaming)
      : file_system_(file_system), is_renaming_(std::move(is_renaming)) {}

  /// `file` is empty if the lookup has failed.
  void record_lookup(Caller caller, EntryName name, std::optional<FileId> file);
  void forget_lookups(Caller caller) { lookups_.erase(caller.thread); }

  /// Returns whether `caller`, whose last lookup has found `file`, may be in a `rename` and has
  /// found the same file under its previous name, which it may have lost since.
  Task<bool> is_rename_overtaken(Caller caller, Attributes file);

 private:
  struct Lookup {
    EntryName name;
    std::optional<FileId> file;
  };

  /// The names differ. The kernel looks up a name twice if its cached entry is outdated.
  struct RecentLookups {
    Lookup previous;
    Lookup last;
  };

  FileSystem& file_system_;
  RenameQuery is_renaming_;
  absl::flat_hash_map<pid_t, RecentLookups> lookups_;
};

}  // namespace mayfly
