#include "staging/checkpoint/input_history.h"

#include "staging/archive/archive_files.h"
#include "staging/archive/path_aliases.h"
#include "staging/report/json_fields.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr std::string_view kFileName = "inputs.jsonl";
/// Every call of a stage-out carries them.
constexpr size_t kMaxEarlierInputCount = 8;

}  // namespace

Result<std::vector<StagedInput>> add_earlier_inputs(Archive& archive,
                                                    const std::string& control_directory,
                                                    std::vector<StagedInput> inputs) {
  const size_t max_count = inputs.size() + kMaxEarlierInputCount;
  const auto add_input = [&](std::string_view line) -> Status {
    ASSIGN_OR_RETURN(const Json object, parse_object(line, kFormatVersion));
    StagedInput input{.is_of_earlier_attempt = true};
    ASSIGN_OR_RETURN(input.archive_directory, get_path(object, "archive"));
    ASSIGN_OR_RETURN(input.store_path, get_path(object, "store"));
    if (!input.store_path.starts_with('/'))
      return make_field_error(object, "store", "an absolute path");
    const bool is_known = std::ranges::any_of(inputs, [&](const StagedInput& other) {
      return other.store_path == input.store_path &&
             resolve_path(other.archive_directory) == input.archive_directory;
    });
    if (!is_known && inputs.size() < max_count) inputs.push_back(std::move(input));
    return {};
  };
  RETURN_IF_ERROR(ignore_error(
      read_lines(archive, join_path(control_directory, kFileName), add_input), ENOENT));
  return inputs;
}

Status write_input_history(Archive& archive, const std::string& control_directory,
                           const std::vector<StagedInput>& inputs) {
  const std::string path = join_path(control_directory, kFileName);
  if (inputs.empty()) return ignore_error(archive.unlink_file(path), ENOENT);
  std::string lines;
  for (const StagedInput& input : inputs) {
    Json object;
    // The user may select other input by changing a symlink.
    set_path(object, "archive", resolve_path(input.archive_directory));
    set_path(object, "store", input.store_path);
    object["version"] = kFormatVersion;
    lines += dump_json(object) + '\n';
  }
  return replace_text(archive, path, lines);
}

}  // namespace mayfly::staging
