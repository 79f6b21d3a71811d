#include "staging/checkpoint/result_tracker.h"

#include <climits>
#include <set>

#include "base/planted_bug.h"
#include "fs/imports/import_control.h"
#include "staging/archive/temporary_name.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr uint64_t kBytesPerNewEntry = 64;
/// Ends a walk over parents that concurrent renames have made cyclic.
constexpr size_t kMaxDepth = PATH_MAX / 2;

}  // namespace

uint64_t ResultTracker::make_entry_key(FileId directory, std::string_view name, FileId file) {
  return hash_name(fmt::format("{:x}/{:x}/{}", directory.value, file.value, name));
}

void ResultTracker::record_directory(FileId parent, std::string_view name, FileId directory) {
  if (result_paths_.empty()) return;
  if (directory_entries_.size() == table_capacity_ && !directory_entries_.contains(directory))
    directory_entries_.clear();
  directory_entries_[directory] = {parent, std::string(name)};
}

bool ResultTracker::is_cached_outside_results(FileId directory) const {
  std::string path;
  while (directory != kRootDirectory) {
    const auto found = directory_entries_.find(directory);
    if (found == directory_entries_.end() || path.size() > PATH_MAX) return false;
    directory = found->second.first;
    path = fmt::format("/{}{}", found->second.second, path);
  }
  return !path.empty() &&
         std::ranges::none_of(result_paths_, std::bind_front(are_paths_nested, path));
}

/// Keeps the entries that may lie within the results and follow round `serial`, if the store has
/// memory for them.
void ResultTracker::make_room_for_entries(uint64_t serial) {
  absl::flat_hash_map<FileId, bool> is_outside;
  absl::erase_if(new_entries_, [&](const auto& item) {
    const auto [position, is_new] = is_outside.try_emplace(item.second.directory);
    if (is_new) position->second = is_cached_outside_results(item.second.directory);
    return position->second || item.second.serial < serial;
  });
  extra_entry_count_ = 2 * new_entries_.size();
  if (charge_.set_bytes(extra_entry_count_ * kBytesPerNewEntry) &&
      !is_bug_planted("full_table_delays_removals")) {
    return;
  }
  new_entries_.clear();
  extra_entry_count_ = 0;
  std::ignore = charge_.set_bytes(0);
}

void ResultTracker::record_new_entry(FileId directory, uint64_t key, uint64_t serial) {
  if (result_paths_.empty()) return;
  if (new_entries_.size() >= table_capacity_ + extra_entry_count_) make_room_for_entries(serial);
  new_entries_[key] = {directory, serial};
}

uint64_t ResultTracker::find_creation_serial(std::span<const uint64_t> keys) const {
  uint64_t serial = 0;
  for (const uint64_t key : keys) {
    if (const auto found = new_entries_.find(key); found != new_entries_.end())
      serial = std::max(serial, found->second.serial);
  }
  return serial;
}

/// Returns whether the entry may be within a result path or an ancestor of one, without the cache.
Task<Result<bool>> ResultTracker::query_result_nesting(FileId directory, std::string name) const {
  std::set<FileId> result_roots;
  for (const std::string& path : std::vector(result_paths_)) {
    Result<Attributes> ancestor = Attributes{.id = kRootDirectory, .type = FileType::kDirectory};
    for (const std::string& component : split_path(path)) {
      if (ancestor->id == directory && component == name) co_return true;
      ancestor = co_await environment_.file_system.look_up_for_opening(ancestor->id, component);
      if (!ancestor || ancestor->type != FileType::kDirectory) break;
    }
    if (ancestor.get_code() == ENOENT) continue;
    CO_RETURN_IF_ERROR(ancestor);
    result_roots.insert(ancestor->id);
  }
  for (size_t depth = 0; depth < kMaxDepth && !result_roots.contains(directory); ++depth) {
    if (directory == kRootDirectory) co_return false;
    CO_ASSIGN_OR_RETURN(
        directory, co_await environment_.imports.get_parent(directory, environment_.io_timeout));
  }
  co_return true;
}

Task<std::vector<uint64_t>> ResultTracker::list_entry_keys(FileId directory,
                                                           std::string name) const {
  std::vector<uint64_t> keys = {make_entry_key(directory, name)};
  std::string path = "/" + name;
  FileId ancestor = directory;
  while (ancestor != kRootDirectory) {
    const auto found = directory_entries_.find(ancestor);
    if (found == directory_entries_.end() || path.size() > PATH_MAX) break;
    const auto [parent, ancestor_name] = found->second;
    // Another node may have moved the directory.
    const Result<Attributes> current =
        co_await environment_.file_system.look_up_for_opening(parent, ancestor_name);
    if (!current || current->id != ancestor) break;
    keys.push_back(make_entry_key(parent, ancestor_name));
    ancestor = parent;
    path = fmt::format("/{}{}", ancestor_name, path);
  }
  if (ancestor == kRootDirectory) {
    if (std::ranges::none_of(result_paths_, std::bind_front(are_paths_nested, path))) keys.clear();
  } else if (!is_bug_planted("full_table_delays_removals")) {
    const Result<bool> is_nested = co_await query_result_nesting(directory, name);
    if (is_nested && !*is_nested) keys.clear();
  }
  co_return keys;
}

}  // namespace mayfly::staging
