#pragma once

#include <set>

#include "fs/api/file_system.h"
#include "staging/checkpoint/checkpoint_manifest.h"
#include "staging/transfer/transfer.h"

namespace mayfly::staging {

/// One reading of a checkpoint directory in the store. It is no snapshot by itself, but if two
/// consecutive scans have equal `synced` entries, the directory had them all at one instant.
struct CheckpointScan {
  Snapshot synced;    ///< Directories, symlinks, and the files that are closed or synced.
  Snapshot unsynced;  ///< The other files.
  std::optional<uint32_t> directory_mode;   ///< Absent if the directory does not exist.
  std::set<std::string> abandoned_paths;    ///< The unsynced files whose writer has died.
  std::set<std::string> evicted_paths;      ///< Those of them whose node may return and close them.
  std::set<std::string> resumed_paths;      ///< Those of these that a live node is writing.
  std::set<std::string> appended_paths;     ///< The unsynced files with appends to closed contents.
  std::set<std::string> reopened_paths;     ///< The other abandoned files that had closed contents.
  std::set<std::string> unconfirmed_paths;  ///< The synced ones with `WriteInterruption::kUnknown`.
  std::set<std::string> interrupted_paths;  ///< The synced ones with any `WriteInterruption`.
  std::set<std::string> unwritten_paths;    ///< The synced ones whose writer has not written yet.
  /// The last components of the entries whose changes nodes have announced since the previous scan.
  std::set<std::string> announced_names;
  /// The store's root, and the directories from there to the checkpoint's, as far as they exist.
  std::vector<FileId> path_directories;

  FileId get_directory(const std::string& path) const {
    return path.empty() ? path_directories.back() : synced.at(path).contents.file;
  }

  Snapshot get_all_entries() const;

  /// Returns the paths of `unsynced`, and `unwritten_paths`.
  std::set<std::string> list_unclosed_paths() const;

  /// Returns `synced`, `open_files`, and the versions that the other `unsynced` files have in
  /// `committed`. A renamed one has its old path if that is free, and otherwise `is_moved`.
  Snapshot make_snapshot(const Snapshot& committed, const Snapshot& open_files = {}) const;

  /// Returns the `unsynced` files that have only grown since `committed`, as far as their sizes
  /// show. Under a path that it lacks, those are renamed files, the `appended_paths`, and the
  /// `reopened_paths` of which it has no version.
  Snapshot select_extended_files(const Snapshot& committed) const;

  /// Scans or cuts, the policy, two manifests and the writer each have a copy of an entry.
  uint64_t estimate_memory_bytes() const { return (synced.size() + unsynced.size()) * 2 * kKiB; }
};

/// Adds what `snapshot` lacks of `path` and its ancestors from `source`. Does nothing if one of the
/// ancestors is a file in `snapshot`.
void add_entry_with_ancestors(Snapshot& snapshot, const Snapshot& source, std::string path);

/// Fails with kConflict if a directory vanished during the scan. An entry that cannot be examined
/// fails the scan, so that it is never taken for a deleted one. If `committed` is set, a file with
/// `WriteInterruption::kTerminated` that has no writer left counts as closed, unless its writes may
/// have replaced bytes of `committed`.
Task<Result<CheckpointScan>> scan_checkpoint(FileSystem& file_system, const Transfer& checkpoint,
                                             const Snapshot* committed = nullptr);

/// Returns whether the unsynced `contents` of `path` may have replaced bytes of a whole version in
/// `committed`. A log only grows.
bool may_replace_committed_bytes(const Snapshot& committed, const std::string& path,
                                 const ContentVersion& contents);

/// Fails with kFileNotClosed unless the file still has the contents `expected`. It need not have
/// its name any more.
Task<Status> check_contents(FileSystem& file_system, ContentVersion expected);

/// As `check_contents`, but the file may have unsynced writes. If `mtime_ns` is absent, it accepts
/// all changes other than truncation and damage.
Task<Status> check_open_file(FileSystem& file_system, ContentVersion expected,
                             std::optional<int64_t> mtime_ns);

}  // namespace mayfly::staging
