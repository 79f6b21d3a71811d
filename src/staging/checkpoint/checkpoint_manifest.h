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
  // A manifest does not store these two.
  int64_t ctime_ns = 0;
  int64_t order_ns = 0;      ///< On the steady clock of the drain's leader. See `ChangeOrder`.
  bool is_log = false;       ///< A marker has been committed while the file was being written.
  bool is_retained = false;  ///< It is among the `CutState::retained_files`.
  bool is_moved = false;     ///< Only the last commit has this version, under another path.

  /// The ctime decides only among the changes that no node could announce to this leader.
  std::pair<int64_t, int64_t> get_order() const { return {order_ns, ctime_ns}; }
  bool is_valid() const { return type <= EntryType::kSymlink; }
  bool operator==(const SnapshotEntry& other) const {
    return type == other.type && (type == EntryType::kDirectory ||
                                  (contents == other.contents && attributes == other.attributes));
  }
};

using Snapshot = std::map<std::string, SnapshotEntry>;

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
};

struct Manifest {
  CommittedResults find_results(const std::string& precopy_directory) const;

  /// Sets `input_digest`, and `omitted_paths` to the `unclosed_paths` that `entries` lacks,
  /// unless the commit `previous` has accounted for the input with such a path.
  void record_input(uint64_t digest, const std::set<std::string>& unclosed_paths,
                    const Manifest& previous);

  uint64_t owner = 0;  ///< The `StageOutPlan::drain_id` of the job whose store `entries` refer to.
  uint64_t generation = 0;
  std::optional<uint32_t> directory_mode;  ///< That of the directory itself, in the store.
  std::string marker_pattern;              ///< See `CheckpointPolicy`.
  bool is_marker_confirmed = true;         ///< That marker has ended two generations.
  /// Those of the job's stage-outs, whose closed files are a part of each generation. Absolute.
  std::vector<std::string> precopy_directories;
  std::map<std::string, CommittedResults> results;  ///< By the name of the precopy directory.
  uint64_t cut_serial = 0;    ///< Of the round whose cut this generation is, or 0.
  std::string report_path;    ///< That of the owner, or empty.
  uint64_t input_digest = 0;  ///< That of the job which has committed `entries`, or 0.
  /// With an `input_digest`: the files that the store had, and that `entries` lacks.
  std::set<std::string> omitted_paths;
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
