#include "staging/checkpoint/kept_commits.h"

#include <sys/stat.h>

#include <set>

#include "staging/archive/archive_directories.h"
#include "staging/archive/archive_duplicate.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// `add_extended_files` reads two copies of this many bytes in one call.
constexpr uint64_t kMaxComparedSize = 64 * kMiB;

std::string get_files_path(const std::string& commit_path) { return commit_path + "/files"; }

/// The files of a kept commit that the commit of a later manifest replaces or removes.
struct ReplacedFiles {
  ReplacedFiles(const Manifest& kept, const Manifest& next) {
    for (const CommitOperation& operation : next.operations) {
      if (!kept.copies.contains(operation.path)) continue;
      paths.push_back(operation.path);
      for (std::string path = get_parent_path(operation.path); directories.insert(path).second;)
        path = get_parent_path(path);
    }
  }

  Status create_directories(Archive& archive, const std::string& root) const {
    for (const std::string& path : directories)
      RETURN_IF_ERROR(ignore_error(archive.make_directory(join_path(root, path), S_IRWXU), EEXIST));
    return {};
  }

  Status sync_directories(Archive& archive, const std::string& root) const {
    for (const std::string& path : directories)
      RETURN_IF_ERROR(archive.sync_directory(join_path(root, path), {}));
    return {};
  }

  std::vector<std::string> paths;
  std::set<std::string> directories = {""};
};

Status create_commit_directory(Archive& archive, const std::string& path, const Manifest& commit) {
  RETURN_IF_ERROR(remove_tree(archive, path, EntryType::kDirectory));
  RETURN_IF_ERROR(archive.make_directory(path, S_IRWXU));
  RETURN_IF_ERROR(archive.make_directory(get_files_path(path), S_IRWXU));
  return write_text(archive, path + "/manifest.jsonl", 0, format_manifest(commit));
}

Status rename_durably(Archive& archive, const std::string& directory, const std::string& new_path) {
  RETURN_IF_ERROR(archive.sync_directory(directory, {}));
  RETURN_IF_ERROR(archive.rename_file(directory, new_path));
  return archive.sync_directory(get_parent_path(new_path), {});
}

}  // namespace

Status link_or_copy_file(Archive& archive, const std::string& source, const std::string& target) {
  // An NFS server reports EEXIST for a retransmitted request that it has executed.
  if (ignore_error(archive.make_link(source, target), EEXIST)) return {};
  ASSIGN_OR_RETURN(const ArchiveAttributes attributes, archive.get_attributes(source));
  if (attributes.type == EntryType::kSymlink) {
    ASSIGN_OR_RETURN(const std::string symlink_target, archive.read_symlink(source));
    return archive.make_symlink(symlink_target, target);
  }
  for (const ArchiveStep& step : plan_duplicate(source, attributes, target)) {
    for (size_t index = 0; index < step.operation_count; ++index)
      RETURN_IF_ERROR(step.run_operation(archive, index));
  }
  return {};
}

KeptCommits::KeptCommits(std::string checkpoint_path, const std::string& fence)
    : checkpoint_path_(std::move(checkpoint_path)),
      control_directory_(get_parent_path(fence)),
      pending_path_(get_path(KeptCommit::kPrevious) + "-pending"),
      fenced_path_(fence + "/previous") {}

std::string KeptCommits::get_path(KeptCommit commit) const {
  return join_path(control_directory_, commit == KeptCommit::kPrevious ? "previous" : "last-clean");
}

Result<Manifest> KeptCommits::load_manifest(Archive& archive, KeptCommit commit) const {
  return read_manifest(archive, get_path(commit) + "/manifest.jsonl");
}

Result<std::string> KeptCommits::locate_file(Archive& archive, KeptCommit commit,
                                             const std::string& path) const {
  const std::string kept_path = join_path(get_files_path(get_path(commit)), path);
  ASSIGN_OR_RETURN(const auto entry, find_entry(archive, kept_path));
  return entry ? kept_path : join_path(checkpoint_path_, path);
}

