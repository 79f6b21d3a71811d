#pragma once

// If a resumed job appends to or updates a result of an earlier attempt that has not been restored,
// it begins a new file, which would take the name of the earlier contents. So would a
// file that the earlier attempt has changed and that is staged in again (see
// staging/checkpoint/input_comparison.h).

#include "staging/archive/archive.h"
#include "staging/transfer/transfer.h"

namespace mayfly::staging {

inline constexpr std::string_view kAppendedResultWarning =
    "the file has only what the resumed job appended or wrote";

/// Returns the directory for the files that the job `job_label` replaces in `archive_directory`.
std::string get_replaced_directory(std::string_view archive_directory, std::string_view job_label);

/// Gives the stage-out `transfer` of a command the protection of `plan`, if that belongs to a
/// resumed job and their archive directories overlap.
void inherit_result_protection(Transfer& transfer, const StageOutPlan& plan);

/// Moves the file `path` of `archive_directory` to `replaced_directory`, unless it is missing or
/// empty, or has been moved before. Returns the warning for its successor, which starts with
/// `cause`, or "". It blocks.
Result<std::string> keep_replaced_result(Archive& archive, const std::string& archive_directory,
                                         const std::string& path,
                                         const std::string& replaced_directory,
                                         std::string_view cause);

/// Moves the file or directory `path`, whose removal is committed, beside `replaced_directory`, so
/// that an entry of the other type can get its name. It blocks.
Status displace_removed_result(Archive& archive, const std::string& archive_directory,
                               const std::string& path, const std::string& replaced_directory);

/// Calls the above if the entry `path` of the stage-out `transfer` is such a result, and is a
/// directory unless `needs_directory`. Returns whether it was. It blocks.
Result<bool> displace_if_removed(Archive& archive, const Transfer& transfer,
                                 const std::string& path, bool needs_directory);

/// Returns false only if `archive_directory` is known to have no displaced result. It blocks.
bool may_have_displaced_results(Archive& archive, const std::string& archive_directory);

}  // namespace mayfly::staging
