#include "cli/output/text_output.h"

#include <algorithm>
#include <cstdio>

#include <absl/strings/ascii.h>

namespace mayfly {

Status print_text(const std::string& text) {
  if (std::fputs(text.c_str(), stdout) >= 0 && std::fflush(stdout) == 0) return {};
  return make_system_error(errno, "cannot write to standard output");
}

std::string format_size(uint64_t byte_count) {
  return format_bytes(static_cast<double>(byte_count));
}

std::string format_duration(Duration duration) {
  if (duration >= 1h) return fmt::format("{} h {} min", duration / 1h, duration % 1h / 1min);
  if (duration >= 1min) return fmt::format("{} min {} s", duration / 1min, duration % 1min / 1s);
  return fmt::format("{:.2f} s", convert_to_seconds(duration));
}

std::string format_table(const std::vector<TableColumn>& columns,
                         std::vector<std::vector<std::string>> rows) {
  rows.emplace(rows.begin());
  for (const TableColumn& column : columns) rows.front().push_back(column.heading);
  std::vector<size_t> widths(columns.size());
  for (const auto& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      text += columns[index].is_right_aligned ? fmt::format("{:>{}}  ", row[index], widths[index])
                                              : fmt::format("{:<{}}  ", row[index], widths[index]);
    }
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  return text;
}

}  // namespace mayfly
