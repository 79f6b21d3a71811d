#include "staging/checkpoint/checkpoint_inputs.h"

#include <absl/strings/escaping.h>

#include "staging/archive/archive_files.h"
#include "staging/archive/path_aliases.h"
#include "staging/archive/posix_archive.h"
#include "staging/archive/temporary_name.h"
#include "staging/precopy/hidden_names.h"
#include "staging/report/carried_report.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using std::filesystem::file_type;

constexpr std::string_view kListingPrefix = "input-paths-";
/// Every call of the stage-in carries its filter.
constexpr size_t kMaxFilterPathBytes = 32 * kKiB;

bool fits_into_filter(const std::vector<std::string>& paths) {
  size_t byte_count = 0;
  for (const std::string& path : paths) byte_count += path.size();
  return byte_count <= kMaxFilterPathBytes;
}

std::string make_listing_name(uint64_t digest) {
  return fmt::format("{}{:016x}", kListingPrefix, digest);
}

file_type get_file_type(const std::string& path) {
  std::error_code error;
  return std::filesystem::symlink_status(path, error).type();
}

}  // namespace

Result<CheckpointInputs> CheckpointInputs::list_inputs(Transfer checkpoint,
                                                       const std::vector<Transfer>& stage_ins,
                                                       const RemoteLister& list_remotely) {
  CheckpointInputs inputs(checkpoint);
  for (size_t index = 0; index < stage_ins.size(); ++index) {
    const Transfer& stage_in = stage_ins[index];
    if (!is_path_within(checkpoint.store_path.substr(1), stage_in.store_path.substr(1))) continue;
    Input input{index, strip_directory(checkpoint.store_path, stage_in.store_path)};
    input.directory = resolve_path(join_path(stage_in.archive_directory, input.prefix));
    input.seed =
        staging::hash_name(stage_in.filter.compute_digest() + checkpoint.filter.compute_digest());
    if (!inputs.list_entries(stage_in, input)) return CheckpointInputs(std::move(checkpoint));
    if (input.entries.empty() && list_remotely) {
      ASSIGN_OR_RETURN(const std::vector<std::string> paths, list_remotely(stage_in, input.prefix));
      for (const std::string& path : paths) inputs.add_remote_file(stage_in, input, path);
    }
    inputs.inputs_.push_back(std::move(input));
  }
  return inputs;
}

/// Returns the digest of `track_empty_input` under the present rules. It has no listing.
uint64_t CheckpointInputs::compute_empty_digest() const {
  uint64_t digest = 0;
  for (const Input& input : inputs_) digest += input.seed;
  return digest;
}

void CheckpointInputs::track_empty_input(const std::vector<Transfer>& stage_outs) {
  for (const Transfer& stage_out : stage_outs) {
    for (const Input& input : inputs_) {
      if (!stage_out.is_checkpoint &&
          find_relative_path(input.directory, stage_out.archive_directory))
        is_in_place_ = true;
    }
  }
  if (is_in_place_ && digest_ == 0) digest_ = compute_empty_digest();
}

/// Returns whether both `stage_in` and the checkpoint select `path`.
bool CheckpointInputs::add_entry(const Transfer& stage_in, Input& input, const std::string& path,
                                 bool is_directory) {
  if (staging::is_hidden_name(get_last_component(path)) ||
      stage_in.filter.is_excluded(join_path(input.prefix, path), is_directory))
    return false;
  if (checkpoint_.filter.is_excluded(path, is_directory)) {
    input.has_unselected_entries = true;
    return false;
  }
  if (input.entries.emplace(path, is_directory).second)
    digest_ += staging::hash_name(path, input.seed);
  return true;
}

bool CheckpointInputs::list_entries(const Transfer& stage_in, Input& input) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(input.directory, error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string path = strip_directory(entry->path().native(), input.directory);
    std::error_code type_error;
    const bool is_directory = !entry->is_symlink(type_error) && entry->is_directory(type_error);
    if (!add_entry(stage_in, input, path, is_directory)) entry.disable_recursion_pending();
  }
  return !error || error.value() == ENOENT;
}

void CheckpointInputs::add_remote_file(const Transfer& stage_in, Input& input,
                                       const std::string& path) {
  std::string entry;
  for (const std::string& name : split_path(path)) {
    entry = join_path(entry, name);
    if (!add_entry(stage_in, input, entry, entry != path)) return;
  }
}

std::string CheckpointInputs::get_control_directory() const {
  return join_path(checkpoint_.archive_directory, staging::kCheckpointControlName);
}

/// Returns the entries whose paths the restore needs for a directory if they are none, and the
/// reverse. It could not replace them.
std::vector<std::string> CheckpointInputs::list_replaced_entries(
    const Input& input, const std::optional<staging::Manifest>& manifest) const {
  std::vector<std::string> paths;
  for (const auto& [path, is_directory] : input.entries) {
    if (manifest) {
      const auto entry = manifest->entries.find(path);
      if (entry == manifest->entries.end() ||
          (entry->second.type == EntryType::kDirectory) == is_directory)
        continue;
    }
    const file_type type = get_file_type(join_path(checkpoint_.archive_directory, path));
    if (is_directory ? type == file_type::regular || type == file_type::symlink
                     : type == file_type::directory)
      paths.push_back(path);
  }
  return paths;
}

