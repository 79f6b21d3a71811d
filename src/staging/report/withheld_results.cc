#include "staging/report/withheld_results.h"

#include <sys/stat.h>

#include <set>

#include "staging/archive/archive_directories.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/path_aliases.h"
#include "staging/archive/posix_archive.h"
#include "staging/precopy/precopy_recovery.h"
#include "staging/precopy/replaced_results.h"
#include "staging/report/carried_report.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/progress.h"
#include "staging/transfer/verified_copy.h"

namespace mayfly {
namespace {

constexpr size_t kMaxNamedResultCount = 16;

/// Gives the withheld copy of `line` the relative `path`, and returns its new line.
Result<ReportLine> publish_withheld_result(const Transfer& stage_out, const std::string& path,
                                           ReportLine line) {
  Archive& archive = get_posix_archive();
  const std::string final_path = join_path(stage_out.archive_directory, path);
  RETURN_IF_ERROR(staging::create_ancestors(archive, final_path));
  ASSIGN_OR_RETURN(const std::string warning,
                   staging::keep_replaced_result(archive, stage_out.archive_directory, final_path,
                                                 stage_out.replaced_directory + "-at-restart",
                                                 staging::kUnclosedFileWarning));
  RETURN_IF_ERROR(archive.rename_file(get_file_path(line), final_path));
  RETURN_IF_ERROR(archive.sync_directory(get_parent_path(final_path), {}));
  line.archive_directory = stage_out.archive_directory;
  line.record.path = path;
  line.record.warning = warning.empty() ? std::string(staging::kUnclosedFileWarning) : warning;
  return line;
}

/// `lines` are newest first. A copy that cannot be moved stays withheld, which fails the job.
void resolve_results_of(Transfer& stage_out, const std::vector<ReportLine>& lines,
                        std::vector<ReportLine>& published_lines) {
  std::set<std::string> published_paths;
  std::set<std::string> directories;
  for (const ReportLine& line : lines) {
    const std::optional<std::string> path = find_withheld_path(stage_out, line);
    if (!path) continue;
    const std::string copy_path = get_file_path(line);
    if (stage_out.filter.excludes_file(*path) || published_paths.contains(*path)) {
      std::ignore = dismiss_withheld_result(get_posix_archive(), stage_out, *path, copy_path);
    } else if (!stage_out.allows_unclosed(*path) || is_unsaved_result(line) ||
               std::ranges::count(stage_out.reserved_paths, *path) != 0) {
      directories.insert(copy_path.substr(0, copy_path.size() - path->size() - 1));
    } else if (const auto published = publish_withheld_result(stage_out, *path, line)) {
      published_lines.push_back(*published);
      published_paths.insert(*path);
    }
  }
  stage_out.withheld_directories.assign(directories.begin(), directories.end());
}

void dismiss_results_of(Transfer stage_out, std::string_view job_label,
                        const std::vector<ReportLine>& lines) {
  stage_out.replaced_directory =
      staging::get_replaced_directory(stage_out.archive_directory, job_label);
  for (const ReportLine& line : lines) {
    if (const std::optional<std::string> path = find_withheld_path(stage_out, line))
      std::ignore =
          dismiss_withheld_result(get_posix_archive(), stage_out, *path, get_file_path(line));
  }
}

}  // namespace

Status resolve_withheld_results(StageOutPlan& plan, const std::string& control_directory,
                                bool is_resumed) {
  std::vector<ReportLine> lines;
  RETURN_IF_ERROR(read_with_carried_lines(
      plan.report_paths.report, control_directory, [](const LineHandler&) { return Status(); },
      [&](const ReportLine& line) {
        if (is_withheld_result(line) || is_unsaved_result(line)) lines.push_back(line);
      }));
  std::vector<ReportLine> published_lines;
  for (Transfer& transfer : plan.transfers) {
    if (transfer.is_checkpoint) continue;
    if (is_resumed) {
      resolve_results_of(transfer, lines, published_lines);
    } else {
      dismiss_results_of(transfer, plan.policy.job_label, lines);
    }
  }
  if (published_lines.empty()) return {};
  return add_carried_lines(plan.report_paths.report, control_directory, published_lines);
}

std::optional<std::string> find_withheld_path(const Transfer& stage_out, const ReportLine& line) {
  if ((!is_withheld_result(line) && !is_unsaved_result(line)) ||
      (line.archive_directory != stage_out.archive_directory &&
       find_relative_path(line.archive_directory, stage_out.archive_directory) != ""))
    return std::nullopt;
  return staging::find_unpublished_path(line.record.path);
}

Status dismiss_withheld_result(Archive& archive, const Transfer& stage_out, const std::string& path,
                               const std::string& copy_path) {
  if (staging::is_placeholder_directory(get_parent_path(copy_path)))
    return staging::ignore_error(archive.unlink_file(copy_path), ENOENT);
  const std::string directory = stage_out.replaced_directory + "-unclosed";
  std::string kept_path = join_path(directory, path);
  // Several attempts may have left a copy.
  while (archive.get_attributes(kept_path)) kept_path += "~";
  RETURN_IF_ERROR(staging::create_root_directory(archive, directory, S_IRWXU));
  RETURN_IF_ERROR(staging::create_ancestors(archive, kept_path));
  return staging::ignore_error(archive.rename_file(copy_path, kept_path), ENOENT);
}

Status check_withheld_results(const std::string& report_path, const std::string& control_directory,
                              const LineSource& lines, absl::FunctionRef<void()> on_progress) {
  std::vector<std::string> paths;
  size_t result_count = 0;
  RETURN_IF_ERROR(
      read_with_carried_lines(report_path, control_directory, lines, [&](const ReportLine& line) {
        on_progress();
        if (is_withheld_result(line) && ++result_count <= kMaxNamedResultCount)
          paths.push_back(get_file_path(line));
      }));
  if (result_count == 0) return {};
  return make_error(kFileNotClosed,
                    "the archive lacks {} that an earlier attempt had not closed; move each "
                    "complete copy to its name and delete the others, or start the job with "
                    "--allow-unclosed or --exclude for them: {:?}{}",
                    format_count(result_count, "result"), fmt::join(paths, ", "),
                    result_count == paths.size() ? "" : ", ...");
}

}  // namespace mayfly
