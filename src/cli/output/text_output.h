#pragma once

// Formatting for people. All functions are thread-safe.

#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "staging/transfer/progress.h"

namespace mayfly {

/// Writes `text` to standard output, and flushes it.
Status print_text(const std::string& text);

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

/// Returns a text such as "1.5 GiB".
std::string format_size(uint64_t byte_count);

/// Returns a text such as "0.25 s", "3 min 20 s" or "12 h 5 min".
std::string format_duration(Duration duration);

struct TableColumn {
  std::string heading;
  bool is_right_aligned = false;
};

/// Returns the headings and `rows`, each column as wide as its widest cell.
std::string format_table(const std::vector<TableColumn>& columns,
                         std::vector<std::vector<std::string>> rows);

}  // namespace mayfly
