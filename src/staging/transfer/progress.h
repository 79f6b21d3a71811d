#pragma once

#include <cstdio>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"

namespace mayfly {

/// Counters for display only: work that is repeated after a fault counts twice.
struct Progress {
  uint64_t found_file_count = 0;
  uint64_t opened_file_count = 0;  ///< Files whose size is known. A listing does not give sizes.
  uint64_t opened_bytes = 0;
  uint64_t finished_file_count = 0;
  uint64_t copied_bytes = 0;
  std::optional<uint64_t> total_file_count;  ///< Set once the whole tree has been listed.
  uint64_t hashed_bytes = 0;

  void add_counters(const Progress& other);
};

/// Returns how many more seconds a job takes at the rate with which it has made `progress` in
/// `elapsed`, or 0 before it has a rate.
double estimate_remaining_seconds(const Progress& progress, Duration elapsed);

/// Returns a text such as "0:01:30".
std::string format_time_left(double seconds);

/// Returns a text such as "1.5 GiB".
std::string format_bytes(double byte_count);

/// Returns a text such as "1 file" or "2 files".
std::string format_count(uint64_t count, std::string_view noun);

/// Describes files, bytes, rate and, once the total is known, the time left.
std::string format_progress(const Progress& progress, Duration elapsed);

/// Shows progress as one updating line on a terminal, and as occasional lines elsewhere.
class ProgressRenderer {
 public:
  /// Every line starts with `label`.
  ProgressRenderer(std::FILE* output, std::string label, TimePoint start_time);
  ~ProgressRenderer() { erase_progress(); }

  /// May be called at any rate.
  void show_progress(const Progress& progress, TimePoint now);

  void show_message(std::string_view message);
  /// `remark` follows the count of files.
  void show_summary(uint64_t file_count, uint64_t byte_count, TimePoint now,
                    std::string_view remark = {});

 private:
  void erase_progress();
  void write_text(std::string_view text);

  std::FILE* const output_;
  const std::string label_;
  const TimePoint start_time_;
  const bool is_terminal_;
  TimePoint last_output_time_;
  bool has_partial_line_ = false;
};

}  // namespace mayfly
