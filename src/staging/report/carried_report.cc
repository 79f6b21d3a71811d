#include "staging/report/carried_report.h"

#include <filesystem>
#include <map>
#include <ranges>

#include <absl/container/flat_hash_set.h>

#include "staging/archive/archive_files.h"
#include "staging/archive/path_aliases.h"
#include "staging/archive/posix_archive.h"
#include "staging/archive/temporary_name.h"
#include "staging/checkpoint/checkpoint_commit.h"
#include "staging/precopy/precopy_recovery.h"
#include "staging/precopy/removal_records.h"
#include "staging/precopy/replaced_results.h"
#include "staging/report/report_reader.h"
#include "staging/transfer/path_set.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

/// Of the file that identifies the reports which precede the carried lines.
constexpr const char* kCarriedIndexSuffix = "-index";
/// Of its lines with the `AttemptIds`.
constexpr std::string_view kOwnerPrefix = "owner ";
constexpr std::string_view kRetiredListPrefix = "retired-results-";

std::optional<std::string> find_carried_path(const std::string& report_path) {
  const auto file = report_path.empty() ? std::nullopt : find_replaceable_path(report_path);
  return file ? std::optional(*file + ".carried") : std::nullopt;
}

std::string get_result_list_path(const std::string& control_directory) {
  return join_path(control_directory, "results.jsonl");
}

/// The restart count follows it in the name of a retired list.
std::string get_retired_list_prefix(const StageOutPlan& plan) {
  return fmt::format("{}{:016x}-", kRetiredListPrefix, staging::hash_name(plan.scheduler_job_id));
}

std::string get_retired_list_name(const StageOutPlan& plan) {
  return fmt::format("{}{}.jsonl", get_retired_list_prefix(plan), plan.scheduler_restart_count);
}

/// Returns whether `path` precedes the withheld result of `line`. So does an unchanged input, which
/// gets a line in each attempt.
bool precedes_withheld_result(const std::string& path, const ReportLine& line) {
  if (!is_withheld_result(line)) return false;
  const Result<ArchiveAttributes> file = get_posix_archive().get_attributes(path);
  if (!file) return file.get_code() != ENOENT;
  const Result<ArchiveAttributes> copy = get_posix_archive().get_attributes(get_file_path(line));
  return !copy || file->preserved.mtime_ns < copy->preserved.mtime_ns;
}

/// Returns the line of the result if the user has moved the withheld copy of `line` to its name.
/// Only such a line has `CopyMethod::kCarried`.
std::optional<ReportLine> find_moved_result(ReportLine line, const PathSet& known_paths) {
  if (!is_withheld_result(line)) return std::nullopt;
  line.record.path = staging::find_unpublished_path(line.record.path).value_or("");
  line.record.warning.clear();
  line.record.method = CopyMethod::kCarried;
  line.job_label.clear();
  const std::string path = get_file_path(line);
  if (known_paths.contains_path(path)) return std::nullopt;
  const Result<ArchiveAttributes> file = get_posix_archive().get_attributes(path);
  if (!file || file->type != EntryType::kRegular || file->size != line.record.size)
    return std::nullopt;
  const Result<uint64_t> checksum = staging::read_checksum(get_posix_archive(), path, *file);
  return checksum && *checksum == line.record.checksum ? std::optional(std::move(line))
                                                       : std::nullopt;
}

/// A failed line leaves the archive's file, and thus its earlier line, as it was. The line of an
/// unpublished precopy precedes that of its own attempt's file, and a later attempt's replaces it.
void pass_new_verified_line(const ReportLine& line, PathSet& known_paths,
                            const LineHandler& on_line) {
  if (line.record.error || !known_paths.add_path(line)) return;
  if ((is_withheld_result(line) || is_unsaved_result(line)) &&
      get_posix_archive().get_attributes(get_file_path(line)).get_code() == ENOENT) {
    const std::optional<ReportLine> moved = find_moved_result(line, known_paths);
    if (moved && known_paths.add_path(*moved)) on_line(*moved);
    return;
  }
  if (const auto final_path = staging::find_unpublished_path(line.record.path)) {
    const std::string path = join_path(line.archive_directory, *final_path);
    if (known_paths.contains_path(path) && !precedes_withheld_result(path, line)) return;
  }
  on_line({line.archive_directory, line.record, "", line.store_path});
}

