#include "staging/result_tracker.h"

#include <climits>

#include "staging/paths.h"

namespace mayfly::staging {
namespace {

/// Of each table. A missing entry only makes a removal wait.
constexpr size_t kMaxEntryCount = 50'000;

}  // namespace

void ResultTracker::begin_round(std::vector<std::string> result_paths) {
  result_paths_ = std::move(result_paths);
  new_files_.clear();
}

void ResultTracker::record_directory(FileId parent, std::string_view name, FileId directory) {
  if (result_paths_.empty()) return;
  if (directory_entries_.size() < kMaxEntryCount || directory_entries_.contains(directory))
    directory_entries_[directory] = {parent, std::string(name)};
}

void ResultTracker::record_new_file(FileId file) {
  if (result_paths_.empty()) return;
  if (new_files_.size() == kMaxEntryCount) new_files_.clear();
  new_files_.insert(file);
}

bool ResultTracker::may_have_results(FileId directory, std::string_view name) const {
  std::string path = fmt::format("/{}", name);
  while (directory != kRootDirectory) {
    const auto found = directory_entries_.find(directory);
    // Outdated entries can form a cycle.
    if (found == directory_entries_.end() || path.size() > PATH_MAX) return true;
    directory = found->second.first;
    path = fmt::format("/{}{}", found->second.second, path);
  }
  return std::ranges::any_of(result_paths_, std::bind_front(are_paths_nested, path));
}

}  // namespace mayfly::staging
