#pragma once

#include "cli/output/job_summary.h"

namespace mayfly {

/// A destination of `--summary`.
struct SummaryFile {
  std::string path;
  /// Null for a regular file, which does not stay open: closing it would block on a hung archive.
  std::shared_ptr<FileDescriptor> stream;
};

/// Creates or empties the files. Doing so before the job finds a bad path early, and leaves no
/// older summary that could be mistaken for this job's.
Result<std::vector<SummaryFile>> open_summary_files(const std::vector<std::string>& paths);

/// Writes a page if the file's name ends in ".html" or ".htm", and otherwise JSON.
Status write_summary(const SummaryFile& file, const JobSummary& summary);

}  // namespace mayfly
