#include "staging/checkpoint/checkpoint_commit.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "base/planted_bug.h"
#include "staging/archive/archive_directories.h"
#include "staging/archive/temporary_name.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/precopy_cleanup.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr std::string_view kManifestName = "manifest.jsonl";
constexpr std::string_view kCommitPrefix = "commit-";
constexpr std::string_view kFencePrefix = "fence-";

/// For a reader that ignores the manifest, new files come before the marker, and removals last.
enum class Phase : uint8_t { kMakeWay, kDirectories, kFiles, kNewestFile, kMarkers, kRemove };

/// Returns whether `next` has an entry of another type at `path` or at one of its ancestors.
bool is_in_the_way(const Manifest& previous, const Manifest& next, std::string path) {
  for (; !path.empty(); path = get_parent_path(path)) {
    const auto found = next.entries.find(path);
    if (found == next.entries.end()) continue;
    const auto old = previous.entries.find(path);
    return old != previous.entries.end() && (old->second.type == EntryType::kDirectory) !=
                                                (found->second.type == EntryType::kDirectory);
  }
  return false;
}

/// Returns whether `path`, which is relative to `root`, is a directory and leads through no
/// symlink. When a commit is repeated, one of its later stages may have put a symlink there.
Result<bool> is_real_directory(Archive& archive, std::string root, const std::string& path) {
  for (const std::string& name : split_path(path)) {
    root = join_path(root, name);
    ASSIGN_OR_RETURN(const std::optional<ArchiveAttributes> entry, find_entry(archive, root));
    if (!entry || entry->type != EntryType::kDirectory) return false;
  }
  return true;
}

ArchiveStep make_single_step(std::function<Status(Archive&)> function) {
  return {1,
          [function = std::move(function)](Archive& archive, size_t) { return function(archive); }};
}

}  // namespace

void plan_operations(const Manifest& previous,
                     const std::map<std::string, std::string>& hidden_names,
                     const PathFilter& marker, Manifest& next) {
  // Within a phase, deeper entries are removed first, and deeper directories renamed last.
  std::map<std::pair<Phase, int64_t>, std::vector<CommitOperation>> stages;
  for (const auto& [path, entry] : previous.entries) {
    const bool must_make_way = is_in_the_way(previous, next, path);
    if (!must_make_way && next.entries.contains(path)) continue;
    const bool is_directory = entry.type == EntryType::kDirectory;
    stages[{must_make_way ? Phase::kMakeWay : Phase::kRemove, -std::ranges::count(path, '/')}]
        .push_back({.path = path,
                    .type = entry.type,
                    .removed_copy = is_directory ? ArchivedCopy() : previous.copies.at(path)});
  }
  const auto newest = std::ranges::max_element(hidden_names, {}, [&](const auto& item) {
    const SnapshotEntry& entry = next.entries.at(item.first);
    return std::tuple(entry.type != EntryType::kDirectory, entry.ctime_ns,
                      entry.attributes.mtime_ns);
  });
  for (const auto& [path, hidden_name] : hidden_names) {
    const EntryType type = next.entries.at(path).type;
    const Phase file_phase = marker.is_excluded(path, false) ? Phase::kMarkers
                             : path == newest->first         ? Phase::kNewestFile
                                                             : Phase::kFiles;
    stages[{type == EntryType::kDirectory ? Phase::kDirectories : file_phase,
            type == EntryType::kDirectory ? std::ranges::count(path, '/') : 0}]
        .push_back({.path = path, .type = type, .hidden_name = hidden_name});
  }
  uint32_t stage = 0;
  for (auto& [order, operations] : stages) {
    for (CommitOperation& operation : operations) {
      operation.stage = stage;
      next.operations.push_back(std::move(operation));
    }
    ++stage;
  }
}

CheckpointDirectory::CheckpointDirectory(std::string path, uint64_t writer_id)
    : path_(std::move(path)),
      control_directory_(join_path(path_, kCheckpointControlName)),
      fence_(fmt::format("{}/{}{:016x}", control_directory_, kFencePrefix, writer_id)),
      fenced_path_(fence_ + "/../..") {}

std::string CheckpointDirectory::get_commit_path(const Manifest& manifest) const {
  return fmt::format("{}/{}{:016x}-{}.jsonl", control_directory_, kCommitPrefix, manifest.owner,
                     manifest.generation);
}

