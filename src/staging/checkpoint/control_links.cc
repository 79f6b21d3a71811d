#include "staging/checkpoint/control_links.h"

#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"
#include "staging/report/json_fields.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr std::string_view kLinkPrefix = "link-";

std::string get_link_path(const std::string& directory, std::string_view target_key) {
  return fmt::format("{}/{}{:016x}.jsonl", directory, kLinkPrefix, hash_name(target_key));
}

Status write_link(Archive& archive, const std::string& path, const std::string& target) {
  const std::string directory = get_parent_path(path);
  Json object{{"version", kFormatVersion}};
  set_path(object, "target", target);
  set_path(object, "relative_target", std::filesystem::path(target).lexically_relative(directory));
  const std::string line = dump_json(object) + '\n';
  ASSIGN_OR_RETURN(const auto existing, find_entry(archive, path));
  if (!existing || existing->size != line.size()) {
    if (existing) RETURN_IF_ERROR(archive.unlink_file(path));
    RETURN_IF_ERROR(write_text(archive, path, 0, line));
  }
  return archive.sync_directory(directory, {});
}

}  // namespace

Status link_control_directories(Archive& archive, const std::string& checkpoint_control_directory,
                                const std::string& precopy_directory) {
  RETURN_IF_ERROR(write_link(archive,
                             get_link_path(precopy_directory, checkpoint_control_directory),
                             checkpoint_control_directory));
  return write_link(
      archive, get_link_path(checkpoint_control_directory, get_last_component(precopy_directory)),
      precopy_directory);
}

Result<std::vector<ControlLink>> read_control_links(Archive& archive,
                                                    const std::string& control_directory) {
  std::vector<ControlLink> links;
  RETURN_IF_ERROR(visit_entries(archive, control_directory, [&](const ListedEntry& entry) {
    if (!entry.name.starts_with(kLinkPrefix)) return Status();
    const std::string path = join_path(control_directory, entry.name);
    return read_lines(archive, path, [&](std::string_view line) -> Status {
      ASSIGN_OR_RETURN(const Json object, parse_object(line, kFormatVersion));
      ControlLink& link = links.emplace_back(path);
      ASSIGN_OR_RETURN(link.target, get_path(object, "target"));
      ASSIGN_OR_RETURN(const std::string relative_target, get_path(object, "relative_target"));
      const std::string moved_target =
          std::filesystem::path(join_path(control_directory, relative_target)).lexically_normal();
      // In a copy of the whole tree, the copy's directory is the right one.
      for (const std::string& target : {moved_target, link.target}) {
        if (!link.found_target && archive.get_attributes(target)) link.found_target = target;
      }
      return {};
    });
  }));
  return links;
}

void unlink_from_checkpoints(Archive& archive, const std::string& precopy_directory) {
  const Result<std::vector<ControlLink>> links = read_control_links(archive, precopy_directory);
  if (!links) return;
  for (const ControlLink& link : *links) {
    if (link.found_target && archive.unlink_file(get_link_path(
                                 *link.found_target, get_last_component(precopy_directory)))) {
      std::ignore = archive.sync_directory(*link.found_target, {});
    }
  }
}

}  // namespace mayfly::staging
