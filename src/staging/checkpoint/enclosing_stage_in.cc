#include "staging/checkpoint/enclosing_stage_in.h"

#include <map>

#include "staging/archive/path_aliases.h"
#include "staging/precopy/hidden_names.h"
#include "staging/report/carried_report.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/progress.h"

namespace mayfly {
namespace {

/// Sizes, by path relative to the checkpoint's directory.
using FileSizes = std::map<std::string, uint64_t>;

/// Erases the `files` of the resolved `source` that an attempt of `checkpoint` has staged out.
Status erase_staged_out_files(const Transfer& checkpoint, const std::string& source,
                              FileSizes& files) {
  std::map<std::string, std::string> resolved_directories;
  const auto erase_file = [&](const ReportLine& line) {
    const auto [directory, is_new] = resolved_directories.try_emplace(line.archive_directory);
    if (is_new) directory->second = resolve_path(line.archive_directory);
    const std::string path = join_path(directory->second, line.record.path);
    if (!is_path_within(path.substr(1), source.substr(1))) return;
    const auto file = files.find(strip_directory(path, source));
    if (file != files.end() && file->second == line.record.size) files.erase(file);
  };
  return read_result_list(join_path(checkpoint.archive_directory, staging::kCheckpointControlName),
                          erase_file);
}

}  // namespace

std::optional<std::string> find_enclosed_checkpoint(const Transfer& stage_in,
                                                    const Transfer& checkpoint) {
  if (!checkpoint.is_checkpoint ||
      !is_path_within(checkpoint.store_path.substr(1), stage_in.store_path.substr(1)))
    return std::nullopt;
  std::string directory = strip_directory(checkpoint.store_path, stage_in.store_path);
  for (std::string path = directory; !path.empty(); path = get_parent_path(path)) {
    if (stage_in.filter.is_excluded(path, true)) return std::nullopt;
  }
  return directory;
}

Status exclude_enclosed_checkpoint(Transfer& stage_in, const Transfer& checkpoint,
                                   const std::vector<FileRecord>& files, bool is_restored) {
  std::string directory = strip_directory(checkpoint.store_path, stage_in.store_path);
  const std::string source = resolve_path(join_path(stage_in.archive_directory, directory));
  PathFilter::Subtree subtree{directory, checkpoint.filter.rules};
  FileSizes selected_files;
  for (const FileRecord& file : files) {
    if (file.path == directory) continue;
    const std::string path = strip_directory(file.path, directory);
    if (checkpoint.filter.excludes_file(path)) {
      subtree.has_unselected_entries = true;
    } else {
      selected_files[path] = file.size;
    }
  }
  // A first attempt may rely on the input's empty directories.
  if (selected_files.empty() && !is_restored) return {};
  stage_in.filter.excluded_subtrees.push_back(std::move(subtree));
  if (selected_files.empty() || find_relative_path(source, checkpoint.archive_directory) == "")
    return {};
  RETURN_IF_ERROR(erase_staged_out_files(checkpoint, source, selected_files));
  if (selected_files.empty()) return {};
  return make_error(kSuppliesCheckpointFiles,
                    "--stage-in {:?} supplies {} of --checkpoint {:?}, such as {:?}; add "
                    "`--exclude {:?}` after that --stage-in, and before the first start copy "
                    "initial files into {:?}",
                    stage_in.archive_directory, format_count(selected_files.size(), "file"),
                    checkpoint.store_path, join_path(source, selected_files.begin()->first),
                    "/" + directory, checkpoint.archive_directory);
}

}  // namespace mayfly
