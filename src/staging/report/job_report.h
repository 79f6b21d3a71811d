#pragma once

// The rules that keep the report at one path truthful from one job to the next. All functions
// block.

#include "staging/report/report_writer.h"

namespace mayfly {

/// Renames an earlier report and checksum list, which could be mistaken for the new ones, by
/// appending ".previous", or ".unfinished" if their job did not finish. The reports of a job's
/// attempts list different files, so a further unfinished one gets ".unfinished.2", and so on.
/// Removes a report that has only the line of an unfinished job.
Status set_earlier_report_aside(const ReportPaths& paths);

/// Tries to write a report that has only the line of an unfinished job. A missing report does not
/// verify either, and a full archive may have space again at the end.
void write_unfinished_report(const ReportPaths& paths, const std::string& archive_directory);

/// Keeps `transfer` away from the file `report_path`, which the job writes itself: a stage-in
/// leaves it out, and a stage-out fails a result that the report would replace.
void reserve_report_path(Transfer& transfer, const std::string& report_path);
void reserve_report_paths(Transfer& transfer, const std::vector<std::string>& paths);

/// Orders two reports of one job. A greater value is the better report.
struct ReportQuality {
  bool is_complete = true;  ///< It has no failed line.
  uint64_t verified_count = 0;
  uint64_t saved_count = 0;

  void add_record(const FileRecord& record);
  friend auto operator<=>(const ReportQuality&, const ReportQuality&) = default;
};

/// As `write_report_files`, but fails with EEXIST and changes nothing if the existing report is
/// a better one of the job `job_label`: `mayfly run` and the daemons may both run the final
/// stage-out. Another job's report is set aside.
Status write_report_unless_poorer(const ReportPaths& paths, const std::string& job_label,
                                  const LineSource& read_lines);

}  // namespace mayfly
