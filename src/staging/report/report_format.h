#pragma once

// The stored format of a report. docs/staging.md defines it; every version must stay readable.

#include <optional>
#include <string>
#include <string_view>

#include "staging/archive/archive.h"

namespace mayfly {

/// How a job dealt with a file. A report does not store it.
enum class CopyMethod : uint8_t {
  kCopied,
  kPrecopied,  ///< It published a copy that a background pass had made.
  kSkipped,
  kCarried,  ///< It is an unchanged earlier result, whose line an earlier attempt has supplied.
};

/// A call to the archive failed in a way that waiting may fix, such as ENOSPC or a missing mount.
inline constexpr int kArchiveFault = 1100;
/// The store's file is open for writing, is changing, or has lost its writer before the close.
inline constexpr int kFileNotClosed = 1101;

inline constexpr std::string_view kNameConflictMessage =
    "a different result or a report of the job has the same path in the archive";

/// A verified copy of a failed file, outside the archive directory.
struct SavedCopy {
  std::string path;  ///< Absolute.
  uint64_t size = 0;
  uint64_t checksum = 0;
  bool is_partial = false;  ///< The store's file may have been incomplete.

  friend bool operator==(const SavedCopy&, const SavedCopy&) = default;
};

/// The outcome for one file. A directory has a record only if it failed.
struct FileRecord {
  std::string path;  ///< Relative to the staged directory; empty for that directory.
  EntryType type = EntryType::kRegular;
  uint64_t size = 0;
  uint64_t checksum = 0;  ///< CRC-64/XZ of the contents, or of a symlink's target.
  std::optional<std::string> error;
  std::string sha256;  ///< In hexadecimal; empty if it was not computed.
  CopyMethod method = CopyMethod::kCopied;
  int error_code = 0;  ///< Of `error`, if it is known. A report does not store it.
  std::optional<SavedCopy> saved_copy;
  bool marks_unfinished_job = false;
  std::string warning;  ///< Why a file that has its final name may be incomplete; usually empty.
  /// The archive had no space for a new copy. A report does not store it.
  bool lacks_space = false;
  /// `PathFilter::compute_digest` of the transfer, for a failed path that may have entries below
  /// it.
  std::string filter_digest;

  bool is_valid() const { return type <= EntryType::kOther && method <= CopyMethod::kCarried; }
  friend bool operator==(const FileRecord&, const FileRecord&) = default;
};

FileRecord make_failed_record(std::string path, EntryType type, const Error& error);

/// Returns the record of a directory that may have entries that the report lacks.
FileRecord make_unlisted_record(std::string path, std::string_view cause);

struct ReportLine {
  std::string archive_directory;
  FileRecord record;
  std::string job_label;   ///< Only in the first line of the report of a final stage-out.
  std::string store_path;  ///< Of the stage-out, if a result list has the line; or empty.

  friend bool operator==(const ReportLine&, const ReportLine&) = default;
};

/// Returns the failed line that keeps a report from verifying because its job did not finish. It
/// belongs at the start of the report.
ReportLine make_unfinished_job_line(std::string archive_directory, std::string_view cause);

/// Returns one JSON object, without a line terminator.
std::string format_report_line(const ReportLine& line);

/// Returns what `sha256sum` prints for the absolute path of `line`, without a line terminator. A
/// failed line names a file that does not exist, so that `sha256sum -c` fails.
std::string format_checksum_line(const ReportLine& line);

/// Fails with EINVAL and names the field if `text` is malformed.
Result<ReportLine> parse_report_line(std::string_view text);

/// Returns the archive path and the error of a failed `line`, escaped for a terminal or a log.
std::string describe_failure(const ReportLine& line);

/// As `describe_failure`, for the `warning` of `line`.
std::string describe_warning(const ReportLine& line);

}  // namespace mayfly
