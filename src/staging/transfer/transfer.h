#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"
#include "staging/archive/archive_mount.h"
#include "staging/transfer/path_filter.h"

namespace mayfly {

enum class Direction : uint8_t { kStageIn, kStageOut };

/// The normalized paths of a stage-in.
struct StagedInput {
  std::string archive_directory;
  std::string store_path;
  bool is_of_earlier_attempt = false;  ///< The job itself does not have this input.
};

struct StagedTree {
  std::string archive_directory;
  std::string store_path;
  std::vector<PathFilter::Rule> rules;
};

/// What a stage-in needs to know to keep its symlinks valid. See staging/stage_in/input_symlinks.h.
struct InputLayout {
  StagedTree tree;
  std::vector<StagedTree> input_trees;  ///< The command's stage-ins, without a file list.
  bool has_shared_destination = false;  ///< Another stage-in may supply what the filter excludes.
  /// Those of `--files-from`. Empty if they are too many, so that no path counts as copied.
  std::optional<std::vector<std::string>> listed_paths;
};

/// Makes a stage-out record the files that it publishes in `directory`, which is or lies within the
/// archive directory of a job's stage-out. See staging/precopy/publication_journal.h.
struct PublicationScope {
  std::string directory;          ///< Spelled like the archive directory of the recording transfer.
  std::string relative_path;      ///< Of `directory`, within the job's archive directory.
  std::string precopy_directory;  ///< Of the job's stage-out.
  std::string store_path;         ///< Of the job's stage-out.
};

/// A request to copy the contents of one directory into another, which is created if necessary.
struct Transfer {
  Direction direction = Direction::kStageIn;
  std::string archive_directory;
  std::string store_path;  ///< Relative to the store's root, with or without a leading slash.
  PathFilter filter;
  bool computes_sha256 = false;  ///< For stage-out only.
  /// The control directory (see staging/precopy/hidden_names.h) of a stage-out that has precopies,
  /// or of a checkpoint; or empty.
  std::string precopy_directory;
  /// If set, a node calls the archive only while it has this file system.
  std::optional<ArchiveMount> mount;
  /// Also copies files that are open or changing.
  bool is_partial = false;
  /// Uses threads and buffers that a hung archive cannot occupy, and no `ArchiveLimits`.
  bool is_fallback = false;
  /// A stage-out with this flag is committed by the drain, and a stage-in restores it.
  bool is_checkpoint = false;
  PathFilter marker;  ///< Of a checkpoint. It excludes the files that end a generation.
  /// Of a checkpoint without declared instants: the longest time between two cuts, or 0.
  int64_t checkpoint_interval_ns = Duration(60s).count();
  PathFilter allowed_unclosed;        ///< It excludes the files of the job's `--allow-unclosed`.
  bool has_command_succeeded = true;  ///< Or there is no COMMAND.
  /// These three are set for the stage-outs of a resumed job. See
  /// staging/precopy/replaced_results.h.
  std::string replaced_directory;
  std::vector<StagedInput> inputs;
  std::vector<std::string> withheld_directories;  ///< See staging/report/withheld_results.h.
  /// In a resumed job, the spelling of `archive_directory` in the sources of restored results. A
  /// transfer that saves failed files elsewhere keeps it. See staging/precopy/restored_files.h.
  std::string result_directory;
  /// Of the stage-outs in the plan of a resumed job. See staging/precopy/removal_records.h.
  std::string removal_directory;
  /// The paths, relative to `archive_directory`, of the job's reports and logs. A stage-out fails
  /// the files that have them.
  std::vector<std::string> reserved_paths;
  /// A stage-out fails the files whose names exist, because an import may still need those.
  bool keeps_existing_files = false;
  std::vector<std::string> store_mounts;  ///< See `relocate_symlink_target`.
  /// Is set for the stage-outs of a job with a checkpoint. A renamed directory gets new precopies,
  /// because a commit may need the old ones under their names.
  bool has_committed_precopies = false;
  bool is_last_commit_outdated = false;  ///< A checkpoint's final state has not been committed.
  std::vector<PublicationScope> publication_scopes;
  std::optional<InputLayout> input_layout;  ///< Without it, symlinks are staged in verbatim.

  /// Returns whether `--allow-unclosed` matches the file `path`, which is relative to `store_path`.
  bool allows_unclosed(std::string_view path) const { return allowed_unclosed.excludes_file(path); }
  bool is_valid() const { return direction <= Direction::kStageOut; }
};

/// The files that describe the outcome of transfers. An empty path stands for no file.
struct ReportPaths {
  std::string report;
  std::string checksum_list;  ///< In the format of `sha256sum`.
};

/// The directory below a stage-out's archive directory that has the partial files of all jobs.
inline constexpr std::string_view kPartialDirectoryName = ".mayfly-partial";

/// What the final stage-out does with files that cannot get their final names.
struct StageOutPolicy {
  /// How long the archive may fail, or make no progress. See also `waits_until_job_end`.
  int64_t archive_timeout_ns = Duration(15min).count();
  std::string fallback_directory;  ///< Absolute, or empty.
  std::optional<ArchiveMount> fallback_mount;
  std::optional<ArchiveMount> report_mount;  ///< Set if the report lies on the mount of a transfer.
  std::string job_label = "job";             ///< Names the job's partial and fallback directories.
  /// The timeout was not chosen by the user, and so must not discard the only copy of a result.
  bool waits_until_job_end = false;
};

/// What the daemons do if the process that owns the store disappears.
struct StageOutPlan {
  std::vector<Transfer> transfers;
  ReportPaths report_paths;
  uint64_t drain_id = 0;  ///< Random, or 0 without a drain. Checkpoint manifests have it.
  StageOutPolicy policy;
  std::string unfinished_cause;  ///< Why the report must not verify; empty once COMMAND succeeded.
  int64_t end_time_ns =
      0;  ///< When the scheduler ends the job, since the Unix epoch; 0 if unknown.
  std::string scheduler_job_id;                 ///< See `LockOwner`.
  uint32_t scheduler_restart_count = 0;         ///< How often that job has been requeued.
  std::vector<std::string> import_directories;  ///< The sources of an overlapped stage-in.
  /// The absolute paths of the reports and logs of `mayfly run`, for COMMAND's own transfers.
  std::vector<std::string> reserved_paths;
};

}  // namespace mayfly