std::vector<ArchiveStep> KeptCommits::plan_previous(const Manifest& committed,
                                                    const Manifest& next) const {
  const auto files = std::make_shared<const ReplacedFiles>(committed, next);
  const std::string root = get_files_path(fenced_path_);
  const auto create_directories = [=, this, &committed, &next](Archive& archive, size_t) -> Status {
    RETURN_IF_ERROR(create_commit_directory(archive, fenced_path_, committed));
    std::string added_paths;
    for (const CommitOperation& operation : next.operations) {
      if (!operation.hidden_name.empty()) added_paths += operation.path + '\0';
    }
    RETURN_IF_ERROR(write_text(archive, fenced_path_ + "/added", 0, added_paths));
    return files->create_directories(archive, root);
  };
  const auto link_file = [=, this](Archive& archive, size_t index) {
    const std::string& path = files->paths[index];
    return ignore_error(archive.make_link(join_path(checkpoint_path_, path), join_path(root, path)),
                        EEXIST);
  };
  const auto make_pending = [=, this](Archive& archive, size_t) -> Status {
    RETURN_IF_ERROR(files->sync_directories(archive, root));
    return rename_durably(archive, fenced_path_, pending_path_);
  };
  return {{1, create_directories}, {files->paths.size(), link_file}, {1, make_pending}};
}

Result<std::vector<ArchiveStep>> KeptCommits::plan_last_clean(Archive& archive,
                                                              const Manifest& committed,
                                                              const Manifest& next) const {
  const std::string path = get_path(KeptCommit::kLastClean);
  if (is_clean(committed.entries)) {
    RETURN_IF_ERROR(remove_directory(archive, path));
    RETURN_IF_ERROR(create_commit_directory(archive, fenced_path_, committed));
    RETURN_IF_ERROR(rename_durably(archive, fenced_path_, path));
  }
  const Result<Manifest> clean = load_manifest(archive, KeptCommit::kLastClean);
  if (clean.get_code() == ENOENT) return std::vector<ArchiveStep>();  // The user has deleted it.
  RETURN_IF_ERROR(clean);
  const auto files = std::make_shared<const ReplacedFiles>(*clean, next);
  const std::string root = get_files_path(path);
  RETURN_IF_ERROR(files->create_directories(archive, root));
  ASSIGN_OR_RETURN(std::vector<ArchiveStep> steps, plan_copies(archive, files->paths));
  // A file without a link has not been replaced since the clean commit.
  const auto keep_file = [=, this](Archive& archive, size_t index) -> Status {
    const std::string source = join_path(checkpoint_path_, files->paths[index]);
    const std::string target = join_path(root, files->paths[index]);
    ASSIGN_OR_RETURN(const auto kept, find_entry(archive, target));
    ASSIGN_OR_RETURN(const auto current, find_entry(archive, source));
    if (kept || !current || current->type == EntryType::kDirectory) return {};
    const std::string temporary_path = fmt::format("{}-{}", fenced_path_, index);
    RETURN_IF_ERROR(ignore_error(archive.unlink_file(temporary_path), ENOENT));
    RETURN_IF_ERROR(link_or_copy_file(archive, source, temporary_path));
    return archive.rename_file(temporary_path, target);
  };
  const auto sync_files = [=](Archive& archive, size_t) {
    return files->sync_directories(archive, root);
  };
  steps.insert(steps.end(), {{files->paths.size(), keep_file}, {1, sync_files}});
  return steps;
}