/// Returns whether a directory has the path of `line`, or a file that of one of its ancestors.
bool is_displaced(const ReportLine& line) {
  const Result<ArchiveAttributes> file = get_posix_archive().get_attributes(get_file_path(line));
  return file ? file->type == EntryType::kDirectory : file.get_code() == ENOTDIR;
}

Status read_new_verified_lines(const std::string& path, PathSet& known_paths,
                               const LineHandler& on_line) {
  std::map<std::string, bool> has_displaced_results;  // By archive directory.
  for (ReportReader reader(path);;) {
    ASSIGN_OR_RETURN(const std::optional<ReportLine> line, reader.read_line());
    if (!line) return {};
    const auto [directory, is_new] = has_displaced_results.try_emplace(line->archive_directory);
    if (is_new)
      directory->second =
          staging::may_have_displaced_results(get_posix_archive(), directory->first);
    if (!directory->second || !is_displaced(*line))
      pass_new_verified_line(*line, known_paths, on_line);
  }
}

/// Adds the paths that match the shell pattern `prefix`*`suffix` to `paths`.
Status add_matching_paths(const std::filesystem::path& prefix, std::string_view suffix,
                          std::vector<std::string>& paths) {
  const std::filesystem::path directory = prefix.parent_path() / ".";
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with(prefix.filename().native()) && name.ends_with(suffix)) {
      paths.push_back(entry->path());
    }
  }
  return error ? make_system_error(error.value(), "cannot list " + directory.string()) : Status();
}

/// Returns the recovered and the unfinished reports beside `report_path`, newest first, and then
/// `finished_path` if it exists.
Result<std::vector<std::string>> list_reports(const std::string& report_path,
                                              const std::string& finished_path) {
  const std::string file = find_replaceable_path(report_path).value_or(report_path);
  std::vector<std::string> paths;
  RETURN_IF_ERROR(add_matching_paths(file + ".unfinished", "", paths));
  std::ranges::sort(paths, {},
                    [](const std::string& path) { return std::pair(path.size(), path); });
  RETURN_IF_ERROR(add_matching_paths(report_path + ".mayfly-", "-recovered.jsonl", paths));
  std::ranges::reverse(paths);
  std::error_code error;
  if (std::filesystem::is_regular_file(finished_path, error)) paths.push_back(finished_path);
  return paths;
}

Result<std::string> compute_report_id(const std::string& path) {
  Archive& archive = get_posix_archive();
  ASSIGN_OR_RETURN(const ArchiveAttributes attributes, archive.get_attributes(path));
  ASSIGN_OR_RETURN(const uint64_t checksum, staging::read_checksum(archive, path, attributes));
  return fmt::format("{:016x}", staging::hash_name(get_last_component(path), checksum));
}

std::string format_owner(uint64_t owner_id) {
  return fmt::format("{}{:016x}", kOwnerPrefix, owner_id);
}

/// Records that the reports which exist now precede the attempt with the carried lines `path`.
Status record_earlier_reports(const std::string& report_path, const std::string& path,
                              AttemptIds ids) {
  const std::string previous_path = std::filesystem::path(path).replace_extension(".previous");
  ASSIGN_OR_RETURN(const std::vector<std::string> reports,
                   list_reports(report_path, previous_path));
  std::string lines = fmt::format("{}\n{}\n", format_owner(ids.current), format_owner(ids.earlier));
  for (const std::string& report : reports) {
    // A report that cannot be read cannot be carried either.
    if (const Result<std::string> id = compute_report_id(report)) lines += *id + '\n';
  }
  return staging::replace_text(get_posix_archive(), path + kCarriedIndexSuffix, lines);
}

/// Version 0.1.0 wrote no index. Returns the `reports` that are no older than `carried_path`.
std::vector<std::string> select_by_mtime(const std::vector<std::string>& reports,
                                         const std::string& carried_path) {
  std::error_code error;
  const auto start_time = std::filesystem::last_write_time(carried_path, error);
  std::multimap<std::filesystem::file_time_type, std::string, std::greater<>> sources_by_time;
  for (const std::string& report : reports) {
    const auto time = std::filesystem::last_write_time(report, error);
    if (!error && time >= start_time) sources_by_time.emplace(time, report);
  }
  const auto sources = std::views::values(sources_by_time);
  return {sources.begin(), sources.end()};
}

