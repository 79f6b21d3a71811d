#include "staging/precopy/replaced_results.h"

#include <sys/stat.h>

#include "staging/archive/archive_directories.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/path_aliases.h"
#include "staging/precopy/removal_records.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr const char* kDisplacedDirectorySuffix = "-type";

}  // namespace

std::string get_replaced_directory(std::string_view archive_directory, std::string_view job_label) {
  return fmt::format("{}/{}-replaced", join_path(archive_directory, kPartialDirectoryName),
                     job_label);
}

void inherit_result_protection(Transfer& transfer, const StageOutPlan& plan) {
  for (const Transfer& planned : plan.transfers) {
    if (planned.replaced_directory.empty() ||
        !are_directories_nested(transfer.archive_directory, planned.archive_directory))
      continue;
    const auto suffix = find_relative_path(transfer.archive_directory, planned.archive_directory);
    transfer.replaced_directory =
        suffix ? join_path(planned.replaced_directory, *suffix)
               : get_replaced_directory(transfer.archive_directory, plan.policy.job_label);
    transfer.result_directory =
        suffix ? join_path(planned.archive_directory, *suffix) : transfer.archive_directory;
    transfer.inputs = planned.inputs;
    if (!suffix) continue;
    for (const std::string& directory : planned.withheld_directories)
      transfer.withheld_directories.push_back(join_path(directory, *suffix));
  }
}

Result<std::string> keep_replaced_result(Archive& archive, const std::string& archive_directory,
                                         const std::string& path,
                                         const std::string& replaced_directory,
                                         std::string_view cause) {
  const std::string kept_path =
      join_path(replaced_directory, strip_directory(path, archive_directory));
  ASSIGN_OR_RETURN(const auto kept, find_entry(archive, kept_path));
  if (!kept) {
    ASSIGN_OR_RETURN(const auto existing, find_entry(archive, path));
    if (!existing || existing->type != EntryType::kRegular || existing->size == 0) return "";
    RETURN_IF_ERROR(create_root_directory(archive, replaced_directory, S_IRWXU));
    RETURN_IF_ERROR(create_ancestors(archive, kept_path));
    RETURN_IF_ERROR(archive.rename_file(path, kept_path));
    RETURN_IF_ERROR(archive.sync_directory(get_parent_path(kept_path), {}));
  }
  return fmt::format("{}; its earlier contents are in {:?}", cause, kept_path);
}

Status displace_removed_result(Archive& archive, const std::string& archive_directory,
                               const std::string& path, const std::string& replaced_directory) {
  const std::string directory = replaced_directory + kDisplacedDirectorySuffix;
  const std::string kept_path = join_path(directory, strip_directory(path, archive_directory));
  RETURN_IF_ERROR(create_root_directory(archive, directory, S_IRWXU));
  RETURN_IF_ERROR(create_ancestors(archive, kept_path));
  RETURN_IF_ERROR(archive.rename_file(path, kept_path));
  return archive.sync_directory(get_parent_path(kept_path), {});
}

Result<bool> displace_if_removed(Archive& archive, const Transfer& transfer,
                                 const std::string& path, bool needs_directory) {
  if (transfer.removal_directory.empty() || transfer.replaced_directory.empty()) return false;
  ASSIGN_OR_RETURN(const auto existing, find_entry(archive, path));
  if (!existing || (existing->type == EntryType::kDirectory) == needs_directory) return false;
  const std::string store_path =
      join_path(transfer.store_path, strip_directory(path, transfer.archive_directory));
  ASSIGN_OR_RETURN(
      const RemovalState state,
      RemovalRecords(archive, transfer.removal_directory).read_state(store_path, path, *existing));
  if (state != RemovalState::kCommitted) return false;
  RETURN_IF_ERROR(displace_removed_result(archive, transfer.archive_directory, path,
                                          transfer.replaced_directory));
  return true;
}

bool may_have_displaced_results(Archive& archive, const std::string& archive_directory) {
  bool is_found = false;
  const Status status = visit_entries(archive, join_path(archive_directory, kPartialDirectoryName),
                                      [&](const ListedEntry& entry) {
                                        is_found |= entry.name.ends_with(kDisplacedDirectorySuffix);
                                        return Status();
                                      });
  return is_found || !ignore_error(status, ENOENT);
}

}  // namespace mayfly::staging