/// Returns the steps that add regular files to the last clean commit within the `ArchiveLimits`, or
/// none if the archive has hard links.
Result<std::vector<ArchiveStep>> KeptCommits::plan_copies(
    Archive& archive, const std::vector<std::string>& paths) const {
  const std::string commit_path = get_path(KeptCommit::kLastClean);
  const std::string temporary_path = fenced_path_ + "-copy";
  std::vector<ArchiveStep> steps;
  const Status link = archive.make_link(commit_path + "/manifest.jsonl", temporary_path);
  RETURN_IF_ERROR(ignore_error(archive.unlink_file(temporary_path), ENOENT));
  if (ignore_error(link, EEXIST)) return steps;
  for (const std::string& path : paths) {
    const std::string source = join_path(checkpoint_path_, path);
    const std::string target = join_path(get_files_path(commit_path), path);
    ASSIGN_OR_RETURN(const auto kept, find_entry(archive, target));
    ASSIGN_OR_RETURN(const auto current, find_entry(archive, source));
    if (kept || !current || current->type != EntryType::kRegular) continue;
    std::ranges::move(plan_duplicate(source, *current, temporary_path), std::back_inserter(steps));
    steps.push_back(
        {1, [=](Archive& archive, size_t) { return archive.rename_file(temporary_path, target); }});
  }
  return steps;
}

bool KeptCommits::has_only_extensions(const Manifest& committed, const Manifest& next) {
  return std::ranges::all_of(next.operations, [&](const CommitOperation& operation) {
    const auto old = committed.entries.find(operation.path);
    const auto entry = next.entries.find(operation.path);
    if (old == committed.entries.end() || entry == next.entries.end()) return false;
    const ContentVersion& before = old->second.contents;
    const ContentVersion& after = entry->second.contents;
    return operation.type == EntryType::kRegular && before.file == after.file &&
           before.truncate_count == after.truncate_count && before.size <= after.size &&
           before.size <= kMaxComparedSize;
  });
}

Status KeptCommits::add_extended_files(Archive& archive, const Manifest& next) const {
  const std::string root = get_files_path(get_path(KeptCommit::kPrevious));
  RETURN_IF_ERROR(archive.get_attributes(root));
  for (const CommitOperation& operation : next.operations) {
    const std::string path = join_path(checkpoint_path_, operation.path);
    ASSIGN_OR_RETURN(const ArchiveAttributes old, archive.get_attributes(path));
    ASSIGN_OR_RETURN(const uint64_t old_checksum, read_checksum(archive, path, old));
    ASSIGN_OR_RETURN(
        const uint64_t prefix_checksum,
        read_checksum(archive, join_path(get_parent_path(path), operation.hidden_name), old));
    if (old_checksum != prefix_checksum) return Error{EINVAL, "a file was overwritten"};
  }
  for (const CommitOperation& operation : next.operations) {
    const std::string path = join_path(root, operation.path);
    RETURN_IF_ERROR(create_ancestors(archive, path));
    RETURN_IF_ERROR(
        ignore_error(archive.make_link(join_path(checkpoint_path_, operation.path), path), EEXIST));
    RETURN_IF_ERROR(archive.sync_directory(get_parent_path(path), {}));
  }
  return {};
}

Status KeptCommits::publish_previous(Archive& archive) const {
  ASSIGN_OR_RETURN(const auto pending, find_entry(archive, pending_path_));
  if (!pending) return {};
  RETURN_IF_ERROR(remove_commit(archive, KeptCommit::kPrevious));
  return archive.rename_file(pending_path_, get_path(KeptCommit::kPrevious));
}

Status KeptCommits::remove_pending(Archive& archive) const {
  RETURN_IF_ERROR(remove_tree(archive, fenced_path_, EntryType::kDirectory));
  return remove_directory(archive, pending_path_);
}

Status KeptCommits::remove_directory(Archive& archive, const std::string& path) const {
  ASSIGN_OR_RETURN(const auto entry, find_entry(archive, path));
  if (!entry) return {};
  RETURN_IF_ERROR(remove_tree(archive, fenced_path_, EntryType::kDirectory));
  RETURN_IF_ERROR(archive.rename_file(path, fenced_path_));
  return remove_tree(archive, fenced_path_, EntryType::kDirectory);
}

}  // namespace mayfly::staging