/// Returns the reports of the attempts with `report_path`, newest first: those that have followed
/// its carried lines, and then those. Without carried lines the last attempt has succeeded,
/// and its report has all lines. With `is_reused`, this job has set that report aside.
Result<std::vector<std::string>> find_sources(const std::string& report_path, bool is_reused) {
  const std::string file = find_replaceable_path(report_path).value_or(report_path);
  const std::string carried_path = file + ".carried";
  const std::string finished_path = is_reused ? file + ".previous" : file;
  std::vector<std::string> sources;
  std::error_code error;
  if (!std::filesystem::exists(carried_path, error) && !error) {
    if (std::filesystem::is_regular_file(finished_path, error)) sources.push_back(finished_path);
    return sources;
  }
  ASSIGN_OR_RETURN(sources, list_reports(report_path, finished_path));
  absl::flat_hash_set<std::string> earlier_ids;
  const Status status = staging::read_lines(get_posix_archive(), carried_path + kCarriedIndexSuffix,
                                            [&](std::string_view id) {
                                              earlier_ids.emplace(id);
                                              return Status();
                                            });
  RETURN_IF_ERROR(staging::ignore_error(status, ENOENT));
  if (!status) sources = select_by_mtime(sources, carried_path);
  std::erase_if(sources, [&](const std::string& report) {
    const Result<std::string> id = compute_report_id(report);
    return id ? earlier_ids.contains(*id) : id.get_code() == EACCES;
  });
  sources.push_back(carried_path);
  return sources;
}

/// As `find_sources`, for the attempt `job_id`, or 0. Another job may have used `report_path`
/// since.
Result<std::vector<std::string>> find_attempt_reports(const std::string& report_path,
                                                      uint64_t job_id, bool is_reused) {
  if (!find_carried_path(report_path)) return std::vector<std::string>();
  if (job_id == 0 || has_own_carried_lines(report_path, job_id))
    return find_sources(report_path, is_reused);
  const bool has_other_job_failed = has_carried_lines(report_path);
  ASSIGN_OR_RETURN(std::vector<std::string> sources, has_other_job_failed
                                                         ? list_earlier_reports(report_path)
                                                         : find_sources(report_path, is_reused));
  std::erase_if(sources, [&](const std::string& source) {
    const auto line = ReportReader(source).read_line();
    if (!line || !*line) return has_other_job_failed;
    return !(*line)->job_label.ends_with(make_label_suffix(job_id));
  });
  return sources;
}

Status write_carried_lines(const std::string& path, const std::vector<std::string>& sources) {
  remove_abandoned_report_files(path);
  return write_report_files({path}, [&](const LineHandler& on_line) -> Status {
    PathSet known_paths;
    for (const std::string& source : sources) {
      RETURN_IF_ERROR(read_new_verified_lines(source, known_paths, on_line));
    }
    return {};
  });
}

/// Writes the verified ones of `lines` to `path`, and then its own lines for all other paths.
Status prepend_lines(const std::string& path, const LineSource& lines) {
  ASSIGN_OR_RETURN(const auto list, staging::find_entry(get_posix_archive(), path));
  return write_report_files({path}, [&](const LineHandler& on_line) -> Status {
    PathSet known_paths;
    RETURN_IF_ERROR(
        lines([&](const ReportLine& line) { pass_new_verified_line(line, known_paths, on_line); }));
    return list ? read_new_verified_lines(path, known_paths, on_line) : Status();
  });
}

}  // namespace

std::string get_file_path(const ReportLine& line) {
  return join_path(line.archive_directory, line.record.path);
}

bool is_withheld_result(const ReportLine& line) {
  return line.record.warning == staging::kWithheldResultWarning;
}

bool is_unsaved_result(const ReportLine& line) {
  return line.record.warning == staging::kUnsavedResultWarning;
}

Status update_result_list(const std::string& control_directory, const LineSource& lines) {
  ASSIGN_OR_RETURN(const auto directory,
                   staging::find_entry(get_posix_archive(), control_directory));
  return directory ? prepend_lines(get_result_list_path(control_directory), lines) : Status();
}

Status read_result_list(const std::string& control_directory, const LineHandler& on_line) {
  if (!has_result_list(control_directory)) return {};
  PathSet known_paths;
  return read_new_verified_lines(get_result_list_path(control_directory), known_paths, on_line);
}

