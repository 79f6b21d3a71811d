#include "staging/checkpoint/previous_commit.h"

#include <sys/stat.h>

#include <set>

#include "staging/archive/archive_directories.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// `add_extended_files` reads two copies of this many bytes in one call.
constexpr uint64_t kMaxComparedSize = 64 * kMiB;

}  // namespace

PreviousCommit::PreviousCommit(std::string checkpoint_path, std::string fence)
    : checkpoint_path_(std::move(checkpoint_path)),
      path_(join_path(get_parent_path(fence), "previous")),
      pending_path_(path_ + "-pending"),
      fenced_path_(std::move(fence) + "/previous") {}

std::vector<ArchiveStep> PreviousCommit::plan_creation(const Manifest& committed,
                                                       const Manifest& next) const {
  std::string added_paths;
  std::set<std::string> files;
  std::set<std::string> directories = {""};
  for (const CommitOperation& operation : next.operations) {
    std::string path = operation.path;
    if (!operation.hidden_name.empty()) added_paths += path + '\0';
    const auto old = committed.entries.find(path);
    if (old == committed.entries.end()) continue;
    if (old->second.type != EntryType::kDirectory)
      path = get_parent_path(*files.insert(path).first);
    while (directories.insert(path).second) path = get_parent_path(path);
  }
  const std::string root = fenced_path_ + "/files";
  const auto create_directories = [=, this](Archive& archive, size_t) -> Status {
    RETURN_IF_ERROR(archive.make_directory(fenced_path_, S_IRWXU));
    for (const std::string& path : directories)
      RETURN_IF_ERROR(archive.make_directory(join_path(root, path), S_IRWXU));
    return write_text(archive, fenced_path_ + "/added", 0, added_paths);
  };
  const auto link_file = [this, root, paths = std::vector(files.begin(), files.end())](
                             Archive& archive, size_t index) {
    // An NFS server reports EEXIST for a retransmitted request that it has executed.
    return ignore_error(
        archive.make_link(join_path(checkpoint_path_, paths[index]), join_path(root, paths[index])),
        EEXIST);
  };
  const auto make_pending = [=, this](Archive& archive, size_t) -> Status {
    for (const std::string& path : directories)
      RETURN_IF_ERROR(archive.sync_directory(join_path(root, path), {}));
    RETURN_IF_ERROR(archive.sync_directory(fenced_path_, {}));
    RETURN_IF_ERROR(archive.rename_file(fenced_path_, pending_path_));
    return archive.sync_directory(get_parent_path(path_), {});
  };
  return {{1, create_directories}, {files.size(), link_file}, {1, make_pending}};
}

bool PreviousCommit::has_only_extensions(const Manifest& committed, const Manifest& next) {
  return std::ranges::all_of(next.operations, [&](const CommitOperation& operation) {
    const auto old = committed.entries.find(operation.path);
    const auto entry = next.entries.find(operation.path);
    if (old == committed.entries.end() || entry == next.entries.end()) return false;
    const ContentVersion& before = old->second.contents;
    const ContentVersion& after = entry->second.contents;
    return operation.type == EntryType::kRegular && before.file == after.file &&
           before.truncate_count == after.truncate_count && before.size < after.size &&
           before.size <= kMaxComparedSize;
  });
}

Status PreviousCommit::add_extended_files(Archive& archive, const Manifest& next) const {
  const std::string root = path_ + "/files";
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

Status PreviousCommit::publish_pending(Archive& archive) const {
  ASSIGN_OR_RETURN(const auto pending, find_entry(archive, pending_path_));
  if (!pending) return {};
  RETURN_IF_ERROR(remove_published(archive));
  return archive.rename_file(pending_path_, path_);
}

Status PreviousCommit::remove_pending(Archive& archive) const {
  RETURN_IF_ERROR(remove_tree(archive, fenced_path_, EntryType::kDirectory));
  return remove_directory(archive, pending_path_);
}

Status PreviousCommit::remove_directory(Archive& archive, const std::string& path) const {
  ASSIGN_OR_RETURN(const auto entry, find_entry(archive, path));
  if (!entry) return {};
  RETURN_IF_ERROR(remove_tree(archive, fenced_path_, EntryType::kDirectory));
  RETURN_IF_ERROR(archive.rename_file(path, fenced_path_));
  return remove_tree(archive, fenced_path_, EntryType::kDirectory);
}

}  // namespace mayfly::staging