Result<std::optional<Manifest>> CheckpointDirectory::load_manifest(Archive& archive) const {
  std::string name(kManifestName);
  const Status status = visit_entries(archive, control_directory_, [&](const ListedEntry& entry) {
    if (entry.name.starts_with(kCommitPrefix)) name = entry.name;
    return Status();
  });
  if (status.get_code() == ENOENT) return std::nullopt;
  RETURN_IF_ERROR(status);
  Result<Manifest> manifest = read_manifest(archive, join_path(control_directory_, name));
  if (name == kManifestName && manifest.get_code() == ENOENT) return std::nullopt;
  RETURN_IF_ERROR(manifest);
  if (name == kManifestName || is_bug_planted("checkpoint_forgets_commit")) {
    manifest->operations.clear();
  }
  if (name != kManifestName && manifest->operations.empty()) {
    RETURN_IF_ERROR(plan_application(*manifest).back().run_operation(archive, 0));
  }
  return *std::move(manifest);
}

Status CheckpointDirectory::create_fence(Archive& archive) const {
  Status status = ignore_error(archive.make_directory(fence_, S_IRWXU), EEXIST);
  if (status.get_code() != ENOSPC && status.get_code() != EDQUOT) return status;
  // The earlier writer's uncommitted files may fill the archive, and only a fence can remove them.
  RETURN_IF_ERROR(visit_entries(archive, control_directory_, [&](const ListedEntry& entry) {
    if (!status && entry.name.starts_with(kFencePrefix)) {
      status = archive.rename_file(join_path(control_directory_, entry.name), fence_);
    }
    return Status();
  }));
  return status;
}

Status CheckpointDirectory::remove_other_fences(Archive& archive) const {
  RETURN_IF_ERROR(visit_entries(archive, control_directory_, [&](const ListedEntry& entry) {
    const std::string path = join_path(control_directory_, entry.name);
    if (!entry.name.starts_with(kFencePrefix) || path == fence_ ||
        is_bug_planted("checkpoint_keeps_fences")) {
      return Status();
    }
    return remove_tree(archive, path, entry.type);
  }));
  RETURN_IF_ERROR(archive.sync_directory(fence_, {}));
  return archive.sync_directory(control_directory_, {});
}

Status CheckpointDirectory::remove_fence(Archive& archive) const {
  RETURN_IF_ERROR(remove_tree(archive, fence_, EntryType::kDirectory));
  return archive.sync_directory(control_directory_, {});
}

Status CheckpointDirectory::commit_manifest(Archive& archive, const Manifest& manifest) const {
  const std::string path = join_path(fence_, kManifestName);
  RETURN_IF_ERROR(ignore_error(archive.unlink_file(path), ENOENT));
  RETURN_IF_ERROR(write_text(archive, path, 0, format_manifest(manifest)));
  RETURN_IF_ERROR(archive.rename_file(path, get_commit_path(manifest)));
  return archive.sync_directory(control_directory_, {});
}

std::vector<ArchiveStep> CheckpointDirectory::plan_application(const Manifest& manifest) const {
  std::vector<ArchiveStep> steps;
  for (std::span rest(manifest.operations); !rest.empty();) {
    const auto end = std::ranges::upper_bound(rest, rest[0].stage, {}, &CommitOperation::stage);
    const std::span operations(rest.begin(), end);
    rest = rest.subspan(operations.size());
    std::set<std::string> parents;
    for (const CommitOperation& operation : operations) {
      parents.insert(get_parent_path(operation.path));
    }
    const auto make_parent_step = [&](auto function) -> ArchiveStep {
      return {parents.size(),
              [this, function, paths = std::vector(parents.begin(), parents.end())](
                  Archive& archive, size_t index) -> Status {
                ASSIGN_OR_RETURN(const bool is_real,
                                 is_real_directory(archive, path_, paths[index]));
                return is_real ? function(archive, join_path(path_, paths[index])) : Status();
              }};
    };
    steps.push_back(make_parent_step(make_directory_writable));
    steps.push_back({operations.size(), [=, this, &manifest](Archive& archive, size_t index) {
                       return apply_operation(archive, manifest, operations[index]);
                     }});
    steps.push_back(make_parent_step([](Archive& archive, const std::string& path) {
      return archive.sync_directory(path, {});
    }));
  }
  if (!manifest.operations.empty()) {
    steps.push_back(make_single_step(
        [this](Archive& archive) { return kept_commits_.publish_previous(archive); }));
  }
  if (is_clean(manifest.entries)) {
    steps.push_back(make_single_step([this](Archive& archive) {
      return kept_commits_.remove_commit(archive, KeptCommit::kLastClean);
    }));
  }
  steps.push_back(make_single_step([this, &manifest](Archive& archive) -> Status {
    RETURN_IF_ERROR(archive.rename_file(get_commit_path(manifest),
                                        join_path(control_directory_, kManifestName)));
    return archive.sync_directory(control_directory_, {});
  }));
  return steps;
}

