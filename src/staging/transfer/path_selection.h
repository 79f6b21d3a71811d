#pragma once

#include <set>
#include <string>
#include <vector>

#include "staging/report/report_writer.h"
#include "staging/transfer/transfer.h"

namespace mayfly {

/// Paths relative to a staged directory, each of which stands for everything at and below it.
class PathSelection {
 public:
  /// Ignores "." and extra slashes, so "" selects everything. Fails if `path` contains "..".
  Status add_path(std::string_view path);

  bool is_empty() const { return paths_.empty(); }

  /// Returns whether the normalized `path` or one of its ancestors was added.
  bool contains_path(std::string_view path) const;

  /// Divides the paths into lists that fit into one message each. No path lies within another of
  /// its list. A path is left out if the walk of an ancestor reaches it despite `filter`.
  std::vector<std::vector<std::string>> split_into_parts(const PathFilter& filter = {}) const;

 private:
  std::set<std::string, std::less<>> paths_;
};

/// Reads the value of `--files-from`, whose paths end with `delimiter`.
Result<PathSelection> read_file_list(const std::string& list_path, char delimiter);

/// Adds each line of the value of `--include-from` or `--exclude-from` to `filter`.
Status read_filter_rules(const std::string& list_path, bool is_include, PathFilter& filter);

/// Returns the paths that the report lists for the archive directory of the normalized `transfer`
/// as failed, or without a checksum that `transfer` needs. It leaves out the files that the filter
/// excludes. Fails if the report has no line of `transfer`, or has a directory that failed with
/// another filter.
Result<PathSelection> select_failed_paths(const std::string& report_path, const Transfer& transfer);

/// Adds the lines of the report to `writer`, except those that `selection` of `transfer` repeats.
Status copy_unselected_lines(const std::string& report_path, const Transfer& transfer,
                             const PathSelection& selection, ReportWriter& writer);

}  // namespace mayfly
