#pragma once

#include "staging/recovery_options.h"
#include "staging/report_format.h"

namespace mayfly::staging {

/// Returns the path that a precopy which is set aside as `path` would have had, or nothing for any
/// other file. Both are relative to ARCHIVE_DIR.
std::optional<std::string> find_unpublished_path(std::string_view path);

/// Publishes the precopies that `precopy_directory` describes, whose job has ended. Passes all
/// files that it or the job has published, and all failures, to `write_report`. If that succeeds
/// and nothing has failed, it removes all hidden files outside `precopy_directory`; otherwise it
/// can be repeated. It blocks. The first records are those of open files that it has set aside.
Status recover_precopies(Archive& archive, const std::string& precopy_directory,
                         const RecoveryOptions& options,
                         absl::FunctionRef<Status(const std::vector<FileRecord>&)> write_report);

}  // namespace mayfly::staging