/// Returns absolute paths.
Result<std::set<std::string>> CheckpointInputs::read_listing(const std::string& name) const {
  std::set<std::string> paths;
  RETURN_IF_ERROR(staging::read_lines(get_posix_archive(), join_path(get_control_directory(), name),
                                      [&](std::string_view line) -> Status {
                                        std::string path;
                                        if (!absl::CUnescape(std::string(line), &path))
                                          return Error{EINVAL, "invalid escape sequence"};
                                        paths.insert(std::move(path));
                                        return {};
                                      }));
  return paths;
}

/// Fails if the checkpoint lacks an input that an earlier job may have had. Only the manifest says
/// whether that job has removed it, or the commit precedes it.
Status CheckpointInputs::check_unaccounted_inputs() const {
  std::set<std::string> listed_paths;
  const auto add_listing = [&](const ListedEntry& entry) -> Status {
    if (!entry.name.starts_with(kListingPrefix) || entry.name.ends_with(".new")) return {};
    ASSIGN_OR_RETURN(std::set<std::string> paths, read_listing(entry.name));
    listed_paths.merge(paths);
    return {};
  };
  RETURN_IF_ERROR(staging::ignore_error(
      staging::visit_entries(get_posix_archive(), get_control_directory(), add_listing), ENOENT));
  if (listed_paths.empty()) return {};
  for (const Input& input : inputs_) {
    std::set<std::string> restored_directories = {""};
    for (const auto& [path, is_directory] : input.entries) {
      if (!restored_directories.contains(get_parent_path(path))) continue;
      const file_type type = get_file_type(join_path(checkpoint_.archive_directory, path));
      if (type == file_type::directory) restored_directories.insert(path);
      const std::string input_path = join_path(input.directory, path);
      // No listing has the files that the last job has staged out into the input.
      if (type != file_type::not_found || !(is_in_place_ || listed_paths.contains(input_path)))
        continue;
      return make_error(
          EINVAL,
          "the checkpoint {:?} has no manifest, and lacks the input {:?}, which a job "
          "may have removed; move such files out of the input, or delete {:?} to "
          "stage them all in",
          checkpoint_.archive_directory, input_path,
          join_path(get_control_directory(), fmt::format("{}*", kListingPrefix)));
    }
  }
  return {};
}

/// Lists the entries that `known_paths` lacks.
Status CheckpointInputs::write_listing(const std::string& name,
                                       const std::set<std::string>& known_paths) const {
  std::string lines;
  for (const Input& input : inputs_) {
    for (const auto& [relative_path, is_directory] : input.entries) {
      const std::string path = join_path(input.directory, relative_path);
      if (!known_paths.contains(path)) lines += absl::CEscape(path) + '\n';
    }
  }
  if (lines.empty()) return {};
  Archive& archive = get_posix_archive();
  RETURN_IF_ERROR(staging::replace_text(archive, join_path(get_control_directory(), name), lines));
  return archive.sync_directory(get_control_directory(), {});
}

/// Returns the digest that the absolute `paths` have under the present rules.
uint64_t CheckpointInputs::compute_digest(const std::set<std::string>& paths) const {
  uint64_t digest = 0;
  for (const Input& input : inputs_) {
    for (const std::string& path : paths) {
      if (is_path_within(path.substr(1), input.directory.substr(1)))
        digest += staging::hash_name(strip_directory(path, input.directory), input.seed);
    }
  }
  return digest;
}

/// A stage-out to the input's directory leaves files there that no commit may have had. It also
/// publishes those that the user has added, so each attempt lists them before it can do that.
Status CheckpointInputs::add_published_paths(std::set<std::string>& paths) {
  const std::string added_name = make_listing_name(restored_digest_) + "-added";
  Result<std::set<std::string>> added_paths = read_listing(added_name);
  if (added_paths.get_code() == ENOENT) added_paths = std::set<std::string>();
  RETURN_IF_ERROR(added_paths);
  std::map<std::string, std::string> resolved_directories;
  const auto add_path = [&](const ReportLine& line) {
    const auto [directory, is_new] = resolved_directories.try_emplace(line.archive_directory);
    if (is_new) directory->second = resolve_path(line.archive_directory);
    const std::string path = join_path(directory->second, line.record.path);
    for (Input& input : inputs_) {
      if (!is_path_within(path.substr(1), input.directory.substr(1))) continue;
      input.is_overwritten = true;
      if (paths.contains(path) || added_paths->contains(path)) continue;
      // The user may have replaced the file.
      const Result<ArchiveAttributes> file = get_posix_archive().get_attributes(path);
      if (!file || file->size == line.record.size) paths.insert(path);
    }
  };
  RETURN_IF_ERROR(read_result_list(get_control_directory(), add_path));
  return write_listing(added_name, paths);
}

