#pragma once

// The messages of a job between daemons. docs/staging-protocol.md describes them.

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "metadata/protocol/snapshot_messages.h"
#include "rpc/transport.h"
#include "staging/checkpoint/checkpoint_manifest.h"
#include "staging/precopy/failed_paths.h"
#include "staging/report/report_writer.h"
#include "staging/transfer/checksum.h"
#include "staging/transfer/progress.h"
#include "staging/transfer/transfer.h"
#include "staging/transfer/verified_copy.h"

namespace mayfly::staging {

/// One transfer as its client sees it. It stays the same when the job is restarted.
using JobId = Id<struct JobTag, uint64_t>;

/// One execution of a piece of work on one node. Ids are random.
using AttemptId = Id<struct AttemptTag, uint64_t>;

/// An attempt and its ancestors, starting with the coordinator's root attempt.
using Lineage = std::vector<AttemptId>;

enum class JobMode : uint8_t {
  kCopy,
  kDryRun,           ///< Reports what `kCopy` would copy, and changes nothing.
  kPrecopy,          ///< A background pass of stage-out (see staging/precopy/precopy.h). It reports
                     ///< nothing.
  kBacklog,          ///< Counts what a `kPrecopy` pass would copy.
  kCheckpoint,       ///< Commits generations of a checkpoint (see
                     ///< staging/checkpoint/checkpoint_writer.h).
  kRemovePrecopies,  ///< Removes the precopy directory, and the hidden entries that remain.
  kMeasure,          ///< Lists and counts the source, but copies and reports nothing.
};

struct PassOptions {
  uint64_t number = 0;               ///< Increases from pass to pass.
  bool must_copy_all_files = false;  ///< Also those that have been copied a moment ago.
  /// The first pass that saved the results of a checkpoint's last commit. The precopies that it or
  /// a later pass with `must_copy_all_files` has found keep their names, even if their files do
  /// not.
  uint64_t first_committed_pass = UINT64_MAX;
  /// It must not defer a copy, because the changed file may precede one that was just added.
  bool confirms_added_files = false;
  bool follows_command = false;  ///< It has begun after COMMAND's end, so it misses no file.
  bool follows_failure = false;  ///< It creates the hidden directories again if they are missing.
  uint64_t confirmed_pass = 0;  ///< A recovery publishes what the passes up to this one have saved.
  uint64_t completed_pass = 0;  ///< The passes between this one and `number` are never confirmed.
  /// `JobRecord::start_time_ns`. It changes if the precopy directory is removed and created again.
  int64_t directory_version = 0;
};

struct Job {
  JobId id;
  Transfer transfer;
  NodeId coordinator;
  LeaseId coordinator_lease;
  JobMode mode = JobMode::kCopy;
  PassOptions pass;

  bool has_report() const { return mode == JobMode::kCopy || mode == JobMode::kDryRun; }
  bool is_pass() const { return mode == JobMode::kPrecopy || mode == JobMode::kBacklog; }
  bool is_valid() const { return mode <= JobMode::kMeasure; }
};

/// The archive directory that holds the precopies of a directory of the store.
struct PrecopyLocation {
  std::string path;
  bool is_hidden = false;
};

/// Copies a directory and what is selected below it.
struct DirectoryWork {
  std::string path;  ///< Relative to the staged directory.
  FileId store_parent;
  Status destination_status;  ///< The failure to create an ancestor, which fails every file.
  /// What to copy, relative to this directory, which is "". No path lies within another.
  std::vector<std::string> selected_paths = {""};
  PrecopyLocation parent_location;
};

/// Copies some entries of one directory, none of which is a directory.
struct BatchWork {
  std::string directory_path;
  FileId store_directory;
  std::vector<ListedEntry> entries;
  std::string precopy_location;
};

/// Copies some chunks between two existing files.
struct ChunkWork {
  std::string archive_path;
  FileId store_file;
  uint64_t file_size = 0;
  std::vector<ByteRange> chunks;
  uint64_t store_version = 0;    ///< The version of `store_file` that a stage-out copies.
  int64_t archive_ctime_ns = 0;  ///< That of the version of `archive_path` that a stage-in copies.
  std::optional<FileId>
      clone;  ///< If set, this file of the store takes the place of the archive's.

  bool is_valid() const {
    return std::ranges::all_of(chunks, [this](ByteRange chunk) {
      return chunk.begin <= chunk.end && chunk.end <= file_size;
    });
  }
};

/// Copies one file of a checkpoint's snapshot: from `clone`, if it is set, or from the original to
/// `archive_path`. If that is empty, from the original to a new clone.
struct SnapshotFile {
  SnapshotEntry entry;
  std::optional<FileId> clone;
  std::string archive_path;
  /// The sender will check that nothing has overwritten the original, which may thus be appended
  /// to.
  bool is_protected = false;
};

struct SnapshotWork {
  std::vector<SnapshotFile> files;  ///< All or none of them have an `archive_path`.
  PinOwner clone_owner;

