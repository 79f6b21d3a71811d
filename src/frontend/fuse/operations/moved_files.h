#pragma once

#include <functional>
#include <optional>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "frontend/fuse/inspection/caller.h"
#include "frontend/fuse/inspection/system_call.h"
#include "fs/api/file_system.h"
#include "metadata/protocol/records.h"

namespace mayfly {

/// Detects that another node has moved a file between the kernel's lookups of the two names of a
/// `rename`. The kernel would take the names for hard links, and report success without a request.
/// Threads outside the daemon's PID namespace cannot be told apart, and are not covered. Methods
/// run on the executor.
class MovedFiles {
 public:
  /// See `find_rename_call`.
  using RenameQuery = std::function<Task<std::optional<RenameCall>>(pid_t thread)>;

  /// The last two make the kernel send the RENAME, which the store decides by names.
  enum class Answer : uint8_t {
    kFile,
    kAlias,   ///< Right for either name of the call. See `DirectoryNodes`.
    kAbsent,  ///< Only for the new name. With RENAME_NOREPLACE, the kernel refuses any entry there.
  };

  MovedFiles(FileSystem& file_system, RenameQuery find_rename_call)
      : file_system_(file_system), find_rename_call_(std::move(find_rename_call)) {}

  /// `file` is empty if the lookup has failed.
  void record_lookup(Caller caller, EntryName name, std::optional<FileId> file);
  void forget_lookups(Caller caller) { lookups_.erase(caller.thread); }

  /// Returns the answer to the last lookup of `caller`, which has found `file`.
  Task<Answer> select_answer(Caller caller, Attributes file);

 private:
  struct Lookup {
    EntryName name;
    std::optional<FileId> file;
  };

  /// The names differ. The kernel looks up a name twice if its cached entry is outdated.
  struct RecentLookups {
    Lookup previous;
    Lookup last;
    uint64_t serial = 0;
  };

  FileSystem& file_system_;
  RenameQuery find_rename_call_;
  absl::flat_hash_map<pid_t, RecentLookups> lookups_;
  uint64_t lookup_count_ = 0;
};

}  // namespace mayfly
