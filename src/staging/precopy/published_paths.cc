#include "staging/precopy/published_paths.h"

#include "staging/archive/equivalent_names.h"

namespace mayfly::staging {

PublishedPaths::Key PublishedPaths::make_key(const ArchiveAttributes& attributes) {
  // The attributes of a directory change while it is filled.
  if (attributes.type == EntryType::kDirectory) return {UINT64_MAX, 0, 0};
  return {attributes.size, attributes.preserved.mtime_ns, attributes.ctime_ns};
}

void PublishedPaths::add_path(std::string path, const ArchiveAttributes& attributes) {
  const std::lock_guard lock(mutex_);
  paths_.emplace(make_key(attributes), std::move(path));
}

Result<std::optional<std::string>> PublishedPaths::find_other_spelling(
    Archive& archive, const std::string& scratch_directory, const std::string& path,
    const ArchiveAttributes& attributes) const {
  std::vector<std::string> candidates;
  {
    const std::lock_guard lock(mutex_);
    for (auto [next, end] = paths_.equal_range(make_key(attributes)); next != end; ++next) {
      if (next->second != path) candidates.push_back(next->second);
    }
  }
  // Hard links have equal attributes too.
  for (const std::string& candidate : candidates) {
    ASSIGN_OR_RETURN(const bool is_equivalent,
                     are_paths_equivalent(archive, scratch_directory, candidate, path));
    if (is_equivalent) return candidate;
  }
  return std::nullopt;
}

}  // namespace mayfly::staging
