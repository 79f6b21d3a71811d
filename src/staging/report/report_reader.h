#pragma once

#include "staging/report/line_reader.h"
#include "staging/report/report_format.h"

namespace mayfly {

/// Reads the lines of a report. It blocks.
class ReportReader {
 public:
  explicit ReportReader(const std::string& path) : lines_("report", path) {}

  /// Returns nothing at the end of the report. An error names the line.
  Result<std::optional<ReportLine>> read_line() {
    ASSIGN_OR_RETURN(const std::optional<std::string_view> text, lines_.read_line());
    if (!text) return std::nullopt;
    Result<ReportLine> line = parse_report_line(*text);
    if (!line) return lines_.make_line_error(line.get_error().message);
    return *std::move(line);
  }

 private:
  LineReader lines_;
};

}  // namespace mayfly
