#include "staging/transfer/progress.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include <fmt/format.h>

namespace mayfly {
namespace {

constexpr Duration kTerminalInterval = 200ms;
// A log's interval grows with the elapsed time, so a long job writes one line a minute.
constexpr Duration kMinLogInterval = 5s;
constexpr Duration kMaxLogInterval = 60s;

double to_seconds(Duration duration) {
  return std::chrono::duration<double>(std::max<Duration>(duration, 1ms)).count();
}

}  // namespace

std::string format_time_left(double seconds) {
  const auto total = static_cast<uint64_t>(std::min(seconds, 1e9));
  return fmt::format("{}:{:02}:{:02}", total / 3600, total / 60 % 60, total % 60);
}

std::string format_bytes(double byte_count) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  size_t index = 0;
  for (; byte_count >= kKiB && index + 1 < kUnits.size(); ++index) byte_count /= kKiB;
  return fmt::format("{:.{}f} {}", byte_count, index == 0 ? 0 : 1, kUnits.at(index));
}

void Progress::add_counters(const Progress& other) {
  found_file_count += other.found_file_count;
  opened_file_count += other.opened_file_count;
  opened_bytes += other.opened_bytes;
  finished_file_count += other.finished_file_count;
  copied_bytes += other.copied_bytes;
  hashed_bytes += other.hashed_bytes;
}

double estimate_remaining_seconds(const Progress& progress, Duration elapsed) {
  const auto file_count =
      static_cast<double>(progress.total_file_count.value_or(progress.found_file_count));
  const auto started_count =
      static_cast<double>(std::max(progress.finished_file_count, progress.opened_file_count));
  const double waiting_count = std::max(file_count - started_count, 0.0);
  if (progress.copied_bytes == 0 || progress.opened_file_count == 0) {
    return progress.finished_file_count == 0 ? 0
                                             : to_seconds(elapsed) * waiting_count / started_count;
  }
  const double total_bytes =
      static_cast<double>(progress.opened_bytes) * (1 + waiting_count / started_count);
  return to_seconds(elapsed) * (total_bytes / static_cast<double>(progress.copied_bytes) - 1);
}

std::string format_count(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_progress(const Progress& progress, Duration elapsed) {
  const auto copied_bytes = static_cast<double>(progress.copied_bytes);
  const double rate = copied_bytes / to_seconds(elapsed);
  const uint64_t file_count = progress.total_file_count.value_or(progress.found_file_count);
  const uint64_t finished_count = std::min(progress.finished_file_count, file_count);
  const bool has_started = progress.copied_bytes != 0 || finished_count != 0;
  if (!progress.total_file_count || !has_started) {
    return fmt::format("{} of {}+ files, {}, {}/s", finished_count, file_count,
                       format_bytes(copied_bytes), format_bytes(rate));
  }
  // Files that are not yet open are assumed to have the mean size of the others.
  const double mean_size = static_cast<double>(progress.opened_bytes) /
                           static_cast<double>(std::max<uint64_t>(progress.opened_file_count, 1));
  const double total_bytes = std::max(mean_size * static_cast<double>(file_count), copied_bytes);
  const double fraction = progress.copied_bytes != 0 ? copied_bytes / total_bytes
                                                     : static_cast<double>(finished_count) /
                                                           static_cast<double>(file_count);
  return fmt::format("{} of {} files, {} of ~{}, {}/s, {} left", finished_count, file_count,
                     format_bytes(copied_bytes), format_bytes(total_bytes), format_bytes(rate),
                     format_time_left(to_seconds(elapsed) * (1 - fraction) / fraction));
}

ProgressRenderer::ProgressRenderer(std::FILE* output, std::string label, TimePoint start_time)
    : output_(output),
      label_(std::move(label)),
      start_time_(start_time),
      is_terminal_(::isatty(::fileno(output)) != 0),
      last_output_time_(start_time) {}

void ProgressRenderer::show_progress(const Progress& progress, TimePoint now) {
  const Duration interval =
      is_terminal_ ? kTerminalInterval
                   : std::clamp(last_output_time_ - start_time_, kMinLogInterval, kMaxLogInterval);
  if (now - last_output_time_ < interval) return;
  last_output_time_ = now;
  const std::string text = format_progress(progress, now - start_time_);
  if (!is_terminal_) return show_message(text);
  std::string line = fmt::format("{}: {}", label_, text);
  // A line that wraps could not be erased.
  if (winsize size{}; ::ioctl(::fileno(output_), TIOCGWINSZ, &size) == 0 && size.ws_col > 0) {
    line.resize(std::min<size_t>(line.size(), size.ws_col - 1));
  }
  write_text(fmt::format("\r{}\x1b[K", line));
  has_partial_line_ = true;
}

void ProgressRenderer::show_message(std::string_view message) {
  erase_progress();
  write_text(fmt::format("{}: {}\n", label_, message));
}

void ProgressRenderer::show_summary(uint64_t file_count, uint64_t byte_count, TimePoint now,
                                    std::string_view remark) {
  const double seconds = to_seconds(now - start_time_);
  const auto bytes = static_cast<double>(byte_count);
  show_message(fmt::format("{}{}, {} in {:.1f} s, {}/s", format_count(file_count, "file"), remark,
                           format_bytes(bytes), seconds, format_bytes(bytes / seconds)));
}

void ProgressRenderer::erase_progress() {
  if (std::exchange(has_partial_line_, false)) write_text("\r\x1b[K");
}

// Write errors are ignored: a full or closed log must not stop a stage-out.
void ProgressRenderer::write_text(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), output_);
  std::fflush(output_);
}

}  // namespace mayfly
