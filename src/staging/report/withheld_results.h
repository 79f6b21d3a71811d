#pragma once

// A *withheld result* was open, or its writer had died, when an attempt's checkpoint was committed.
// A recovery keeps its bytes in a *withheld directory* below `.mayfly-partial`, and gives that copy
// a report line. Later attempts fail for as long as they carry the line, which ends with the copy
// or with a later version of the result.
//
// An *unsaved result* had only unsynced writes, so its copy is an empty placeholder. It may be a
// temporary file, and so fails only an attempt that continues it. The functions block.

#include <absl/functional/function_ref.h>

#include "staging/report/report_writer.h"

namespace mayfly {

/// Begins an attempt of `plan`, whose carried lines are complete. Publishes the withheld results
/// that `--allow-unclosed` matches, dismisses those that the filters exclude, and sets
/// `Transfer::withheld_directories` for the others. Without `is_resumed` it dismisses all, because
/// no checkpoint relies on them.
Status resolve_withheld_results(StageOutPlan& plan, const std::string& control_directory,
                                bool is_resumed);

/// Returns the result of `stage_out` for which `line` has a withheld copy or a placeholder, as a
/// relative path.
std::optional<std::string> find_withheld_path(const Transfer& stage_out, const ReportLine& line);

/// Moves the withheld `copy_path` of the relative `path` to `stage_out.replaced_directory`.
Status dismiss_withheld_result(Archive& archive, const Transfer& stage_out, const std::string& path,
                               const std::string& copy_path);

/// Fails with kFileNotClosed if `read_with_carried_lines` passes on a withheld result.
Status check_withheld_results(const std::string& report_path, const std::string& control_directory,
                              const LineSource& lines, absl::FunctionRef<void()> on_progress);

}  // namespace mayfly
