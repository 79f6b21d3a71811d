#include "staging/checkpoint/result_locations.h"

#include <filesystem>

#include "staging/archive/archive_files.h"
#include "staging/archive/path_aliases.h"
#include "staging/report/json_fields.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr std::string_view kFileName = "outputs.jsonl";

std::string get_relative_archive(const Transfer& stage_out, const std::string& control_directory) {
  return std::filesystem::path(resolve_path(stage_out.archive_directory))
      .lexically_relative(resolve_path(control_directory));
}

}  // namespace

Status write_result_locations(Archive& archive, const std::string& control_directory,
                              const StageOutPlan& plan) {
  std::string lines;
  for (const Transfer& stage_out : plan.transfers) {
    if (stage_out.is_checkpoint) continue;
    Json object{{"version", kFormatVersion}};
    set_path(object, "archive", stage_out.archive_directory);
    set_path(object, "relative_archive", get_relative_archive(stage_out, control_directory));
    lines += dump_json(object) + '\n';
  }
  return lines.empty() ? Status()
                       : replace_text(archive, join_path(control_directory, kFileName), lines);
}

Result<std::map<std::string, std::string>> find_moved_results(Archive& archive,
                                                              const std::string& control_directory,
                                                              const StageOutPlan& plan) {
  std::map<std::string, std::string> new_directories;
  const auto add_directory = [&](std::string_view line) -> Status {
    ASSIGN_OR_RETURN(const Json object, parse_object(line, kFormatVersion));
    ASSIGN_OR_RETURN(const std::string directory, get_path(object, "archive"));
    ASSIGN_OR_RETURN(const std::string relative_directory, get_path(object, "relative_archive"));
    for (const Transfer& stage_out : plan.transfers) {
      if (!stage_out.is_checkpoint &&
          get_relative_archive(stage_out, control_directory) == relative_directory &&
          find_relative_path(directory, stage_out.archive_directory) != "")
        new_directories[directory] = stage_out.archive_directory;
    }
    return {};
  };
  RETURN_IF_ERROR(ignore_error(
      read_lines(archive, join_path(control_directory, kFileName), add_directory), ENOENT));
  return new_directories;
}

}  // namespace mayfly::staging
