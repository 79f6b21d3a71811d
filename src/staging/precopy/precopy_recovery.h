#pragma once

#include <absl/container/flat_hash_set.h>

#include "staging/precopy/published_paths.h"
#include "staging/precopy/recovery_options.h"
#include "staging/report/report_format.h"

namespace mayfly::staging {

/// The `FileRecord::warning` of a withheld result (see staging/report/withheld_results.h).
/// Later attempts recognize the record by this text.
inline constexpr std::string_view kWithheldResultWarning =
    "not published: the file may be incomplete, or closed while another process had it open";

/// Likewise for a placeholder (see `PrecopyRecord::is_placeholder`).
inline constexpr std::string_view kUnsavedResultWarning =
    "not saved: the file had writes at the last commit that no close or fsync had followed";

/// Returns whether a recovery keeps placeholders in the archive's `directory`, or in an ancestor.
bool is_placeholder_directory(std::string_view directory);

/// Returns the path that a precopy which is set aside as `path` would have had, or nothing for any
/// other file. Both are relative to ARCHIVE_DIR.
std::optional<std::string> find_unpublished_path(std::string_view path);

/// The hashes of the absolute paths for which later jobs have files.
using ClaimedPaths = absl::flat_hash_set<uint64_t>;

/// Publishes the precopies that `precopy_directory` describes, whose job has ended. Passes all
/// files that it or the job has published, and all failures, to `write_report`. If that succeeds
/// and nothing has failed, it removes all hidden files outside `precopy_directory`; otherwise it
/// can be repeated. It blocks. The first records are those of open files that it has set aside.
///
/// It sets the precopies for `claimed_paths` aside, and adds its own paths to those and to
/// `published_paths`. In both, `resolved_directory` stands for the job's ARCHIVE_DIR.
Status recover_precopies(Archive& archive, const std::string& precopy_directory,
                         const RecoveryOptions& options, const std::string& resolved_directory,
                         ClaimedPaths& claimed_paths, PublishedPaths& published_paths,
                         absl::FunctionRef<Status(const std::vector<FileRecord>&)> write_report);

}  // namespace mayfly::staging
