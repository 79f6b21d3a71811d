#pragma once

#include "staging/recovery_options.h"
#include "staging/report_format.h"

namespace mayfly::staging {

/// Publishes the precopies that `precopy_directory` describes, whose job has ended. Passes all
/// files that it or the job has published, and all failures, to `write_report`. If that succeeds
/// and nothing has failed, it removes all hidden files outside `precopy_directory`; otherwise it
/// can be repeated. It blocks.
Status recover_precopies(Archive& archive, const std::string& precopy_directory,
                         const RecoveryOptions& options,
                         absl::FunctionRef<Status(const std::vector<FileRecord>&)> write_report);

}  // namespace mayfly::staging
