#pragma once

#include <set>

#include <absl/container/flat_hash_map.h>

#include "staging/checkpoint/checkpoint_manifest.h"
#include "staging/transfer/environment.h"

namespace mayfly::staging {

/// One reading of a checkpoint directory in the store. It is the state of one instant only under a
/// `DirectoryLock`.
struct CheckpointScan {
  Snapshot entries;
  std::optional<uint32_t> directory_mode;   ///< Absent if the directory does not exist.
  std::set<std::string> interrupted_paths;  ///< The closed files with any `WriteInterruption`.
  std::set<FileId> writable_files;          ///< Those that some node has open for writing.
  /// The store's root, and the directories from there to the checkpoint's, as far as they exist.
  std::vector<FileId> path_directories;

  /// Scans, cuts, two manifests and the writer each have a copy of an entry.
  uint64_t estimate_memory_bytes() const { return entries.size() * 2 * kKiB; }
};

using ProgressHandler = std::function<void()>;

/// Fails with kConflict if a directory vanished during the scan. An entry that cannot be examined
/// fails the scan, so that it is never taken for a deleted one. The scan does not know of handles
/// that have not written yet; see `ConfirmLock`.
Task<Result<CheckpointScan>> scan_checkpoint(
    const StagingEnvironment& environment, const Transfer& checkpoint,
    ProgressHandler on_progress = [] {});

using AttributeMap = absl::flat_hash_map<FileId, Attributes>;

/// Returns the attributes of those of `files` that their primaries report for `GetSettledInodes`.
Task<AttributeMap> get_settled_attributes(
    const StagingEnvironment& environment, std::vector<FileId> files,
    ProgressHandler on_progress = [] {});

/// Fails with kFileNotClosed unless the file still has the contents `expected`. It need not have
/// its name any more.
Task<Status> check_contents(FileSystem& file_system, ContentVersion expected);

/// As `check_contents`, but the file may have unsynced writes. If `mtime_ns` is absent, it accepts
/// all changes other than truncation and damage.
Task<Status> check_open_file(FileSystem& file_system, ContentVersion expected,
                             std::optional<int64_t> mtime_ns);

}  // namespace mayfly::staging
