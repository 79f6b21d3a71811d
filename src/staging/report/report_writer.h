#pragma once

#include "staging/report/record_spool.h"
#include "staging/transfer/transfer.h"

namespace mayfly {

/// Passes all lines of a report to its argument. It may be called more than once.
using LineSource = std::function<Status(const LineHandler&)>;

/// Turns the events of one or more transfers into a report that has each file once. Errors are
/// deferred to `write_report`, so that a report that cannot be written never stops a stage-out. The
/// methods block.
class ReportWriter {
 public:
  /// If both `paths` are empty, only the failures are collected, unless `collects_all_records`.
  explicit ReportWriter(ReportPaths paths, bool collects_all_records = false);

  /// Assigns the following events to a new transfer.
  void begin_transfer(std::string archive_directory);
  void add_event(const ReportEvent& event);

  /// Passes each collected record to `on_line`, and writes the files.
  Status write_report(const LineHandler& on_line);

 private:
  const ReportPaths paths_;
  const bool collects_all_records_;
  RecordSpool spool_;
};

/// Makes the files at `paths` appear complete and durable. It blocks.
Status write_report_files(const ReportPaths& paths, const LineSource& read_lines);

/// Tries to remove the temporary files that killed writers of `path` have left. A live writer has
/// a lock on its file, so nothing is removed from a file system without locks. It blocks.
void remove_abandoned_report_files(const std::string& path);

/// Returns the path that a new report at `path` replaces, which is the target of a symlink. Returns
/// nothing for a stream such as /dev/stdout, which is written in place. It blocks.
std::optional<std::string> find_replaceable_path(const std::string& path);

/// Fails if one of `paths` could not be written now.
Status check_report_paths(const ReportPaths& paths);

}  // namespace mayfly
