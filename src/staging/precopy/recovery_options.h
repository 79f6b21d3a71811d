#pragma once

#include "staging/archive/archive_files.h"
#include "staging/transfer/client.h"

namespace mayfly {

/// Which files a precopy may replace.
enum class ReplacePolicy : uint8_t {
  kNone,
  kOlder,  ///< Those that were there when it was written.
  kAll,
};

/// An earlier commit that a checkpoint directory keeps.
enum class KeptCommit : uint8_t { kPrevious, kLastClean };

struct RecoveryOptions {
  ReplacePolicy replace_policy = ReplacePolicy::kNone;
  bool ignores_locks = false;  ///< Takes a job without a heartbeat for ended.
  std::string
      requeued_job_id;  ///< As `ignores_locks`, if the checkpoint's `LockOwner` has this id.
  /// If set, it replaces the lock file of the checkpoint's control directory, before any change.
  std::function<Status(const std::string& control_directory)> claim_checkpoint;
  /// Sets a new directory aside unless a completed pass has saved it. A checkpoint implies it.
  bool needs_whole_directories = false;
  std::string report_path;  ///< If empty, a report goes to its job's path or to ARCHIVE_DIR.
  /// The job's report path is the restarted job's now, and a job without a report needs none.
  bool precedes_restart = false;
  /// The archive directories to which the restarted job stages out what it restores from the
  /// checkpoint. A precopy below them is set aside if a file or directory is in its way.
  std::vector<std::string> restored_directories;
  /// The reports and logs of the caller. A precopy with such a path is withheld.
  std::vector<std::string> reserved_paths;
  PathFilter allowed_unclosed;                ///< See `Transfer`.
  std::optional<KeptCommit> selected_commit;  ///< It replaces the checkpoint's last commit.
  size_t thread_count = 32;                   ///< They mostly wait for the archive.
  std::FILE* output = stderr;
  ClientRuntime runtime = make_system_client_runtime();
};

namespace staging {

void print_recovery_line(const RecoveryOptions& options, std::string_view text);

/// Runs `step` on the threads of `options`. Starts no further operation after an error.
Status run_archive_step(Archive& archive, const ArchiveStep& step, const RecoveryOptions& options);

}  // namespace staging
}  // namespace mayfly
