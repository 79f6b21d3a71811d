#pragma once

#include <fstream>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace mayfly {

/// Reads a text file as users save it: with CRLF, blank lines and byte order marks. It blocks.
class LineReader {
 public:
  /// Error messages call the file `description`. The path "-" is standard input. With a `delimiter`
  /// other than a newline, only empty lines are dropped, and all other bytes are kept.
  LineReader(std::string_view description, const std::string& path, char delimiter = '\n');

  /// Returns the next line that is not blank, valid until the next call, or nothing at the end.
  Result<std::optional<std::string_view>> read_line();

  /// As `read_line`, but skips rsync's comments: lines that start with '#' or ';'.
  Result<std::optional<std::string_view>> read_list_entry();

  /// Returns an EINVAL that names the file and the last line that was read.
  Error make_line_error(std::string_view message) const;

 private:
  const std::string name_;
  const char delimiter_;
  std::vector<char> buffer_;
  std::ifstream file_;
  const int open_error_code_;
  std::istream& input_;  ///< `file_` or standard input.
  uint64_t line_number_ = 0;
};

}  // namespace mayfly
