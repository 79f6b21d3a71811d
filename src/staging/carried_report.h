#pragma once

// A job that resumes from a checkpoint does not write the results of its earlier attempts again, so
// its report has to carry their lines. From the first attempt until one succeeds, those lines are
// in REPORT.carried. All functions block, and do nothing if `report_path` is empty or a stream.

#include "staging/report_writer.h"

namespace mayfly {

/// Adds the verified files of `lines` to the *result list* in `control_directory` of a checkpoint,
/// if that directory exists. The list has the lines of all attempts, also if their reports are
/// gone.
Status update_result_list(const std::string& control_directory, const LineSource& lines);

bool has_result_list(const std::string& control_directory);
Status remove_result_list(const std::string& control_directory);

/// Returns the end of the label of the job `job_id`, which with a checkpoint is its `drain_id`.
std::string make_label_suffix(uint64_t job_id);

/// Removes the lines of the files that no longer exist from the result list.
Status prune_result_list(const std::string& control_directory);

/// Ends a successful job. If none of the checkpoints among `transfers` has anything to restore, the
/// next job is no attempt of this one, and their result lists are removed.
Status remove_unneeded_result_lists(const std::vector<Transfer>& transfers);

/// Begins the first attempt of a job with a checkpoint, which carries nothing.
Status reset_carried_lines(const std::string& report_path);

/// Begins a later attempt: adds the result list of `control_directory`, and the verified files
/// of the reports that the previous attempt and its recovery have left at and beside
/// `earlier_path`, its own report path. If that is unknown and thus empty, `report_path` stands for
/// it, unless a job has succeeded there. `earlier_job_id` is that attempt's, or 0.
Status update_carried_lines(const std::string& report_path, const std::string& earlier_path,
                            uint64_t earlier_job_id, const std::string& control_directory);

/// Returns the reports that earlier jobs and recoveries have left beside `report_path`.
Result<std::vector<std::string>> list_earlier_reports(const std::string& report_path);

/// Returns whether the last job with this report has left carried lines, as a failed attempt does.
bool has_carried_lines(const std::string& report_path);

Status remove_carried_lines(const std::string& report_path);

/// Passes on `lines`, and then the carried lines for all other paths. If `report_path` is empty or
/// a stream, they are the result list of `control_directory`, unless that is empty too.
Status read_with_carried_lines(const std::string& report_path, const std::string& control_directory,
                               const LineSource& lines, const LineHandler& on_line);

}  // namespace mayfly
