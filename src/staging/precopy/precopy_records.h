#pragma once

// The contents of a precopy directory, which say what the precopies are. docs/archive-formats.md
// defines them; every version must stay readable. Paths are relative to that directory's parent.

#include <set>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "staging/archive/archive.h"

namespace mayfly::staging {

inline constexpr std::string_view kJobFileName = "job.jsonl";
/// Is created when the final stage-out begins.
inline constexpr std::string_view kPublishingFileName = "publishing";
inline constexpr std::string_view kUnsavedFileName = "unsaved.jsonl";
inline constexpr std::string_view kFailureFileName = "failure.jsonl";
inline constexpr std::string_view kDirectoryJournalPrefix = "directories-";
inline constexpr std::string_view kFileJournalPrefix = "files-";
inline constexpr std::string_view kRetentionJournalPrefix = "retained-";
inline constexpr std::string_view kPassJournalPrefix = "passes-";
inline constexpr std::string_view kTakeoverFilePrefix = "takeover-";

/// Identifies the records that `node` writes under `lease`. It is never 0, which stands for
/// unknown.
uint64_t make_writer_id(NodeId node, LeaseId lease);

struct JobRecord {
  std::string archive_directory;
  std::string report_path;    ///< Absolute, or empty.
  int64_t start_time_ns = 0;  ///< Exceeds those of the precopy directories that existed beside it.
  std::string store_path;     ///< Set if the job has a checkpoint.
  std::vector<std::string> reserved_paths;  ///< See `Transfer`.
};

/// A directory that may hold precopies. Of two records, that with the higher `pass` counts.
struct DirectoryRecord {
  std::string location;
  /// If the last component of `location` is hidden: what replaces it. Otherwise empty.
  std::string name;
  uint32_t mode = 0;
  uint64_t pass = 0;
  uint64_t store_directory = 0;  ///< Its inode, or 0 if that is not recorded.
  uint64_t writer_id = 0;
};

/// What stays the same when a file in the archive gets another mode or owner, or is migrated.
struct FileIdentity {
  uint64_t size = 0;
  int64_t mtime_ns = 0;

  friend bool operator==(const FileIdentity&, const FileIdentity&) = default;
};

inline FileIdentity get_identity(const ArchiveAttributes& attributes) {
  return {attributes.size, attributes.preserved.mtime_ns};
}

/// A precopy that has been verified. It counts only while its file exists.
struct PrecopyRecord {
  std::string location;
  uint64_t id = 0;
  std::string name;
  uint64_t pass = 0;
  ArchiveAttributes attributes;  ///< Only the type, size, mtime and ctime are stored.
  uint64_t checksum = 0;
  std::string sha256;
  /// What had the name then. Without this and `was_name_free`, that is unknown.
  std::optional<FileIdentity> replaced_file;
  bool is_open = false;               ///< A handle that had modified the file was unreleased.
  bool is_unconfirmed = false;        ///< The program may have closed the file, but it is partial.
  bool keeps_replaced_file = false;   ///< See staging/precopy/replaced_results.h.
  bool has_superseded_death = false;  ///< See `WriteInterruption::kSuperseded`.
  bool was_name_free = false;
  bool is_first_version =
      false;  ///< With a checkpoint: it replaces no precopy of this file and name.
  uint64_t writer_id = 0;
  /// It is open or unconfirmed, and is withheld only if the file was so at the last commit.
  bool depends_on_commit = false;
  bool is_placeholder = false;  ///< It is empty, and stands for writes that were never synced.
  uint64_t store_file = 0;      ///< With a checkpoint, its inode; or 0.

  bool is_partial() const { return is_open || is_unconfirmed; }
};

/// The results that had been closed or synced before a commit, and could not be saved with it.
struct UnsavedRecord {
  uint64_t file_count = 0;
  std::string description;  ///< Names some of them.

  std::string format_warning(const std::string& archive_directory) const;
  friend bool operator==(const UnsavedRecord&, const UnsavedRecord&) = default;
};

/// Each leader of the drain has a journal of these. Its passes follow `first_pass`.
struct PassRecord {
  uint64_t first_pass = 0;
  uint64_t completed_pass = 0;  ///< It has saved every closed file that it found. 0 for none.
};

/// A result that several passes in a row have failed to save, so that none of them is completed.
struct FailureRecord {
  uint64_t pass = 0;
  std::string path;  ///< Relative to the stage-out's directory.
  std::string error;
};

/// Says that `writer_ids` have saved all entries again that an evicted node had saved. Nobody
/// removes that node's precopies when their files are deleted.
struct TakeoverRecord {
  uint64_t first_pass = 0;  ///< Of the passes with these writers.
  uint64_t last_pass = 0;
  std::set<uint64_t> writer_ids;

  /// Returns whether the record of `writer_id` in `pass` is outdated.
  bool supersedes(uint64_t writer_id, uint64_t pass) const;
};

/// A precopy whose file is gone. It counts only while a commit relies on `saving_pass`.
struct RetentionRecord {
  uint64_t id = 0;
  uint64_t saving_pass = 0;
};

/// The mode of a directory before a recovery made it writable.
struct ModeRecord {
  std::string location;
  uint32_t mode = 0;
};

/// Each returns one line with its newline.
std::string format_record(const JobRecord& record);
std::string format_record(const DirectoryRecord& record);
std::string format_record(const PrecopyRecord& record);
std::string format_record(const PassRecord& record);
std::string format_record(const RetentionRecord& record);

// These block.
Result<std::vector<PassRecord>> read_pass_records(Archive& archive,
                                                  const std::string& precopy_directory);
Result<std::vector<RetentionRecord>> read_retention_records(Archive& archive,
                                                            const std::string& precopy_directory);
Status write_takeover_record(Archive& archive, const std::string& precopy_directory,
                             const TakeoverRecord& record);
Result<std::vector<TakeoverRecord>> read_takeover_records(Archive& archive,
                                                          const std::string& precopy_directory);
Status write_mode_record(Archive& archive, const std::string& precopy_directory,
                         const ModeRecord& record);
Result<std::vector<ModeRecord>> read_mode_records(Archive& archive,
                                                  const std::string& precopy_directory);
Status write_unsaved_record(Archive& archive, const std::string& precopy_directory,
                            const UnsavedRecord& record);
Result<UnsavedRecord> read_unsaved_record(Archive& archive, const std::string& precopy_directory);
Status write_failure_record(Archive& archive, const std::string& precopy_directory,
                            const FailureRecord& record);
/// Returns nothing if there is no record, or a later pass is completed.
Result<std::optional<FailureRecord>> read_failure_record(Archive& archive,
                                                         const std::string& precopy_directory);
Result<JobRecord> read_job_record(Archive& archive, const std::string& precopy_directory);
Result<std::vector<DirectoryRecord>> read_directory_records(Archive& archive,
                                                            const std::string& precopy_directory);
Result<std::vector<PrecopyRecord>> read_precopy_records(Archive& archive,
                                                        const std::string& precopy_directory);
Status visit_precopy_records(Archive& archive, const std::string& precopy_directory,
                             absl::FunctionRef<void(PrecopyRecord)> on_record);

}  // namespace mayfly::staging
