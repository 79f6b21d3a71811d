#pragma once

// A job that resumes from a checkpoint does not write the results of its earlier attempts again, so
// its report has to carry their lines. From the first attempt until one succeeds, those lines are
// in REPORT.carried. All functions block, and do nothing if `report_path` is empty or a stream.

#include <map>

#include "staging/report/report_writer.h"

namespace mayfly {

/// Returns the absolute path of the file of `line`.
std::string get_file_path(const ReportLine& line);

/// See staging/report/withheld_results.h.
bool is_withheld_result(const ReportLine& line);
bool is_unsaved_result(const ReportLine& line);

/// Adds the verified files of `lines` to the *result list* in `control_directory` of a checkpoint,
/// if that directory exists. The list has the lines of all attempts, also if their reports are
/// gone.
Status update_result_list(const std::string& control_directory, const LineSource& lines);

/// Passes on the lines of the result list, if there is one.
Status read_result_list(const std::string& control_directory, const LineHandler& on_line);

bool has_result_list(const std::string& control_directory);
Status remove_result_list(const std::string& control_directory);

/// Returns the end of the label of the job `job_id`, which with a checkpoint is its `drain_id`.
std::string make_label_suffix(uint64_t job_id);

/// Removes the lines of the files that no longer exist from the result list.
Status prune_result_list(const std::string& control_directory);

/// Rewrites the result list if the user has moved a withheld result into place, so that its later
/// readers need not compute that file's checksum.
Status record_moved_results(const std::string& control_directory);

/// Replaces the archive directories that are keys of `new_directories`, in the carried lines and in
/// the result list, for the files that the new directory has.
Status relocate_lines(const std::string& report_path, const std::string& control_directory,
                      const std::map<std::string, std::string>& new_directories);

/// Ends a successful job. If none of the checkpoints of `plan` has progress to restore, the next
/// job is no attempt of this one unless the scheduler has requeued it, so their result lists are
/// retired.
Status retire_unneeded_result_lists(const StageOutPlan& plan);

/// Begins the job `plan`. Makes a retired list the result list again if an earlier start of the
/// same scheduler job has left it, and otherwise removes it.
Status restore_retired_result_list(const StageOutPlan& plan, const std::string& control_directory);

/// The `StageOutPlan::drain_id` of an attempt, and that of the one before it, or 0. One of them is
/// the owner of the checkpoint's manifest when the next attempt begins.
struct AttemptIds {
  uint64_t current = 0;
  uint64_t earlier = 0;
};

/// Begins the first attempt of a job with a checkpoint, which carries nothing.
Status reset_carried_lines(const std::string& report_path, AttemptIds ids);

/// Begins a later attempt: adds the result list of `control_directory`, and the verified files
/// of the reports that the previous attempt and its recovery have left at and beside
/// `earlier_path`, its own report path. If that is unknown and thus empty, `report_path` stands for
/// it, unless a job has succeeded there.
Status update_carried_lines(const std::string& report_path, const std::string& earlier_path,
                            AttemptIds ids, const std::string& control_directory);

/// Returns the reports that earlier jobs and recoveries have left beside `report_path`.
Result<std::vector<std::string>> list_earlier_reports(const std::string& report_path);

/// Returns whether the last job with this report has left carried lines, as a failed attempt does.
bool has_carried_lines(const std::string& report_path);

/// As `has_carried_lines`, unless they are known to belong to another checkpoint than the one whose
/// manifest has `owner_id`, which is 0 if it is unknown.
bool has_own_carried_lines(const std::string& report_path, uint64_t owner_id);

Status remove_carried_lines(const std::string& report_path);

/// Passes on `lines`, and then the carried lines for all other paths. If `report_path` is empty or
/// a stream, they are the result list of `control_directory`, unless that is empty too.
Status read_with_carried_lines(const std::string& report_path, const std::string& control_directory,
                               const LineSource& lines, const LineHandler& on_line);

/// Adds `lines`, which are the latest, to the carried lines and to the result list.
Status add_carried_lines(const std::string& report_path, const std::string& control_directory,
                         const std::vector<ReportLine>& lines);

}  // namespace mayfly
