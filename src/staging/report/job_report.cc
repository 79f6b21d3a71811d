#include "staging/report/job_report.h"

#include <filesystem>
#include <set>

#include <fmt/chrono.h>

#include "staging/archive/path_aliases.h"
#include "staging/report/report_reader.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

bool is_regular_file(const std::string& path) {
  std::error_code error;
  return !path.empty() && find_replaceable_path(path) &&
         std::filesystem::is_regular_file(path, error);
}

/// Returns the suffix under which the report at `path` is kept, or nothing if it lists no file.
std::optional<std::string> choose_suffix(const std::string& path) {
  if (!is_regular_file(path)) return ".previous";
  ReportReader reader(path);
  const auto first_line = reader.read_line();
  if (!first_line || !*first_line || !(*first_line)->record.marks_unfinished_job)
    return ".previous";
  const auto second_line = reader.read_line();
  if (second_line && !*second_line) return std::nullopt;
  const std::string file = find_replaceable_path(path).value_or(path);
  std::string suffix = ".unfinished";
  for (int number = 2; is_regular_file(file + suffix); ++number) {
    suffix = fmt::format(".unfinished.{}", number);
  }
  return suffix;
}

Result<ReportQuality> measure_existing_report(const std::string& path, std::string& job_label) {
  if (!is_regular_file(path)) return Error{ENOENT};
  ReportReader reader(path);
  ReportQuality quality;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<ReportLine> line, reader.read_line());
    if (!line) return quality;
    if (job_label.empty()) job_label = line->job_label;
    quality.add_record(line->record);
  }
}

}  // namespace

Status set_earlier_report_aside(const ReportPaths& paths) {
  const std::optional<std::string> suffix = choose_suffix(paths.report);
  for (const std::string& path : {paths.report, paths.checksum_list}) {
    remove_abandoned_report_files(path);
    if (!is_regular_file(path)) continue;
    const std::string file = find_replaceable_path(path).value_or(path);
    const int result = suffix
                           ? std::rename(file.c_str(), fmt::format("{}{}", file, *suffix).c_str())
                           : std::remove(file.c_str());
    if (const int code = errno; result != 0 && code != ENOENT) {
      return make_system_error(code, fmt::format("cannot rename the earlier report {:?}", path));
    }
  }
  return {};
}

void write_unfinished_report(const ReportPaths& paths, const std::string& archive_directory) {
  ReportPaths file_paths = paths;  // A stream would keep the line.
  for (std::string* path : {&file_paths.report, &file_paths.checksum_list}) {
    if (!path->empty() && !find_replaceable_path(*path)) path->clear();
  }
  const std::string cause =
      fmt::format("it started at {:%FT%TZ} on {}, and is running or ended before its report",
                  fmt::gmtime(std::time(nullptr)), get_local_host_name());
  std::ignore = write_report_files(file_paths, [&](const LineHandler& on_line) {
    on_line(make_unfinished_job_line(archive_directory, cause));
    return Status();
  });
}

void reserve_report_path(Transfer& transfer, const std::string& report_path) {
  const auto target = report_path.empty() ? std::nullopt : find_replaceable_path(report_path);
  if (!target) return;
  // They differ if `report_path` is a symlink.
  for (const std::filesystem::path& file : std::set<std::filesystem::path>{report_path, *target}) {
    const auto parent = find_relative_path(file.parent_path() / ".", transfer.archive_directory);
    if (!parent) continue;
    const std::string path = join_path(*parent, file.filename().native());
    const bool is_stage_in = transfer.direction == Direction::kStageIn;
    (is_stage_in ? transfer.filter.excluded_paths : transfer.reserved_paths).push_back(path);
  }
}

void reserve_report_paths(Transfer& transfer, const std::vector<std::string>& paths) {
  for (const std::string& path : paths) reserve_report_path(transfer, path);
}

void ReportQuality::add_record(const FileRecord& record) {
  is_complete = is_complete && !record.error;
  verified_count += record.error ? 0 : 1;
  saved_count += record.saved_copy ? 1 : 0;
}

Status write_report_unless_poorer(const ReportPaths& paths, const std::string& job_label,
                                  const LineSource& read_lines) {
  std::string existing_label;
  const Result<ReportQuality> existing = measure_existing_report(paths.report, existing_label);
  const bool lists_files = existing && existing->verified_count + existing->saved_count != 0;
  if (lists_files && existing_label != job_label) {
    RETURN_IF_ERROR(set_earlier_report_aside(paths));
  } else if (lists_files) {
    ReportQuality quality;
    RETURN_IF_ERROR(read_lines([&](const ReportLine& line) { quality.add_record(line.record); }));
    if (quality < *existing) {
      return make_error(EEXIST,
                        "kept the report {:?} of another stage-out, which verified {} files",
                        paths.report, existing->verified_count);
    }
  }
  return write_report_files(paths, [&](const LineHandler& on_line) {
    bool is_first = true;
    return read_lines([&](const ReportLine& line) {
      if (!std::exchange(is_first, false)) return on_line(line);
      on_line({line.archive_directory, line.record, job_label});
    });
  });
}

}  // namespace mayfly
