#include "checker/namespace_model.h"

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include "cluster/placement/layout.h"

namespace mayfly::checker {

using enum OperationKind;

struct NamespaceModel::Footprint {
  absl::InlinedVector<EntryKey, 2> keys;
  absl::InlinedVector<FileId, 2> named_directories;  ///< Those that `keys` name, or will name.
  absl::InlinedVector<FileId, 2> counted_files;  ///< Those whose link count it changes or reads.

  bool has_file_of(const Footprint& other) const {
    return absl::c_any_of(counted_files, [&](FileId file) {
      return file != FileId{} && absl::c_linear_search(other.counted_files, file);
    });
  }

  bool has_key_of(const Footprint& other) const {
    return absl::c_any_of(keys, [&](EntryKey key) {
      return absl::c_linear_search(other.keys, key) ||
             absl::c_linear_search(other.named_directories, key.directory);
    });
  }
};

NamespaceModel::Effect NamespaceModel::apply_operation(const Operation& operation) {
  if (!operation.is_on_entry()) {
    const auto& attributes = operation.attributes;
    const uint32_t link_count = attributes && attributes->is_linked ? attributes->link_count : 0;
    return count_names(operation.file) == link_count ? Effect::kNone : Effect::kImpossible;
  }
  const std::vector<int> errors = get_errors(operation);
  if (!operation.is_indeterminate() && operation.error != 0) {
    return absl::c_linear_search(errors, operation.error) ? Effect::kNone : Effect::kImpossible;
  }
  if (!errors.empty()) return Effect::kImpossible;
  switch (operation.kind) {
    case kLookUp:
      return observe_inode(operation);
    case kCreate:
      if (find_inode(operation.entry)) return observe_inode(operation);
      return store_inode(operation, FileType::kRegular);
    case kMakeDirectory:
      return store_inode(operation, FileType::kDirectory);
    case kMakeSymlink:
      return store_inode(operation, FileType::kSymlink);
    case kMakeLink:
      entries_[operation.entry] = *find_inode(*find_name(operation.file));
      return Effect::kChanged;
    case kRename:
      if (operation.entry == operation.new_entry) return Effect::kNone;
      // The search applies a `kNone` at once, but this rename could have an effect a little later.
      if (are_same_file(operation.entry, operation.new_entry)) return Effect::kChanged;
      entries_.insert_or_assign(operation.new_entry, Inode(*find_inode(operation.entry)));
      [[fallthrough]];
    default:
      entries_.erase(operation.entry);
      return Effect::kChanged;
  }
}

bool NamespaceModel::are_dependent(const Operation& first, const Operation& second) const {
  const Footprint left = get_footprint(first);
  const Footprint right = get_footprint(second);
  // Any two moves of directories can together form a cycle.
  return left.has_key_of(right) || right.has_key_of(left) || left.has_file_of(right) ||
         (!left.named_directories.empty() && !right.named_directories.empty());
}

const NamespaceModel::Inode* NamespaceModel::find_inode(EntryKey key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

std::optional<EntryKey> NamespaceModel::find_name(FileId file) const {
  for (const auto& [key, inode] : entries_) {
    if (inode.id == file) return key;
  }
  return std::nullopt;
}

uint32_t NamespaceModel::count_names(FileId file) const {
  if (file == kRootDirectory) return 1;
  return absl::c_count_if(entries_, [&](const auto& entry) { return entry.second.id == file; });
}

bool NamespaceModel::are_same_file(EntryKey first, EntryKey second) const {
  const Inode* left = find_inode(first);
  const Inode* right = find_inode(second);
  return left && right && left->id != FileId{} && left->id == right->id;
}

bool NamespaceModel::has_entries(FileId directory) const {
  const auto first = entries_.lower_bound({directory, 0});
  return first != entries_.end() && first->first.directory == directory;
}

bool NamespaceModel::is_in_subtree(FileId directory, FileId subtree_root) const {
  if (directory == subtree_root) return true;
  const std::optional<EntryKey> name = find_name(directory);
  return name && is_in_subtree(name->directory, subtree_root);
}

bool NamespaceModel::identifies_directory(const Operation& operation) const {
  return operation.kind == kLookUp && operation.attributes &&
         operation.attributes->type == FileType::kDirectory && !used_ids_.contains(operation.file);
}

std::vector<int> NamespaceModel::get_errors(const Operation& operation) const {
  if (is_removed(operation.entry.directory)) return {ENOENT, ESTALE};
  if (operation.kind == kRename) return get_rename_errors(operation);
  const bool creates = operation.kind == kCreate || operation.kind == kMakeDirectory ||
                       operation.kind == kMakeSymlink;
  const Inode* inode = find_inode(operation.entry);
  if (operation.kind == kMakeLink) {
    std::vector<int> errors;
    if (inode) errors.push_back(EEXIST);
    if (is_removed(operation.file)) errors.push_back(ESTALE);
    return errors;
  }
  if (!inode) return creates ? std::vector<int>{} : std::vector{ENOENT};

  std::vector<int> errors;
  const bool may_open =
      operation.kind == kCreate && !operation.is_exclusive && inode->type != FileType::kSymlink;
  if (creates && !may_open) errors.push_back(EEXIST);
  if (inode->is_directory()) {
    if (operation.kind == kCreate || operation.kind == kUnlink) errors.push_back(EISDIR);
    if (operation.kind == kRemoveDirectory && has_entries(inode->id)) errors.push_back(ENOTEMPTY);
  } else if (operation.kind == kRemoveDirectory) {
    errors.push_back(ENOTDIR);
  }
  return errors;
}

std::vector<int> NamespaceModel::get_rename_errors(const Operation& rename) const {
  if (is_removed(rename.new_entry.directory)) return {ENOENT, ESTALE};
  const Inode* source = find_inode(rename.entry);
  const Inode* target = find_inode(rename.new_entry);
  std::vector<int> errors;
  if (target && rename.is_exclusive) errors.push_back(EEXIST);
  if (!source) errors.push_back(ENOENT);
  if (!source || source == target) return errors;
  if (source->is_directory() && is_in_subtree(rename.new_entry.directory, source->id)) {
    errors.push_back(EINVAL);
  }
  if (!target) return errors;
  if (source->is_directory() != target->is_directory()) {
    errors.push_back(source->is_directory() ? ENOTDIR : EISDIR);
  }
  if (target->is_directory() && has_entries(target->id)) errors.push_back(ENOTEMPTY);
  return errors;
}

NamespaceModel::Footprint NamespaceModel::get_footprint(const Operation& operation) const {
  Footprint footprint;
  if (operation.is_on_entry()) {
    footprint.keys.push_back(operation.entry);
  } else if (const std::optional<EntryKey> name = find_name(operation.file)) {
    footprint.keys.push_back(*name);
  }
  // The first operation that yields a file gives its inode the id by which its names are counted.
  if (!operation.is_on_entry() || operation.kind == kMakeLink ||
      !used_ids_.contains(operation.file)) {
    footprint.counted_files.push_back(operation.file);
  }
  if (operation.kind == kRename) footprint.keys.push_back(operation.new_entry);
  if (operation.kind == kMakeDirectory || identifies_directory(operation)) {
    footprint.named_directories.push_back(operation.file);
  }
  if (operation.kind != kRename && operation.kind != kRemoveDirectory &&
      operation.kind != kUnlink) {
    return footprint;
  }
  for (const EntryKey key : footprint.keys) {
    const Inode* inode = find_inode(key);
    if (inode && !inode->is_directory()) footprint.counted_files.push_back(inode->id);
    if (inode && inode->is_directory() && operation.kind != kUnlink) {
      footprint.named_directories.push_back(inode->id);
    }
  }
  return footprint;
}

NamespaceModel::Effect NamespaceModel::store_inode(const Operation& operation, FileType type) {
  if (operation.attributes &&
      (operation.attributes->type != type || !used_ids_.insert(operation.file).second)) {
    return Effect::kImpossible;
  }
  entries_[operation.entry] = {operation.file, type};
  return Effect::kChanged;
}

NamespaceModel::Effect NamespaceModel::observe_inode(const Operation& operation) {
  if (!operation.attributes) return Effect::kNone;
  const Inode inode = *find_inode(operation.entry);
  if (inode.id == FileId{}) return store_inode(operation, inode.type);
  return inode == Inode{operation.file, operation.attributes->type} ? Effect::kNone
                                                                    : Effect::kImpossible;
}

}  // namespace mayfly::checker