  bool is_cloning() const { return files.front().archive_path.empty(); }
  bool is_valid() const { return !files.empty(); }
};

/// The outcome of a `SnapshotFile`.
struct SnapshotCopy {
  VerifiedCopy copy;
  FileId clone;  ///< The new one.
};

using Work = std::variant<DirectoryWork, BatchWork, ChunkWork, SnapshotWork>;

/// The exact outcome of a directory tree.
struct Totals {
  uint64_t found_file_count = 0;
  uint64_t found_directory_count = 0;
  uint64_t skipped_file_count = 0;
  uint64_t precopied_file_count = 0;
  uint64_t copied_file_count = 0;
  uint64_t copied_bytes = 0;
  uint64_t failure_count = 0;
  uint64_t open_file_count = 0;             ///< The failures with `kFileNotClosed`.
  std::optional<FileRecord> first_failure;  ///< One of the others.
  uint64_t unlisted_directory_count = 0;
  uint64_t kept_precopy_count = 0;  ///< Not 0 if a stage-out may have left precopies unpublished.
  uint64_t tree_digest = 0;         ///< The sum of the hashes of all listed paths and their inodes.
  uint64_t special_file_count = 0;  ///< The FIFOs and sockets that a stage-out has left out.
  std::vector<std::string> special_file_paths;  ///< Of some of them.
  std::vector<std::string> open_file_paths;     ///< Of some of the open files of a pass.
  FailedPaths failed_paths;                     ///< Only of a pass.
  FailedPaths unsaved_files;                    ///< Only of a pass. See `add_unsaved_file_keys`.

  void add_special_files(uint64_t count, std::span<const std::string> paths) {
    constexpr size_t kMaxPathCount = 8;
    special_file_count += count;
    paths = paths.first(
        std::min(paths.size(), kMaxPathCount - std::min(kMaxPathCount, special_file_paths.size())));
    special_file_paths.insert(special_file_paths.end(), paths.begin(), paths.end());
  }

  void add_record(const FileRecord& record) {
    if (record.error) {
      ++failure_count;
      open_file_count += record.error_code == kFileNotClosed ? 1 : 0;
      if (!first_failure && record.error_code != kFileNotClosed) first_failure = record;
    } else if (record.method == CopyMethod::kCopied) {
      ++copied_file_count;
      copied_bytes += record.size;
    } else {
      ++(record.method == CopyMethod::kSkipped ? skipped_file_count : precopied_file_count);
    }
  }

  void add_record(const FileRecord& record, const Job& job) {
    add_record(record);
    if (record.error && job.is_pass()) failed_paths.add_path(record.path, job.pass.number);
    if (record.error_code == kFileNotClosed && job.is_pass()) add_open_file_path(record.path);
  }

  void add_open_file_path(const std::string& path) {
    constexpr size_t kMaxPathCount = 32;
    if (open_file_paths.size() < kMaxPathCount) open_file_paths.push_back(path);
  }

  void add_totals(const Totals& other) {
    for (const std::string& path : other.open_file_paths) add_open_file_path(path);
    for (const uint64_t key : other.failed_paths.keys) failed_paths.add_key(key);
    for (const uint64_t key : other.unsaved_files.keys) unsaved_files.add_key(key);
    found_file_count += other.found_file_count;
    found_directory_count += other.found_directory_count;
    skipped_file_count += other.skipped_file_count;
    precopied_file_count += other.precopied_file_count;
    copied_file_count += other.copied_file_count;
    copied_bytes += other.copied_bytes;
    failure_count += other.failure_count;
    open_file_count += other.open_file_count;
    if (!first_failure) first_failure = other.first_failure;
    kept_precopy_count += other.kept_precopy_count;
    unlisted_directory_count += other.unlisted_directory_count;
    tree_digest += other.tree_digest;
    add_special_files(other.special_file_count, other.special_file_paths);
  }
};

/// Tells the sender of a `RunWork` to run it on an idle node.
struct Handover {
  NodeId successor;
  bool is_abandoned = false;  ///< The attempt counts as lost. Otherwise it has done nothing.
};

struct WorkResult {
  Totals totals;                             ///< Of a `DirectoryWork`, or a `BatchWork` of a pass.
  std::vector<FileRecord> records;           ///< Of a `BatchWork`.
  Result<FileChecksum> checksum;             ///< Of a `ChunkWork`.
  std::vector<Result<SnapshotCopy>> copies;  ///< Of a `SnapshotWork`.
  std::optional<Handover> handover;          ///< If set, the other members are empty.
};

/// Runs the attempt `lineage.back()`. Fails with EBUSY if the node walks too many directories, and
/// with ECANCELED only after all descendants of the attempt have ended.
struct RunWork {
  static constexpr std::string_view kName = "staging.RunWork";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = WorkResult;

  Job job;
  Lineage lineage;
  LeaseId worker_lease;
  Work work;
  uint32_t earlier_takeover_count = 0;  ///< Those with `Handover::is_abandoned`.

  bool is_valid() const { return !lineage.empty(); }
};

/// Asks the sender of a `RunWork` for permission to start, which it gives once, while it waits.
struct ClaimWork {
  static constexpr std::string_view kName = "staging.ClaimWork";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  AttemptId attempt;
};

/// Cancels the receiver's attempts that have `attempt` in their lineage.
struct RevokeAttempt {
  static constexpr std::string_view kName = "staging.RevokeAttempt";
  static constexpr Channel kChannel = Channel::kMetadata;
  struct Reply {
    bool is_running = false;       ///< Some of them have not ended yet.
    bool may_change_name = false;  ///< Some were still active, or are in `Attempt::change_name`.
    Epoch epoch;
  };

  AttemptId attempt;
};

/// Delivers report events to the coordinator. Fails with ECANCELED if `lineage` is revoked.
struct PublishEvents {
  static constexpr std::string_view kName = "staging.PublishEvents";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  Lineage lineage;
  LeaseId sender_lease;
  uint64_t sequence = 0;  ///< Increases with each message of the sender; exposes duplicates.
  std::vector<ReportEvent> events;
  std::optional<AttemptId> revoked_attempt;

  bool is_valid() const { return !lineage.empty(); }
};

struct AddProgress {
  static constexpr std::string_view kName = "staging.AddProgress";
  static constexpr Channel kChannel = Channel::kMetadata;

  AttemptId root_attempt;
  Progress increment;
};

}  // namespace mayfly::staging
