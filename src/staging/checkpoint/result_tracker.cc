#include "staging/checkpoint/result_tracker.h"

#include <climits>

#include "staging/archive/temporary_name.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// Of each table. A missing entry only makes a removal wait.
constexpr size_t kMaxEntryCount = 50'000;

}  // namespace

uint64_t ResultTracker::make_entry_key(FileId directory, std::string_view name, FileId file) {
  return hash_name(fmt::format("{:x}/{:x}/{}", directory.value, file.value, name));
}

void ResultTracker::record_directory(FileId parent, std::string_view name, FileId directory) {
  if (result_paths_.empty()) return;
  if (directory_entries_.size() < kMaxEntryCount || directory_entries_.contains(directory))
    directory_entries_[directory] = {parent, std::string(name)};
}

void ResultTracker::record_new_entry(uint64_t key, uint64_t serial) {
  if (result_paths_.empty()) return;
  if (creation_serials_.size() == kMaxEntryCount) creation_serials_.clear();
  creation_serials_[key] = serial;
}

uint64_t ResultTracker::find_creation_serial(std::span<const uint64_t> keys) const {
  uint64_t serial = 0;
  for (const uint64_t key : keys) {
    if (const auto found = creation_serials_.find(key); found != creation_serials_.end())
      serial = std::max(serial, found->second);
  }
  return serial;
}

Task<std::vector<uint64_t>> ResultTracker::list_entry_keys(FileSystem& file_system,
                                                           FileId directory,
                                                           std::string name) const {
  std::vector<uint64_t> keys = {make_entry_key(directory, name)};
  std::string path = "/" + name;
  while (directory != kRootDirectory) {
    const auto found = directory_entries_.find(directory);
    if (found == directory_entries_.end() || path.size() > PATH_MAX) co_return keys;
    const auto [parent, directory_name] = found->second;
    // Another node may have moved the directory.
    const Result<Attributes> current =
        co_await file_system.look_up_for_opening(parent, directory_name);
    if (!current || current->id != directory) co_return keys;
    keys.push_back(make_entry_key(parent, directory_name));
    directory = parent;
    path = fmt::format("/{}{}", directory_name, path);
  }
  if (std::ranges::none_of(result_paths_, std::bind_front(are_paths_nested, path))) keys.clear();
  co_return keys;
}

}  // namespace mayfly::staging
