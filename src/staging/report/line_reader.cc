#include "staging/report/line_reader.h"

#include <iostream>

#include "base/units.h"

namespace mayfly {
namespace {

constexpr std::streamsize kMaxLineLength = kMiB;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

LineReader::LineReader(std::string_view description, const std::string& path, char delimiter)
    : name_(fmt::format("{} {:?}", description, path)),
      delimiter_(delimiter),
      buffer_(kMaxLineLength),
      file_(path == "-" ? "" : path),
      open_error_code_(path == "-" || file_.is_open() ? 0 : errno),
      input_(path == "-" ? std::cin : file_) {}

Result<std::optional<std::string_view>> LineReader::read_line() {
  if (open_error_code_ != 0) return make_system_error(open_error_code_, "cannot read the " + name_);
  while (input_.getline(buffer_.data(), kMaxLineLength, delimiter_)) {
    ++line_number_;
    std::string_view line(buffer_.data(), input_.gcount() - (input_.eof() ? 0 : 1));
    if (delimiter_ != '\n' && !line.empty()) return line;
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    while (line.ends_with('\r')) line.remove_suffix(1);
    if (line.find_first_of(std::string_view("\0\r", 2)) != std::string_view::npos) {
      return make_line_error(
          "contains a NUL or CR byte; expected lines that end with LF or CRLF, not in UTF-16");
    }
    if (line.find_first_not_of(" \t") != std::string_view::npos) return line;
  }
  if (input_.bad() || (&input_ == &std::cin && std::ferror(stdin) != 0))
    return make_system_error(errno, "cannot read the " + name_);
  if (input_.eof()) return std::nullopt;
  ++line_number_;
  return make_line_error(fmt::format("longer than {} bytes", kMaxLineLength));
}

Result<std::optional<std::string_view>> LineReader::read_list_entry() {
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string_view> line, read_line());
    if (!line || delimiter_ != '\n' || (line->front() != '#' && line->front() != ';')) return line;
  }
}

Error LineReader::make_line_error(std::string_view message) const {
  return make_error(EINVAL, "{}, line {}: {}", name_, line_number_, message);
}

}  // namespace mayfly
