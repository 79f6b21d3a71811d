#include "staging/checkpoint/marker_matcher.h"

#include "staging/archive/temporary_name.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

using Kind = CutTrigger::Kind;
using EntriesByFile = std::map<FileId, const SnapshotEntry*>;

EntriesByFile index_by_file(const Snapshot& snapshot) {
  EntriesByFile files;
  for (const auto& [path, entry] : snapshot) files[entry.contents.file] = &entry;
  return files;
}

bool has_version(const EntriesByFile& files, const SnapshotEntry& entry) {
  const auto found = files.find(entry.contents.file);
  return found != files.end() && *found->second == entry;
}

/// Returns the path of a directory above `path` that is among `renamed_files`.
std::optional<std::string> find_renamed_ancestor(const CheckpointScan& scan, std::string path,
                                                 const std::set<FileId>& renamed_files) {
  while (!(path = get_parent_path(path)).empty()) {
    if (renamed_files.contains(scan.entries.at(path).contents.file)) return path;
  }
  const auto is_renamed = [&](FileId directory) { return renamed_files.contains(directory); };
  return std::ranges::any_of(scan.path_directories, is_renamed) ? std::optional(path)
                                                                : std::nullopt;
}

}  // namespace

/// Only creations, removals, renames and truncations change the hash.
uint64_t MarkerMatcher::hash_parts(const Snapshot& entries) const {
  uint64_t hash = 0;
  for (const auto& [path, entry] : entries) {
    if (!is_marker(path, entry))
      hash += hash_name(path, entry.contents.file.value + entry.contents.truncate_count);
  }
  return hash;
}

/// A marker that stays empty says nothing about the parts that were begun after its own open.
void MarkerMatcher::track_unwritten_markers(const Snapshot& entries) {
  const auto earlier = std::exchange(unwritten_markers_, {});
  std::optional<uint64_t> hash;
  for (const auto& [path, entry] : entries) {
    const FileId file = entry.contents.file;
    const auto found = earlier.find(file);
    const bool is_open = entry.unsynced_serial != 0;
    if (entry.contents.size != 0 || (!is_open && found == earlier.end()) || !is_marker(path, entry))
      continue;
    if (!hash) hash = hash_parts(entries);
    if (is_open) {
      unwritten_markers_[file] = found == earlier.end() ? *hash : found->second;
    } else if (found->second != *hash) {
      overtaken_markers_.insert(file);
    }
  }
}

/// Fails if the directory has changed after the instant of each trigger.
Result<std::set<FileId>> MarkerMatcher::select_completed_files(
    const std::vector<CutTrigger>& triggers) {
  for (const CutTrigger& trigger : triggers) {
    if (trigger.kind == Kind::kOvertake) overtaken_markers_.insert(trigger.file);
  }
  const bool is_round_overtaken = overtaken_markers_.erase(FileId()) != 0;
  std::set<FileId> files;
  bool has_completion = false;
  for (const CutTrigger& trigger : triggers) {
    if (trigger.kind != Kind::kMarker && trigger.kind != Kind::kFlushedMarker) continue;
    has_completion = true;
    if (!trigger.is_repeated || !is_round_overtaken) files.insert(trigger.file);
  }
  std::erase_if(files, [this](FileId file) { return overtaken_markers_.erase(file) != 0; });
  if (!has_completion || !files.empty()) return files;
  return Error{kFileNotClosed,
               "a generation is skipped: the directory changed between its marker and its cut"};
}

bool MarkerMatcher::has_only_renames(const Snapshot& entries, const Snapshot& latest) const {
  const auto is_subset = [this](const Snapshot& subset, const EntriesByFile& files) {
    return std::ranges::all_of(subset, [&](const auto& item) {
      return item.second.type == EntryType::kDirectory || has_version(files, item.second) ||
             checkpoint_.allows_unclosed(item.first);
    });
  };
  return is_subset(entries, index_by_file(latest)) && is_subset(latest, index_by_file(entries));
}

Result<bool> MarkerMatcher::match_triggers(const CheckpointScan& scan,
                                           const std::vector<CutTrigger>& triggers,
                                           const Snapshot& latest) {
  track_unwritten_markers(scan.entries);
  const Result<std::set<FileId>> files = select_completed_files(triggers);
  for (const auto& [path, entry] : scan.entries) {
    if (entry.unsynced_serial == 0) overtaken_markers_.erase(entry.contents.file);
  }
  RETURN_IF_ERROR(files);
  if (files->empty()) return false;
  const EntriesByFile latest_files = index_by_file(latest);
  std::optional<std::string> moved_directory;
  for (const auto& [path, entry] : scan.entries) {
    // Another writer has yet to close the marker, or its writer has died.
    if (entry.unsynced_serial != 0 || !is_marker(path, entry)) continue;
    // The truncation of a marker only begins its rewrite.
    const auto old = latest.find(path);
    if (entry.type == EntryType::kRegular && entry.contents.size == 0 && old != latest.end() &&
        old->second.contents.size != 0) {
      continue;
    }
    if (files->contains(entry.contents.file)) return true;
    const std::optional<std::string> ancestor = find_renamed_ancestor(scan, path, *files);
    if (ancestor && !has_version(latest_files, entry)) return true;
    if (ancestor) moved_directory = ancestor;
  }
  if (!moved_directory) return false;
  // Otherwise the program may be moving an earlier generation away while it writes the next.
  if (has_only_renames(scan.entries, latest)) return true;
  return make_error(kFileNotClosed,
                    "the rename to {:?} declares nothing, because other files have changed since "
                    "its marker; if it ends a generation, add --checkpoint-marker with a pattern "
                    "for \"{}/\"",
                    *moved_directory, get_last_component(*moved_directory));
}

}  // namespace mayfly::staging