Status CheckpointDirectory::apply_operation(Archive& archive, const Manifest& manifest,
                                            const CommitOperation& operation) const {
  if (operation.hidden_name.empty()) return remove_entry(archive, operation);
  const std::string path = join_path(path_, operation.path);
  const std::string hidden_path = join_path(get_parent_path(path), operation.hidden_name);
  Status status = archive.rename_file(hidden_path, path);
  const int code = status.get_code();
  if (code == EISDIR || code == ENOTDIR || code == ENOTEMPTY || code == EEXIST) {
    // What is in the way was never in the store, so it is kept.
    RETURN_IF_ERROR(
        archive.rename_file(path, fmt::format("{}.replaced-{}", path, manifest.generation)));
    status = archive.rename_file(hidden_path, path);
  }
  if (status.get_code() != ENOENT) return status;
  // An earlier application has done the rename, unless the hidden entry has been deleted.
  ASSIGN_OR_RETURN(const std::optional<ArchiveAttributes> entry, find_entry(archive, path));
  const auto copy = manifest.copies.find(operation.path);
  if (entry && (copy == manifest.copies.end() || entry->size == copy->second.size)) return {};
  return make_error(EBADMSG, "the committed entry {:?} is missing from the archive", path);
}

Status CheckpointDirectory::remove_entry(Archive& archive, const CommitOperation& operation) const {
  ASSIGN_OR_RETURN(const std::optional<ArchiveAttributes> entry,
                   find_entry(archive, join_path(path_, operation.path)));
  if (!entry || entry->type != operation.type) return {};
  ASSIGN_OR_RETURN(const bool has_real_parent,
                   is_real_directory(archive, path_, get_parent_path(operation.path)));
  if (!has_real_parent) return {};
  const std::string fenced_path = join_path(fenced_path_, operation.path);
  if (entry->type == EntryType::kDirectory) {
    Status status = archive.remove_directory(fenced_path);
    if (status.get_code() != ENOTEMPTY) return status;
    // An evicted node may have created a copy there. Entries that are not the job's keep it.
    RETURN_IF_ERROR(remove_hidden_entries(archive, control_directory_, fenced_path));
    return ignore_error(archive.remove_directory(fenced_path), ENOTEMPTY);
  }
  const ArchivedCopy& copy = operation.removed_copy;
  if (entry->size != copy.size || entry->preserved.mtime_ns != copy.mtime_ns) return {};
  // An NFS client resolves `fenced_path` in its cache, but only the server can execute a rename.
  const std::string removed_path =
      fmt::format("{}/removed-{:016x}", fence_, hash_name(operation.path));
  RETURN_IF_ERROR(archive.rename_file(join_path(path_, operation.path), removed_path));
  return archive.unlink_file(removed_path);
}

Status CheckpointDirectory::remove_uncommitted_entries(Archive& archive) const {
  for (std::vector<std::string> pending_paths = {""}; !pending_paths.empty();) {
    const std::string path = std::move(pending_paths.back());
    pending_paths.pop_back();
    ASSIGN_OR_RETURN(std::vector<std::string> subdirectories, clean_directory(archive, path));
    std::ranges::move(subdirectories, std::back_inserter(pending_paths));
  }
  return {};
}

Result<std::vector<std::string>> CheckpointDirectory::clean_directory(
    Archive& archive, const std::string& path) const {
  const std::string directory = join_path(fenced_path_, path);
  std::vector<std::string> subdirectories;
  if (path.empty()) {
    RETURN_IF_ERROR(kept_commits_.remove_pending(archive));
    // A kill during `update_result_list` leaves its temporary file.
    RETURN_IF_ERROR(visit_entries(archive, control_directory_, [&](const ListedEntry& entry) {
      if (!entry.name.ends_with(".tmp")) return Status();
      return ignore_error(archive.unlink_file(join_path(control_directory_, entry.name)), ENOENT);
    }));
  } else {
    // A nested checkpoint directory has hidden entries of its own, and another user's has none.
    const auto control = find_entry(archive, join_path(directory, kCheckpointControlName));
    if (control.get_code() == EACCES || (control && *control)) return subdirectories;
  }
  Status removal = remove_hidden_entries(archive, control_directory_, directory);
  if (removal.get_code() == EACCES && make_directory_writable(archive, directory)) {
    removal = remove_hidden_entries(archive, control_directory_, directory);
  }
  RETURN_IF_ERROR(removal);
  RETURN_IF_ERROR(visit_entries(archive, directory, [&](const ListedEntry& entry) {
    if (entry.type == EntryType::kDirectory && !is_hidden_name(entry.name))
      subdirectories.push_back(join_path(path, entry.name));
    return Status();
  }));
  return subdirectories;
}

}  // namespace mayfly::staging