bool has_result_list(const std::string& control_directory) {
  const std::string path = get_result_list_path(control_directory);
  return get_posix_archive().get_attributes(path).get_code() != ENOENT;
}

Status remove_result_list(const std::string& control_directory) {
  RETURN_IF_ERROR(staging::remove_tree(get_posix_archive(),
                                       staging::get_removal_directory(control_directory),
                                       EntryType::kDirectory));
  return staging::ignore_error(
      get_posix_archive().unlink_file(get_result_list_path(control_directory)), ENOENT);
}

std::string make_label_suffix(uint64_t job_id) {
  return fmt::format("-{:04x}", static_cast<uint16_t>(job_id >> 16));
}

Status reset_carried_lines(const std::string& report_path, AttemptIds ids) {
  const std::optional<std::string> path = find_carried_path(report_path);
  if (!path) return {};
  RETURN_IF_ERROR(record_earlier_reports(report_path, *path, ids));
  return write_carried_lines(*path, {});
}

Status update_carried_lines(const std::string& report_path, const std::string& earlier_path,
                            AttemptIds ids, const std::string& control_directory) {
  const std::optional<std::string> path = find_carried_path(report_path);
  if (!path) return {};
  ASSIGN_OR_RETURN(std::vector<std::string> sources,
                   find_attempt_reports(earlier_path, ids.earlier,
                                        resolve_path(earlier_path) == resolve_path(report_path)));
  const bool has_previous_reports = !sources.empty();
  // The reports may have moved together with the checkpoint.
  if (sources.empty() && has_own_carried_lines(report_path, ids.earlier)) {
    ASSIGN_OR_RETURN(sources, find_sources(report_path, true));
  }
  // The reports of the previous attempt are at least as new as the list, whose update may fail.
  if (has_result_list(control_directory)) {
    sources.insert(has_previous_reports ? sources.end() : sources.begin(),
                   get_result_list_path(control_directory));
  }
  RETURN_IF_ERROR(write_carried_lines(*path, sources));
  return record_earlier_reports(report_path, *path, ids);
}

Result<std::vector<std::string>> list_earlier_reports(const std::string& report_path) {
  const auto file = report_path.empty() ? std::nullopt : find_replaceable_path(report_path);
  if (!file) return std::vector<std::string>();
  return list_reports(report_path, *file + ".previous");
}

bool has_carried_lines(const std::string& report_path) {
  const std::optional<std::string> path = find_carried_path(report_path);
  std::error_code error;
  return path && std::filesystem::exists(*path, error);
}

bool has_own_carried_lines(const std::string& report_path, uint64_t owner_id) {
  if (!has_carried_lines(report_path)) return false;
  // Earlier releases wrote no index, or one without owners.
  bool has_owner = false;
  bool is_own = owner_id == 0;
  const Status status = staging::read_lines(get_posix_archive(),
                                            *find_carried_path(report_path) + kCarriedIndexSuffix,
                                            [&](std::string_view line) {
                                              has_owner |= line.starts_with(kOwnerPrefix);
                                              is_own |= line == format_owner(owner_id);
                                              return Status();
                                            });
  return is_own || !has_owner || !status;
}

Status prune_result_list(const std::string& control_directory) {
  const std::string path = get_result_list_path(control_directory);
  const Status status = write_report_files({path}, [&](const LineHandler& on_line) {
    PathSet known_paths;
    return read_new_verified_lines(path, known_paths, [&](const ReportLine& line) {
      if (get_posix_archive().get_attributes(get_file_path(line)).get_code() != ENOENT)
        on_line(line);
    });
  });
  // A full archive must not prevent the job.
  return staging::ignore_error(staging::ignore_error(status, ENOSPC), EDQUOT);
}

Status record_moved_results(const std::string& control_directory) {
  bool has_moved_result = false;
  RETURN_IF_ERROR(read_result_list(control_directory, [&](const ReportLine& line) {
    has_moved_result |= line.record.method == CopyMethod::kCarried;
  }));
  if (!has_moved_result) return {};
  return update_result_list(control_directory, [](const LineHandler&) { return Status(); });
}

