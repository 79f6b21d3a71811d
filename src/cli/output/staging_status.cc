#include "cli/output/staging_status.h"

#include <algorithm>
#include <utility>

#include "cli/output/text_output.h"

namespace mayfly {
namespace {

constexpr std::string_view kStageOutKind = "stage-out";
constexpr std::string_view kBackgroundPassKind = "background stage-out";

double compute_byte_rate(uint64_t byte_count, int64_t elapsed_ns) {
  return static_cast<double>(byte_count) /
         convert_to_seconds(std::max<Duration>(Duration(elapsed_ns), 1ms));
}

TransferStatus describe_transfer(const TransferActivity& activity) {
  const Progress& progress = activity.progress;
  const Duration elapsed(activity.elapsed_ns);
  TransferStatus transfer{activity.is_stage_in ? "stage-in" : kStageOutKind, activity.store_path,
                          progress.copied_bytes,
                          compute_byte_rate(progress.copied_bytes, activity.elapsed_ns)};
  if (activity.is_background_pass) {
    transfer.kind = kBackgroundPassKind;
    transfer.description = fmt::format("{} in this pass, {}/s", format_size(progress.copied_bytes),
                                       format_bytes(transfer.bytes_per_second));
    return transfer;
  }
  if (progress.total_file_count && progress.copied_bytes != 0)
    transfer.remaining_seconds = std::max(estimate_remaining_seconds(progress, elapsed), 0.0);
  transfer.description = format_progress(progress, elapsed);
  return transfer;
}

/// The counter of a node that has died is missing, and a repeated copy counts twice.
TransferStatus describe_imports(const ImportActivity& activity, const StoreStatus& status) {
  uint64_t stored_bytes = 0;
  for (const NodeStatus& node : status.nodes) stored_bytes += node.report.counters.staged_in_bytes;
  stored_bytes = std::min(stored_bytes, activity.listed_bytes);
  TransferStatus transfer{"stage-in", "", stored_bytes,
                          compute_byte_rate(stored_bytes, activity.elapsed_ns)};
  transfer.description = fmt::format(
      "{} of {}{}, {}/s", format_size(stored_bytes), activity.is_listing ? "at least " : "",
      format_size(activity.listed_bytes), format_bytes(transfer.bytes_per_second));
  if (activity.is_listing || stored_bytes == 0) return transfer;
  transfer.remaining_seconds =
      static_cast<double>(activity.listed_bytes - stored_bytes) / transfer.bytes_per_second;
  transfer.description += fmt::format(", {} left", format_time_left(*transfer.remaining_seconds));
  return transfer;
}

std::string format_backlog_line(const Backlog& backlog, bool is_upper_bound,
                                double bytes_per_second) {
  std::string text = fmt::format(
      "backlog: {}{} in {} not in the archive", is_upper_bound ? "at most " : "",
      format_size(backlog.closed_bytes), format_count(backlog.closed_file_count, "closed file"));
  if (backlog.closed_bytes != 0 && bytes_per_second > 0) {
    text += fmt::format(", {} left", format_time_left(static_cast<double>(backlog.closed_bytes) /
                                                      bytes_per_second));
  }
  if (backlog.open_file_count != 0)
    text += fmt::format("; {} open for writing", format_count(backlog.open_file_count, "file"));
  if (backlog.failure_count != 0)
    text += fmt::format("; {} could not be examined", format_count(backlog.failure_count, "path"));
  return text + "\n";
}

}  // namespace

std::vector<TransferStatus> list_transfers(const StoreStatus& status) {
  std::vector<TransferStatus> transfers;
  bool has_imports = false;
  for (const NodeStatus& node : status.nodes) {
    const StagingActivity& staging = node.report.staging;
    if (staging.imports && !std::exchange(has_imports, true))
      transfers.push_back(describe_imports(*staging.imports, status));
    for (const TransferActivity& activity : staging.transfers)
      transfers.push_back(describe_transfer(activity));
  }
  return transfers;
}

std::string format_staging_lines(const StoreStatus& status) {
  std::string text;
  double pass_bytes_per_second = 0;
  bool has_stage_out = false;  // The backlog omits its copies only once it has recorded them.
  for (const TransferStatus& transfer : list_transfers(status)) {
    const std::string path =
        transfer.store_path.empty() ? "" : fmt::format(" {:?}", transfer.store_path);
    text += fmt::format("staging: {}{}: {}\n", transfer.kind, path, transfer.description);
    has_stage_out |= transfer.kind == kStageOutKind;
    if (transfer.kind == kBackgroundPassKind) pass_bytes_per_second += transfer.bytes_per_second;
  }
  if (status.backlog)
    text += format_backlog_line(*status.backlog, has_stage_out, pass_bytes_per_second);
  return text;
}

}  // namespace mayfly
