#include "staging/transfer/path_selection.h"

#include <algorithm>
#include <climits>
#include <filesystem>

#include "base/units.h"
#include "staging/report/report_reader.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr size_t kMaxPartBytes = 512 * kKiB;

/// Returns whether `filter` excludes the file of `record`, or a directory above it.
bool is_filtered_out(const PathFilter& filter, const FileRecord& record) {
  for (std::string path = record.path; !path.empty() && path != "/"; path = get_parent_path(path)) {
    if (filter.is_excluded(path, path != record.path || record.type == EntryType::kDirectory))
      return true;
  }
  return false;
}

}  // namespace

Status PathSelection::add_path(std::string_view path) {
  if (path.size() >= PATH_MAX) {
    return make_error(EINVAL, "a path of {} bytes exceeds the limit of {}", path.size(),
                      PATH_MAX - 1);
  }
  const std::vector<std::string> components = split_path(path);
  if (std::ranges::count(components, "..") != 0) {
    return make_error(EINVAL, "the path {:?} contains \"..\"", path);
  }
  paths_.insert(fmt::to_string(fmt::join(components, "/")));
  return {};
}

bool PathSelection::contains_path(std::string_view path) const {
  return paths_.contains(path) || (!path.empty() && contains_path(get_parent_path(path)));
}

std::vector<std::vector<std::string>> PathSelection::split_into_parts(
    const PathFilter& filter) const {
  const auto is_reached = [&](std::string path) {
    do {
      path = get_parent_path(path);
      if (!path.empty() && filter.is_excluded(path, true)) return false;
    } while (!paths_.contains(path));
    return true;
  };
  PathSelection nested;
  std::vector<std::vector<std::string>> parts;
  size_t part_bytes = kMaxPartBytes;
  for (const std::string& path : paths_) {
    if (!path.empty() && contains_path(get_parent_path(path))) {
      if (!is_reached(path)) nested.paths_.insert(path);
      continue;
    }
    if (part_bytes >= kMaxPartBytes) {
      parts.emplace_back();
      part_bytes = 0;
    }
    parts.back().push_back(path);
    part_bytes += sizeof(std::string) + path.size();
  }
  if (!nested.is_empty())
    std::ranges::move(nested.split_into_parts(filter), std::back_inserter(parts));
  return parts;
}

Result<PathSelection> read_file_list(const std::string& list_path, char delimiter) {
  LineReader reader("file list", list_path, delimiter);
  PathSelection selection;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string_view> line, reader.read_list_entry());
    if (!line) return selection;
    const Status status = selection.add_path(*line);
    if (!status) return reader.make_line_error(status.get_error().message);
  }
}

Status read_filter_rules(const std::string& list_path, bool is_include, PathFilter& filter) {
  LineReader reader("pattern list", list_path);
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string_view> line, reader.read_list_entry());
    if (!line) return {};
    // rsync takes the space literally, and the pattern then silently matches nothing.
    if (line->ends_with(' ') || line->ends_with('\t')) {
      return reader.make_line_error(fmt::format(
          "the pattern {:?} ends with white space; write \"[ ]\" to match a space", *line));
    }
    RETURN_IF_ERROR(filter.add_rule(is_include, *line));
  }
}

Result<PathSelection> select_failed_paths(const std::string& report_path,
                                          const Transfer& transfer) {
  if (std::error_code error; report_path == "-" || std::filesystem::is_other(report_path, error)) {
    return make_error(EINVAL, "the report {:?} is read twice, so it must be a regular file",
                      report_path);
  }
  ReportReader reader(report_path);
  PathSelection selection;
  const std::string filter_digest = transfer.filter.compute_digest();
  bool has_line = false;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<ReportLine> line, reader.read_line());
    if (!line) break;
    if (line->archive_directory != transfer.archive_directory) continue;
    has_line = true;
    const FileRecord& record = line->record;
    const bool lacks_sha256 =
        transfer.computes_sha256 && record.type == EntryType::kRegular && record.sha256.empty();
    if (record.marks_unfinished_job) continue;
    if (!record.error && !lacks_sha256) continue;
    if (record.filter_digest.empty()) {
      if (is_filtered_out(transfer.filter, record)) continue;
    } else if (record.filter_digest != filter_digest) {
      // The report does not name the files below it, so it could not say which are still missing.
      return make_error(
          EINVAL,
          "{:?} has failed with other --include and --exclude options; --retry needs the same",
          join_path(transfer.archive_directory, record.path));
    }
    RETURN_IF_ERROR(selection.add_path(record.path));
  }
  if (has_line) return selection;
  return make_error(EINVAL, "the report {:?} has no line for the archive directory {:?}",
                    report_path, transfer.archive_directory);
}

Status copy_unselected_lines(const std::string& report_path, const Transfer& transfer,
                             const PathSelection& selection, ReportWriter& writer) {
  ReportReader reader(report_path);
  std::string archive_directory;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<ReportLine> line, reader.read_line());
    if (!line) return {};
    if (std::exchange(archive_directory, line->archive_directory) != line->archive_directory) {
      writer.begin_transfer(archive_directory);
    }
    if (archive_directory != transfer.archive_directory || line->record.marks_unfinished_job ||
        !selection.contains_path(line->record.path)) {
      writer.add_event(line->record);
    }
  }
}

}  // namespace mayfly
