#include "staging/precopy/precopy_cleanup.h"

#include <set>

#include "staging/checkpoint/control_links.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/precopy_records.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

Status visit_hidden_entries(Archive& archive, const std::string& control_directory,
                            const std::string& directory,
                            absl::FunctionRef<Status(const ListedEntry&)> on_entry) {
  const std::string prefix = get_hidden_name_prefix(control_directory);
  const Status status = visit_entries(archive, directory, [&](const ListedEntry& entry) {
    return entry.name.starts_with(prefix) ? on_entry(entry) : Status();
  });
  return ignore_error(ignore_error(status, ENOENT), ENOTDIR);
}

}  // namespace

Status remove_hidden_entries(Archive& archive, const std::string& control_directory,
                             const std::string& directory) {
  bool has_removed_entry = false;
  RETURN_IF_ERROR(
      visit_hidden_entries(archive, control_directory, directory, [&](const ListedEntry& entry) {
        has_removed_entry = true;
        return remove_tree(archive, join_path(directory, entry.name), entry.type);
      }));
  return has_removed_entry ? archive.sync_directory(directory, {}) : Status();
}

Result<uint64_t> count_hidden_entries(Archive& archive, const std::string& control_directory,
                                      const std::string& directory) {
  uint64_t entry_count = 0;
  RETURN_IF_ERROR(
      visit_hidden_entries(archive, control_directory, directory, [&](const ListedEntry&) {
        ++entry_count;
        return Status();
      }));
  return entry_count;
}

Result<std::vector<std::string>> list_visible_locations(Archive& archive,
                                                        const std::string& precopy_directory) {
  ASSIGN_OR_RETURN(const std::vector<DirectoryRecord> records,
                   read_directory_records(archive, precopy_directory));
  const std::string parent = get_parent_path(precopy_directory);
  std::set<std::string> locations = {parent};
  for (const DirectoryRecord& record : records) {
    if (record.name.empty()) locations.insert(join_path(parent, record.location));
  }
  return std::vector(locations.begin(), locations.end());
}

Status remove_precopy_directory(Archive& archive, const std::string& precopy_directory) {
  unlink_from_checkpoints(archive, precopy_directory);
  // A recovery must find all journals or no job.
  RETURN_IF_ERROR(
      ignore_error(archive.unlink_file(join_path(precopy_directory, kJobFileName)), ENOENT));
  RETURN_IF_ERROR(ignore_error(archive.sync_directory(precopy_directory, {}), ENOENT));
  RETURN_IF_ERROR(remove_tree(archive, precopy_directory, EntryType::kDirectory));
  return archive.sync_directory(get_parent_path(precopy_directory), {});
}

}  // namespace mayfly::staging