/// Returns paths that cover the entries of `input` which `known_paths` lacks, and no others.
std::vector<std::string> CheckpointInputs::list_added_paths(
    const Input& input, const std::set<std::string>& known_paths) {
  std::set<std::string> known_directories = {""};  // They have a known entry.
  std::vector<std::string> added_entries;
  for (const auto& [path, is_directory] : input.entries) {
    if (known_paths.contains(join_path(input.directory, path))) {
      std::string directory = is_directory ? path : get_parent_path(path);
      while (known_directories.insert(directory).second) directory = get_parent_path(directory);
    } else if (!is_directory || !input.is_overwritten) {  // No report lists a directory.
      added_entries.push_back(path);
    }
  }
  std::set<std::string> paths;
  for (std::string& path : added_entries) {
    if (known_directories.contains(path)) continue;
    while (!known_directories.contains(get_parent_path(path))) path = get_parent_path(path);
    paths.insert(path);
  }
  return {paths.begin(), paths.end()};
}

/// Excludes those of `known_paths` that the commit lacks. The restore replaces the others.
Status CheckpointInputs::exclude_removed_paths(PathFilter& filter, const Input& input,
                                               const std::set<std::string>& known_paths,
                                               const staging::Manifest& manifest) const {
  std::set<std::string> needed_paths = {""};
  for (const auto& [path, is_directory] : input.entries) {
    if (!manifest.entries.contains(path) && !manifest.omitted_paths.contains(path) &&
        known_paths.contains(join_path(input.directory, path)) &&
        !(is_directory && input.has_unselected_entries))
      continue;
    for (std::string needed = path; needed_paths.insert(needed).second;)
      needed = get_parent_path(needed);
  }
  for (const auto& [path, is_directory] : input.entries) {
    if (!needed_paths.contains(path) && needed_paths.contains(get_parent_path(path)))
      filter.excluded_paths.push_back(join_path(input.prefix, path));
  }
  if (fits_into_filter(filter.excluded_paths)) return {};
  return make_error(E2BIG,
                    "the paths that were added to {:?} and those that the checkpoint {:?} has "
                    "removed each exceed {} bytes; move the added ones into the checkpoint",
                    input.directory, checkpoint_.archive_directory, kMaxFilterPathBytes);
}

Status CheckpointInputs::exclude_restored_files(std::vector<Transfer>& stage_ins,
                                                const std::optional<staging::Manifest>& manifest) {
  for (const Input& input : inputs_) {
    for (const std::string& path : list_replaced_entries(input, manifest))
      stage_ins[input.stage_in_index].filter.excluded_paths.push_back(
          join_path(input.prefix, path));
  }
  if (!manifest) return check_unaccounted_inputs();
  if (digest_ == 0 || manifest->input_digest == 0) return {};
  // An in-place input may have the generation that a failed attempt has staged out.
  if (manifest->is_emptied && !is_in_place_) return {};
  // The recovery has found all committed files or none. Without them the job starts afresh.
  if (!manifest->copies.empty() &&
      get_file_type(join_path(checkpoint_.archive_directory, manifest->copies.begin()->first)) ==
          file_type::not_found)
    return {};
  restored_digest_ = manifest->input_digest;
  std::set<std::string> known_paths;
  if (restored_digest_ == compute_empty_digest()) {
    RETURN_IF_ERROR(add_published_paths(known_paths));
  } else if (restored_digest_ != digest_) {
    Result<std::set<std::string>> listing = read_listing(make_listing_name(restored_digest_));
    // The commit may lack an input because its job never had that.
    if (listing.get_code() == ENOENT) return {};
    ASSIGN_OR_RETURN(known_paths, std::move(listing));
    // Under other rules, the listing lacks some input that the job has staged out unchanged.
    if (compute_digest(known_paths) == restored_digest_)
      RETURN_IF_ERROR(add_published_paths(known_paths));
  }
  for (const Input& input : inputs_) {
    auto paths = restored_digest_ == digest_ ? std::vector<std::string>()
                                             : list_added_paths(input, known_paths);
    PathFilter& filter = stage_ins[input.stage_in_index].filter;
    if (!fits_into_filter(paths)) {
      RETURN_IF_ERROR(exclude_removed_paths(filter, input, known_paths, *manifest));
      continue;
    }
    for (const std::string& path : manifest->omitted_paths) {
      const auto entry = input.entries.find(path);
      if (entry != input.entries.end() && !entry->second) paths.push_back(path);
    }
    filter.excluded_subtrees.push_back(
        {input.prefix, checkpoint_.filter.rules, std::move(paths), input.has_unselected_entries});
  }
  return {};
}

Status CheckpointInputs::save_listing() const {
  if (digest_ == 0) return {};
  Archive& archive = get_posix_archive();
  const std::string directory = get_control_directory();
  RETURN_IF_ERROR(staging::visit_entries(archive, directory, [&](const ListedEntry& entry) {
    if (!entry.name.starts_with(kListingPrefix) ||
        entry.name.starts_with(make_listing_name(restored_digest_)))
      return Status();
    return archive.unlink_file(join_path(directory, entry.name));
  }));
  return write_listing(make_listing_name(digest_), {});
}

}  // namespace mayfly
