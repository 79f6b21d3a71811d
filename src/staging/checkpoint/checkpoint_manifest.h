#pragma once

// The manifest of a checkpoint directory. docs/archive-formats.md defines it; every version must
// stay readable. Paths are relative to the checkpoint directory.

#include <map>
#include <set>

#include "base/ids.h"
#include "staging/archive/archive.h"

namespace mayfly::staging {

/// Identifies the contents of a store file that has no unsynced writes.
struct ContentVersion {
  FileId file;
  uint32_t sync_count = 0;
  uint32_t truncate_count = 0;
  uint64_t size = 0;

  friend bool operator==(const ContentVersion&, const ContentVersion&) = default;
};

/// An entry of a checkpoint directory in the store. Of a directory, only the type is compared.
struct SnapshotEntry {
  EntryType type = EntryType::kRegular;
  ContentVersion contents;
  PreservedAttributes attributes;
  /// It was opened for writing or written, and not closed or synced since, and `--allow-unclosed`
  /// does not match it.
  bool is_unclosed = false;
  // A manifest does not store these two.
  int64_t ctime_ns = 0;
  /// Is 0 unless the file has unsynced writes, which `contents` does not identify. A scan sets 1,
  /// and a cut the serial of the first round that is known to have had the same bytes.
  uint64_t unsynced_serial = 0;

  bool is_valid() const { return type <= EntryType::kSymlink; }

  /// Equal attributes imply equal bytes only for synced files.
  bool has_same_attributes(const SnapshotEntry& other) const {
    return type == other.type && (type == EntryType::kDirectory ||
                                  (contents == other.contents && attributes == other.attributes));
  }

  /// Returns whether one copy in the archive serves both.
  bool operator==(const SnapshotEntry& other) const {
    return has_same_attributes(other) && unsynced_serial == other.unsynced_serial;
  }
};

using Snapshot = std::map<std::string, SnapshotEntry>;

/// Returns whether `snapshot` has an entry other than a directory.
bool has_files(const Snapshot& snapshot);

/// A snapshot is *clean* if this returns none.
std::vector<std::string> list_unclosed_paths(const Snapshot& snapshot);
inline bool is_clean(const Snapshot& snapshot) { return list_unclosed_paths(snapshot).empty(); }

/// Returns "N files were not closed or synced: ...", for an unclean `snapshot`.
std::string describe_unclosed_files(const Snapshot& snapshot);

/// Returns whether both have the same paths, and `SnapshotEntry::has_same_attributes` for each.
bool have_same_attributes(const Snapshot& first, const Snapshot& second);

/// What identifies the archive's copy of an entry.
struct ArchivedCopy {
  uint64_t size = 0;
  int64_t mtime_ns = 0;  ///< As the archive has rounded it.
  std::optional<uint64_t> checksum;
};

/// One step from the previous generation to this one. It has no effect if it is repeated.
struct CommitOperation {
  uint32_t stage =
      0;  ///< Operations of one stage are independent, and follow those of the earlier.
  std::string path;
  EntryType type = EntryType::kRegular;
  /// The hidden name beside `path` that becomes `path`. If it is empty, `path` is removed, provided
  /// that it is an empty directory, or still is `removed_copy`.
  std::string hidden_name;
  ArchivedCopy removed_copy;
};

/// What a commit has of one stage-out.
struct CommittedResults {
  uint64_t first_pass = UINT64_MAX;  ///< See `PassOptions::first_committed_pass`.
  std::string warning;               ///< Names the files that it lacks; or empty.
  uint64_t last_pass = 0;  ///< A file that only later passes have found open was not open then.
};

struct Manifest {
  CommittedResults find_results(const std::string& precopy_directory) const;

  uint64_t owner = 0;  ///< The `StageOutPlan::drain_id` of the job whose store `entries` refer to.
  uint64_t generation = 0;
  std::optional<uint32_t> directory_mode;  ///< That of the directory itself, in the store.
  /// The job, or an unfinished one that it resumes, has called `mayfly checkpoint`.
  bool has_declarations = false;
  /// Those of the job's stage-outs, whose closed files are a part of each generation. Absolute.
  std::vector<std::string> precopy_directories;
  std::map<std::string, CommittedResults> results;  ///< By the name of the precopy directory.
  uint64_t cut_serial = 0;  ///< Of the round whose cut this generation is, or 0.
  std::string report_path;  ///< That of the owner, or empty.
  /// A job has removed all committed files, so the directories that remain are no progress.
  bool is_emptied = false;
  Snapshot entries;
  std::map<std::string, ArchivedCopy> copies;  ///< For each entry but the directories.
  std::vector<CommitOperation> operations;     ///< In the order of their stages.
};

std::string format_manifest(const Manifest& manifest);

/// Fails with EINVAL if the file is malformed or incomplete. It blocks.
Result<Manifest> read_manifest(Archive& archive, const std::string& path);

}  // namespace mayfly::staging
