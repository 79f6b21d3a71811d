#include "staging/transfer/client.h"

#include <random>
#include <thread>

#include <absl/strings/escaping.h>

#include "staging/job/job_client.h"
#include "staging/report/job_report.h"
#include "staging/stage_in/input_symlinks.h"
#include "staging/transfer/path_selection.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/transfer_display.h"

namespace mayfly {
namespace {

using PathList = std::vector<std::string>;

/// Runs the jobs of one command, and collects their records.
class TransferRunner {
 public:
  TransferRunner(const DaemonConnector& connector, const StagingClientOptions& options)
      : connector_(connector),
        options_(options),
        writer_(options.is_dry_run ? ReportPaths() : options.report_paths, options.is_dry_run) {}

  /// Starts the report with the lines that a retry of `selection` does not repeat.
  Status begin_report(const std::vector<Transfer>& transfers, const PathSelection& selection) {
    // The retried report may be the one to replace, so it stays until the new one is complete.
    if (options_.retry_report_path) {
      return copy_unselected_lines(*options_.retry_report_path, transfers.front(), selection,
                                   writer_);
    }
    // If this fails, so does the new report, which does not stop the copy.
    std::ignore = set_earlier_report_aside(options_.report_paths);
    return {};
  }

  void run_transfer(Transfer transfer, const PathSelection& selection) {
    archive_directories_.insert(transfer.archive_directory);
    if (job_status_) job_status_ = options_.prepare_transfer(transfer);
    std::vector<PathList> parts = selection.split_into_parts(transfer.filter);
    if (job_status_) job_status_ = run_parts(transfer, parts);
    if (job_status_) return;
    // A retry must copy exactly what was selected.
    writer_.begin_transfer(transfer.archive_directory);
    FileRecord record = make_unlisted_record("", job_status_.get_error().to_string());
    record.filter_digest = transfer.filter.compute_digest();
    for (const PathList& paths : parts) {
      for (const std::string& path : paths) {
        record.path = path;
        if (!path.empty()) {
          record.type = EntryType::kOther;
          record.error = job_status_.get_error().to_string();
        }
        writer_.add_event(record);
      }
    }
  }

  Status finish_report() {
    Status report_status =
        writer_.write_report([this](const ReportLine& line) { print_line(line); });
    RETURN_IF_ERROR(job_status_);
    if (failure_count_ == 0) return report_status;
    return make_error(EIO, "staging failed for {}{}", format_count(failure_count_, "path"),
                      report_status ? "" : "; " + report_status.get_error().to_string());
  }

 private:
  /// Empties each of `parts` that it has finished.
  Status run_parts(const Transfer& transfer, std::vector<PathList>& parts) {
    ProgressRenderer renderer(options_.output,
                              staging::make_transfer_label(transfer, options_.is_dry_run),
                              options_.runtime.get_time());
    staging::Totals totals;
    const staging::JobObserver observer{
        .on_event = [&](const ReportEvent& event) { writer_.add_event(event); },
        .on_progress =
            [&](const Progress& progress) {
              renderer.show_progress(add_finished_parts(progress, totals),
                                     options_.runtime.get_time());
            },
        .on_message = [&](std::string_view message) { renderer.show_message(message); }};
    const auto mode = options_.is_dry_run ? staging::JobMode::kDryRun : staging::JobMode::kCopy;
    for (PathList& paths : parts) {
      writer_.begin_transfer(transfer.archive_directory);
      const Result<staging::Totals> part_totals = staging::run_job(
          connector_, {.transfer = transfer, .mode = mode, .selected_paths = paths}, options_,
          observer);
      // Each of `paths` gets a failed line, which must be its only one.
      if (!part_totals && !paths.front().empty()) writer_.add_event(Retraction{});
      RETURN_IF_ERROR(part_totals);
      totals.add_totals(*part_totals);
      paths.clear();
    }
    failure_count_ += totals.failure_count;
    staging::show_totals(renderer, totals, options_.is_dry_run, options_.runtime.get_time());
    return {};
  }

  static Progress add_finished_parts(Progress progress, const staging::Totals& totals) {
    progress.add_counters({totals.found_file_count, totals.copied_file_count, totals.copied_bytes,
                           totals.found_file_count, totals.copied_bytes});
    if (progress.total_file_count) *progress.total_file_count += totals.found_file_count;
    return progress;
  }

  void print_line(const ReportLine& line) const {
    if (!archive_directories_.contains(line.archive_directory)) return;
    if (!line.record.warning.empty()) {
      std::fprintf(options_.output, "%s\n", describe_warning(line).c_str());
    }
    if (line.record.error) {
      std::fprintf(options_.output, "%s\n", describe_failure(line).c_str());
    } else if (options_.is_dry_run && line.record.method == CopyMethod::kCopied) {
      std::fprintf(options_.dry_run_output, "%s\n",
                   absl::Utf8SafeCEscape(line.record.path).c_str());
    }
  }

  const DaemonConnector& connector_;
  const StagingClientOptions& options_;
  ReportWriter writer_;
  std::set<std::string> archive_directories_;
  Status job_status_;
  uint64_t failure_count_ = 0;
};

Result<PathSelection> select_paths(const std::vector<Transfer>& transfers,
                                   const StagingClientOptions& options) {
  if (options.retry_report_path) {
    MAYFLY_CHECK(transfers.size() == 1);
    return select_failed_paths(*options.retry_report_path, transfers.front());
  }
  if (options.file_list_path)
    return read_file_list(*options.file_list_path, options.file_list_delimiter);
  PathSelection everything;
  RETURN_IF_ERROR(everything.add_path(""));
  return everything;
}

}  // namespace

ClientRuntime make_system_client_runtime() {
  const auto get_random = [] {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>()(device);
  };
  return {[] { return std::chrono::steady_clock::now(); },
          [](Duration duration) { std::this_thread::sleep_for(duration); }, get_random};
}

Status run_transfers(const DaemonConnector& connector, std::vector<Transfer> transfers,
                     const StagingClientOptions& options) {
  RETURN_IF_ERROR(normalize_transfers(transfers));
  ASSIGN_OR_RETURN(const PathSelection selection, select_paths(transfers, options));
  staging::assign_input_layouts(transfers, options.file_list_path ? &selection : nullptr);
  // The store may be about to end, so the files are copied even if the report cannot be written.
  if (const Status status = check_report_paths(options.report_paths); !status) {
    std::fprintf(options.output, "warning: %s\n", status.get_error().to_string().c_str());
  }
  TransferRunner runner(connector, options);
  if (!options.is_dry_run) RETURN_IF_ERROR(runner.begin_report(transfers, selection));
  for (const Transfer& transfer : transfers) runner.run_transfer(transfer, selection);
  return runner.finish_report();
}

}  // namespace mayfly
