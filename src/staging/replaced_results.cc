#include "staging/replaced_results.h"

#include <sys/stat.h>

#include "staging/archive_directories.h"
#include "staging/archive_files.h"
#include "staging/path_aliases.h"
#include "staging/paths.h"

namespace mayfly::staging {
namespace {

/// An archive may round an mtime down to seconds.
bool is_copy_of(const ArchiveAttributes& copy, uint64_t size, int64_t mtime_ns) {
  const Duration mtime(mtime_ns);
  const Duration copy_mtime(copy.preserved.mtime_ns);
  return copy.size == size && copy_mtime <= mtime &&
         copy_mtime >= std::chrono::floor<std::chrono::seconds>(mtime);
}

/// Returns the paths from which the file that `transfer` copies to `path` may have been staged in.
std::vector<std::string> list_input_paths(const Transfer& transfer, const std::string& path) {
  const std::string relative_path = strip_directory(path, transfer.archive_directory);
  std::vector<std::string> store_paths{join_path(transfer.store_path, relative_path)};
  // The transfer may name a single file.
  if (relative_path == get_last_component(transfer.store_path))
    store_paths.push_back(transfer.store_path);
  std::vector<std::string> paths;
  for (const std::string& store_path : store_paths) {
    for (const StagedInput& input : transfer.inputs) {
      if (!is_path_within(store_path.substr(1), input.store_path.substr(1))) continue;
      paths.push_back(
          join_path(input.archive_directory, strip_directory(store_path, input.store_path)));
    }
  }
  return paths;
}

/// A copy may lack the mtime of its original. Larger files count as different, because one archive
/// call must not last long.
bool have_same_contents(Archive& archive, const std::string& first_path,
                        const ArchiveAttributes& first, const std::string& second_path,
                        const ArchiveAttributes& second) {
  constexpr uint64_t kMaxComparedSize = 256 * kMiB;
  if (first.type != second.type || first.size != second.size || first.size > kMaxComparedSize ||
      (first.type != EntryType::kRegular && first.type != EntryType::kSymlink))
    return false;
  const Result<uint64_t> first_checksum = read_checksum(archive, first_path, first);
  const Result<uint64_t> second_checksum = read_checksum(archive, second_path, second);
  return first_checksum && second_checksum && *first_checksum == *second_checksum;
}

/// Returns whether the lookup has shown that there is no file or symlink.
bool is_absent(const Result<ArchiveAttributes>& entry) {
  return entry ? entry->type == EntryType::kDirectory
               : entry.get_code() == ENOENT || entry.get_code() == ENOTDIR;
}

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
    transfer.inputs = planned.inputs;
  }
}

Result<bool> must_keep_result(Archive& archive, const Transfer& transfer, const std::string& path,
                              const Attributes& source) {
  if (transfer.replaced_directory.empty()) return false;
  const std::vector<std::string> input_paths = list_input_paths(transfer, path);
  bool must_keep = source.may_continue_file;
  if (input_paths.empty()) return must_keep;
  const Result<ArchiveAttributes> result = archive.get_attributes(path);
  if (is_absent(result)) return must_keep;
  RETURN_IF_ERROR(result);
  for (const std::string& input_path : input_paths) {
    const Result<ArchiveAttributes> input = archive.get_attributes(input_path);
    if (is_absent(input) ||
        (input && is_copy_of(*result, input->size, input->preserved.mtime_ns)) ||
        (input && have_same_contents(archive, path, *result, input_path, *input)))
      continue;
    must_keep = true;
    // A later ctime means that the user has replaced the input since. The times decide only which
    // of two regular files has the name.
    if (input && input->preserved.mtime_ns == source.mtime_ns &&
        (input->size == source.size || input->type == EntryType::kSymlink) &&
        result->preserved.mtime_ns > input->ctime_ns) {
      return make_error(
          EEXIST,
          "the resumed job has the unchanged input {:?}, and the archive a later "
          "version, which may be an earlier attempt's result; it stays until it is removed",
          input_path);
    }
  }
  return must_keep;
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

}  // namespace mayfly::staging