Status relocate_lines(const std::string& report_path, const std::string& control_directory,
                      const std::map<std::string, std::string>& new_directories) {
  const std::optional<std::string> carried_path = find_carried_path(report_path);
  for (const std::string& path :
       {carried_path.value_or(""), get_result_list_path(control_directory)}) {
    if (path.empty() || get_posix_archive().get_attributes(path).get_code() == ENOENT) continue;
    RETURN_IF_ERROR(write_report_files({path}, [&](const LineHandler& on_line) -> Status {
      PathSet known_paths;
      for (ReportReader reader(path);;) {
        ASSIGN_OR_RETURN(std::optional<ReportLine> line, reader.read_line());
        if (!line) return {};
        const auto found = new_directories.find(line->archive_directory);
        if (found != new_directories.end() &&
            get_posix_archive().get_attributes(join_path(found->second, line->record.path)))
          line->archive_directory = found->second;
        pass_new_verified_line(*line, known_paths, on_line);
      }
    }));
  }
  return {};
}

Status retire_unneeded_result_lists(const StageOutPlan& plan) {
  auto checkpoints = std::views::filter(plan.transfers, &Transfer::is_checkpoint);
  for (const Transfer& checkpoint : checkpoints) {
    const staging::CheckpointDirectory directory(checkpoint.archive_directory, 0);
    ASSIGN_OR_RETURN(const auto manifest, directory.load_manifest(get_posix_archive()));
    if (!manifest || (!manifest->entries.empty() && !manifest->is_emptied)) return {};
  }
  for (const Transfer& checkpoint : checkpoints) {
    const std::string& directory = checkpoint.precopy_directory;
    // The list goes in any case, because the next job would take it for that of a failed attempt.
    if (!plan.scheduler_job_id.empty()) {
      std::ignore = get_posix_archive().rename_file(
          get_result_list_path(directory), join_path(directory, get_retired_list_name(plan)));
    }
    RETURN_IF_ERROR(remove_result_list(directory));
  }
  return {};
}

Status restore_retired_result_list(const StageOutPlan& plan, const std::string& control_directory) {
  Archive& archive = get_posix_archive();
  const auto handle_entry = [&](const ListedEntry& entry) {
    if (!entry.name.starts_with(kRetiredListPrefix)) return Status();
    const std::string path = join_path(control_directory, entry.name);
    // With an equal restart count, this is a later `mayfly run` of the same batch script.
    const bool is_requeued = entry.name.starts_with(get_retired_list_prefix(plan)) &&
                             entry.name != get_retired_list_name(plan);
    return is_requeued ? archive.rename_file(path, get_result_list_path(control_directory))
                       : archive.unlink_file(path);
  };
  return staging::ignore_error(staging::visit_entries(archive, control_directory, handle_entry),
                               ENOENT);
}

Status remove_carried_lines(const std::string& report_path) {
  const std::optional<std::string> path = find_carried_path(report_path);
  std::error_code error;
  if (!path || !std::filesystem::exists(*path, error)) return {};
  std::filesystem::remove(*path, error);
  if (!error) std::filesystem::remove(*path + kCarriedIndexSuffix, error);
  return error ? make_system_error(error.value(), fmt::format("cannot remove {:?}", *path))
               : Status();
}

Status read_with_carried_lines(const std::string& report_path, const std::string& control_directory,
                               const LineSource& lines, const LineHandler& on_line) {
  std::optional<std::string> path = find_carried_path(report_path);
  if (!path && !control_directory.empty()) path = get_result_list_path(control_directory);
  std::error_code error;
  if (!path || std::filesystem::file_size(*path, error) == 0 || error.value() == ENOENT) {
    return lines(on_line);
  }
  PathSet known_paths;
  RETURN_IF_ERROR(lines([&](const ReportLine& line) {
    known_paths.add_path(line);
    on_line(line);
  }));
  // The job's own lines are kept in any case.
  if (const Status status = read_new_verified_lines(*path, known_paths, on_line); !status) {
    on_line({get_parent_path(*path), make_failed_record(std::string(get_last_component(*path)),
                                                        EntryType::kRegular, status.get_error())});
  }
  return {};
}

Status add_carried_lines(const std::string& report_path, const std::string& control_directory,
                         const std::vector<ReportLine>& lines) {
  const auto read_lines = [&](const LineHandler& on_line) {
    for (const ReportLine& line : lines) on_line(line);
    return Status();
  };
  if (const std::optional<std::string> path = find_carried_path(report_path))
    RETURN_IF_ERROR(prepend_lines(*path, read_lines));
  return update_result_list(control_directory, read_lines);
}

}  // namespace mayfly
