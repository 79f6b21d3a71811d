#include "staging/checkpoint/marker_policy.h"

#include <ranges>

#include "base/planted_bug.h"
#include "staging/archive/temporary_name.h"
#include "staging/checkpoint/checkpoint_changes.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

using Kind = CutTrigger::Kind;

/// A file that stays open for this long after a marker is no part of its generation.
constexpr Duration kOpenPartTimeout = 30s;
/// Calls that complete one marker twice, such as a close and a `utimensat`, are closer than this.
constexpr Duration kMinGenerationTime = 500ms;
/// A larger marker may be the checkpoint itself.
constexpr uint64_t kMaxPlainMarkerSize = 4 * kKiB;

bool is_file(const SnapshotEntry& entry) { return entry.type != EntryType::kDirectory; }

std::string get_name_pattern(const std::string& path) {
  return get_pattern(get_last_component(path));
}

const SnapshotEntry* find_entry(const Snapshot& snapshot, const std::string& path) {
  const auto found = snapshot.find(path);
  return found == snapshot.end() ? nullptr : &found->second;
}

bool is_untruncated(const SnapshotEntry& old, const SnapshotEntry& entry) {
  return old.contents.file == entry.contents.file &&
         old.contents.truncate_count == entry.contents.truncate_count;
}

/// Returns whether `entry` begins with the bytes that `path` has in `cut`.
bool extends_cut(const CutState& cut, const std::string& path, const SnapshotEntry& entry) {
  const SnapshotEntry* old = find_entry(cut.entries, path);
  return old != nullptr && is_untruncated(*old, entry) && cut.is_protected(entry.contents.file);
}

/// Returns whether the unsynced writes of `entry` may have replaced committed bytes.
bool replaces_committed_bytes(const MarkerPolicy::Round& round, const std::string& path,
                              const SnapshotEntry& entry) {
  const SnapshotEntry* old = find_entry(round.committed, path);
  return may_replace_committed_bytes(round.committed, path, entry.contents) ||
         (old != nullptr && !old->is_log &&
          round.previous.overwritten_files.contains(entry.contents.file));
}

/// Returns whether `cut` lacks a part because one of `files`, which it waits for, was removed.
bool has_removed_part(const CutState& cut, const std::set<FileId>& files,
                      const Snapshot& committed) {
  if (files.empty()) return false;
  std::set<std::string> part_patterns;
  for (const Snapshot* snapshot : {&cut.entries, &committed}) {
    for (const auto& [path, entry] : *snapshot) {
      if (!entry.is_log && entry.contents.size != 0) part_patterns.insert(get_pattern(path));
    }
  }
  return std::ranges::any_of(cut.entries, [&](const auto& item) {
    return files.contains(item.second.contents.file) &&
           part_patterns.contains(get_pattern(item.first));
  });
}

/// Returns the files whose handles `cut` waits for, and which those have still not written.
std::set<FileId> find_unwritten_parts(const CutState& cut, const MarkerPolicy::Round& round) {
  std::set<FileId> files;
  for (const CutTrigger& trigger : round.triggers) {
    if (trigger.kind == Kind::kIdleHandle && cut.idle_handle_ids.contains(trigger.handle_id))
      files.insert(trigger.file);
  }
  return files;
}

/// Returns the unsynced files that extend neither closed contents nor those of the previous cut,
/// under any name.
std::set<FileId> find_new_files(const MarkerPolicy::Round& round) {
  const CutState& previous = round.previous;
  std::map<FileId, const SnapshotEntry*> files;
  for (const auto& [path, entry] : round.scan.unsynced) {
    if (!round.scan.appended_paths.contains(path)) files[entry.contents.file] = &entry;
  }
  for (const auto& [path, old] : previous.entries) {
    const FileId file = old.contents.file;
    const auto found = files.find(file);
    if (found == files.end() || old.contents.size == 0 || !is_untruncated(old, *found->second) ||
        previous.new_files.contains(file) || previous.overwritten_files.contains(file)) {
      continue;
    }
    if (previous.has_protection || old.is_log || old.contents.size < found->second->contents.size)
      files.erase(found);
  }
  // A log may also have overwrites, such as those of its header.
  for (const auto& [path, old] : round.committed) {
    const auto found = files.find(old.contents.file);
    if (found != files.end() && old.is_log && old.contents.size != 0 &&
        is_untruncated(old, *found->second)) {
      files.erase(found);
    }
  }
  const auto ids = std::views::keys(files);
  return {ids.begin(), ids.end()};
}

/// Returns the path under which one of `files` is a part of `committed`, or null.
const std::string* find_committed_part(const Snapshot& committed, const std::set<FileId>& files) {
  for (const auto& [path, entry] : committed) {
    if (!entry.is_log && entry.contents.size != 0 && files.contains(entry.contents.file))
      return &path;
  }
  return nullptr;
}

/// Moves the new ones of `files` from the entries of `cut` to its `omitted_parts`.
/// A cut that would lose closed contents in that way becomes void.
void omit_new_parts(CutState& cut, const std::set<FileId>& files,
                    const MarkerPolicy::Round& round) {
  const Snapshot& committed = round.committed;
  std::set<FileId> omitted_files;
  for (const auto& [path, entry] : cut.entries) {
    const FileId file = entry.contents.file;
    if (!files.contains(file) || !cut.new_files.contains(file) || committed.contains(path))
      continue;
    omitted_files.insert(file);
    cut.omitted_parts[path] = entry;
  }
  // `amend_cut` needs the open parts of a void cut.
  cut.is_void = find_committed_part(committed, omitted_files) != nullptr ||
                std::ranges::any_of(round.scan.reopened_paths, [&](const std::string& path) {
                  return omitted_files.contains(round.scan.unsynced.at(path).contents.file);
                });
  if (cut.is_void) return;
  for (const auto& [path, entry] : cut.omitted_parts) cut.entries.erase(path);
}

/// Sets `cut.new_files`.
void record_new_parts(CutState& cut, const std::set<FileId>& new_files, const Snapshot& committed) {
  for (const auto& [path, entry] : cut.entries) {
    const FileId file = entry.contents.file;
    const bool is_new =
        new_files.contains(file) || (entry.contents.size == 0 && !committed.contains(path));
    if (is_new && cut.open_parts.contains(file)) cut.new_files.insert(file);
  }
}

void resolve_empty_markers(CutState& cut, const MarkerPolicy::Round& round) {
  for (const CutTrigger& trigger : round.triggers) {
    if (cut.is_void || !cut.empty_markers.contains(trigger.file)) continue;
    cut.is_void = trigger.kind != Kind::kClose;
    if (!cut.is_void) cut.empty_markers.erase(trigger.file);
  }
}

Error make_change_error(const std::string& path) {
  return make_error(kFileNotClosed, "no --checkpoint-marker has followed the change of {:?}", path);
}

/// Gives the files of `cut` the sizes that they have in `previous`. Doing that for only some of
/// them would yield a state that never existed.
void revert_appends(CutState& cut, const CutState& previous) {
  for (auto& [path, entry] : cut.entries) {
    const SnapshotEntry* old = find_entry(previous.entries, path);
    if (old != nullptr && is_file(entry) && is_untruncated(*old, entry) &&
        old->contents.size != entry.contents.size) {
      entry = *old;
    }
  }
}

/// Returns a file that is no log and has a dead writer's appends since the previous cut, or null.
const std::string* find_torn_append(const MarkerPolicy::Round& round) {
  for (const std::string& path : round.scan.abandoned_paths) {
    const SnapshotEntry* old = find_entry(round.previous.entries, path);
    if (old != nullptr && !old->is_log &&
        old->contents.size < round.scan.unsynced.at(path).contents.size) {
      return &path;
    }
  }
  return nullptr;
}

/// Keeps the removed `paths` in `cut`, whose marker may still need them.
Status retain_files(CutState& cut, const MarkerPolicy::Round& round,
                    const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    const SnapshotEntry* committed = find_entry(round.committed, path);
    if (committed == nullptr || *committed != round.previous.entries.at(path))
      return make_change_error(path);
    add_entry_with_ancestors(cut.entries, round.previous.entries, path);
    cut.retained_files[path] = *committed;
    if (cut.entries.contains(path)) cut.entries.at(path).is_retained = true;
  }
  cut.superseded_counts = round.previous.superseded_counts;
  return {};
}

Status check_no_open_files(const CutState& cut) {
  for (const auto& [path, entry] : cut.entries) {
    const FileId file = entry.contents.file;
    if (!cut.open_parts.contains(file) && !cut.empty_markers.contains(file)) continue;
    return make_error(kFileNotClosed,
                      "{:?} was open at the last marker, and has not been completed", path);
  }
  return {};
}

Error make_dead_writer_error(const std::string& path) {
  return make_error(kFileNotClosed, "the writer of {:?} died before closing or syncing it", path);
}

/// Reverts all appends of `cut` if a dead writer has made one. Fails if `has_changed_names`,
/// because those removals or renames may have followed the appends.
Status revert_torn_appends(CutState& cut, const MarkerPolicy::Round& round,
                           bool has_changed_names) {
  const std::string* path = find_torn_append(round);
  if (path == nullptr) return {};
  if (has_changed_names) return make_dead_writer_error(*path);
  revert_appends(cut, round.previous);
  return {};
}

Error make_unsynced_error(const std::string& path) {
  return make_error(kFileNotClosed, "{:?} has writes that are neither closed nor synced", path);
}

}  // namespace

// A shell closes a duplicate before the program writes, which leaves an open file synced and empty.
bool MarkerPolicy::is_open(const CheckpointScan& scan, const std::string& path) const {
  return scan.unsynced.contains(path) || (scan.unwritten_paths.contains(path) && !is_marker(path) &&
                                          scan.synced.at(path).contents.size == 0);
}

/// Returns whether a cut that does not wait for the unsynced file `path` leaves it out.
bool MarkerPolicy::is_omitted(const Round& round, const std::set<FileId>& new_files,
                              const std::string& path) const {
  return new_files.contains(round.scan.unsynced.at(path).contents.file) ||
         (is_marker(path) && !round.committed.contains(path));
}

/// Appends do not change the hash.
uint64_t MarkerPolicy::hash_parts(const CheckpointScan& scan) const {
  uint64_t hash = 0;
  for (const auto& [path, entry] : scan.get_all_entries()) {
    if (!is_marker(path))
      hash += hash_name(path, entry.contents.file.value + entry.contents.truncate_count);
  }
  return hash;
}

/// A marker that stays empty says nothing about the parts that were begun after its own open.
void MarkerPolicy::track_unwritten_markers(const CheckpointScan& scan) {
  const auto earlier = std::exchange(unwritten_markers_, {});
  std::optional<uint64_t> hash;
  for (const Snapshot* snapshot : {&scan.synced, &scan.unsynced}) {
    for (const auto& [path, entry] : *snapshot) {
      const FileId file = entry.contents.file;
      const auto found = earlier.find(file);
      const bool is_unsynced = snapshot == &scan.unsynced;
      if (entry.contents.size != 0 || (!is_unsynced && found == earlier.end()) || !is_marker(path))
        continue;
      if (!hash) hash = hash_parts(scan);
      if (is_unsynced) {
        unwritten_markers_[file] = found == earlier.end() ? *hash : found->second;
      } else if (found->second != *hash) {
        overtaken_markers_.insert(file);
      }
    }
  }
}

/// Returns whether a part of the previous cut that is not within `directory` has been rewritten. A
/// file is no part if it is smaller than that directory, and no other marker lies beside or above
/// it.
bool MarkerPolicy::has_rewritten_part_outside(const Round& round,
                                              const std::string& directory) const {
  uint64_t directory_size = 0;
  std::set<FileId> moved_files;
  for (const auto& [path, entry] : round.scan.synced) {
    if (!is_path_within(path, directory)) continue;
    directory_size += entry.contents.size;
    moved_files.insert(entry.contents.file);
  }
  std::set<std::string> marked_directories;
  for (const auto& [path, entry] : round.previous.entries) {
    if (is_file(entry) && is_marker(path) && !moved_files.contains(entry.contents.file))
      marked_directories.insert(get_parent_path(path));
  }
  return std::ranges::any_of(round.scan.get_all_entries(), [&](const auto& item) {
    const std::string& path = item.first;
    const SnapshotEntry* old = find_entry(round.previous.entries, path);
    if (old == nullptr || old->is_log || *old == item.second || is_path_within(path, directory) ||
        extends_cut(round.previous, path, item.second)) {
      return false;
    }
    return old->contents.size > std::max(directory_size, kMaxPlainMarkerSize) ||
           std::ranges::any_of(marked_directories, [&](const std::string& marked) {
             return marked.empty() || is_path_within(path, marked);
           });
  });
}

std::map<std::string, Kind> MarkerPolicy::find_completed_markers(const Round& round) {
  track_unwritten_markers(round.scan);
  for (const CutTrigger& trigger : round.triggers) {
    if (trigger.kind == Kind::kOvertake) overtaken_markers_.insert(trigger.file);
  }
  const bool is_round_overtaken = overtaken_markers_.erase(FileId()) != 0;
  std::map<FileId, Kind> kinds;
  for (const CutTrigger& trigger : round.triggers) {
    if (trigger.is_repeated && is_round_overtaken) continue;
    Kind& kind = kinds.try_emplace(trigger.file, trigger.kind).first->second;
    kind = std::min(kind, trigger.kind);
  }
  std::erase_if(kinds, [this](const auto& item) {
    return item.second >= Kind::kClose || overtaken_markers_.erase(item.first) != 0;
  });
  for (const auto& [path, entry] : round.scan.synced) overtaken_markers_.erase(entry.contents.file);
  const bool is_root_renamed = std::ranges::any_of(
      round.scan.path_directories, [&](FileId directory) { return kinds.contains(directory); });
  std::map<FileId, ContentVersion> cut_markers;
  for (const auto& [path, entry] : round.previous.entries) {
    if (!kinds.empty() && is_marker(path)) cut_markers[entry.contents.file] = entry.contents;
  }
  std::map<std::string, Kind> markers;
  for (const auto& [path, entry] : round.scan.synced) {
    if (kinds.empty() || !is_file(entry) || !is_marker(path)) continue;
    // A program that has emptied its marker may have failed before writing it.
    const SnapshotEntry* old = find_entry(round.committed, path);
    if (entry.contents.size == 0 && old != nullptr && old->contents.size != 0) continue;
    if (is_root_renamed) markers[path] = Kind::kMarker;
    for (std::string ancestor = path; !ancestor.empty(); ancestor = get_parent_path(ancestor)) {
      const auto found = kinds.find(round.scan.synced.at(ancestor).contents.file);
      if (found == kinds.end()) continue;
      // The program may move an earlier generation away while it writes the next.
      if (ancestor != path && cut_markers[entry.contents.file] == entry.contents &&
          has_rewritten_part_outside(round, ancestor)) {
        kinds.erase(found);
      } else {
        markers[path] = found->second;
        cut_markers.clear();
      }
    }
  }
  return markers;
}

bool MarkerPolicy::is_known_log(const Round& round, const std::string& path,
                                const SnapshotEntry& entry) const {
  const FileId file = entry.contents.file;
  const auto known = open_files_.find(file);
  if (known != open_files_.end() && known->second.is_log &&
      known->second.contents.truncate_count == entry.contents.truncate_count &&
      !round.previous.overwritten_files.contains(file)) {
    return true;
  }
  return extends_cut(round.previous, path, entry) && !round.previous.open_parts.contains(file) &&
         round.previous.entries.at(path).contents.size != 0;
}

auto MarkerPolicy::track_open_file(const Round& round, const std::string& path,
                                   const SnapshotEntry& entry, const std::string& marker_pattern,
                                   bool has_closed_sibling) const -> OpenFile {
  OpenFile file{entry.contents, round.time};
  const auto known = open_files_.find(entry.contents.file);
  if (known != open_files_.end() && known->second.contents.sync_count == entry.contents.sync_count)
    file = known->second;
  file.contents = entry.contents;
  const bool is_marker_repeated = !file.marker_patterns.insert(marker_pattern).second;
  // A worker with a marker of its own may overwrite its part while another writes two markers.
  const bool is_next_marker_enough =
      is_marker_repeated && !has_closed_sibling && !replaces_committed_bytes(round, path, entry);
  file.is_log = file.is_log || is_known_log(round, path, entry) ||
                round.time - file.first_time >=
                    (is_next_marker_enough ? kMinGenerationTime : kOpenPartTimeout);
  if (file.is_log) file.marker_patterns.clear();
  return file;
}

/// Returns the files with unwritten handles, and those handles that no earlier generation had.
std::map<FileId, std::set<uint64_t>> MarkerPolicy::track_idle_handles(const Round& round) {
  const auto earlier_times = std::exchange(idle_handle_times_, {});
  std::map<FileId, std::set<uint64_t>> new_handles;
  for (const CutTrigger& trigger : round.triggers) {
    if (trigger.kind != Kind::kIdleHandle) continue;
    const auto earlier = earlier_times.find(trigger.handle_id);
    const TimePoint time = earlier == earlier_times.end() ? round.time : earlier->second;
    idle_handle_times_[trigger.handle_id] = time;
    std::set<uint64_t>& ids = new_handles[trigger.file];
    if (round.time - time < kMinGenerationTime) ids.insert(trigger.handle_id);
  }
  // A node has not listed all its handles.
  if (new_handles.contains(FileId())) new_handles.clear();
  return new_handles;
}

void MarkerPolicy::assign_generations(CutState& cut, const Round& round) const {
  std::map<FileId, const SnapshotEntry*> old_files;
  for (const auto& [path, entry] : round.previous.entries) old_files[entry.contents.file] = &entry;
  bool has_new_part = false;
  for (auto& [path, entry] : cut.entries) {
    if (!is_file(entry)) continue;
    const SnapshotEntry* old = old_files[entry.contents.file];
    const bool is_old =
        old != nullptr &&
        (*old == entry || (old->contents.size != 0 && extends_cut(round.previous, path, entry)));
    // A marker is the newest file of its generation.
    entry.order_ns =
        is_old ? old->order_ns : round.time.time_since_epoch().count() + (is_marker(path) ? 1 : 0);
    entry.is_log =
        entry.is_log || (is_old && old->is_log) || round.scan.abandoned_paths.contains(path);
    has_new_part = has_new_part || (!is_old && !is_marker(path));
    if (!round.previous.entries.contains(path)) ++cut.superseded_counts[get_name_pattern(path)];
  }
  if (has_new_part) return;
  // One generation may end with several markers.
  for (const auto& [pattern, count] : round.previous.superseded_counts)
    cut.superseded_counts.try_emplace(pattern, count);
}

/// A file is a part if it has a sibling that is no log, if it has replaced committed bytes, or if
/// the generation has nothing else.
bool MarkerPolicy::may_open_parts_be_logs(const CutState& cut, const Snapshot& committed) const {
  std::set<std::string> part_patterns;
  bool has_new_part = false;
  uint64_t max_marker_size = kMaxPlainMarkerSize;
  for (const auto& [path, entry] : cut.entries) {
    if (!cut.open_parts.contains(entry.contents.file)) continue;
    if (may_replace_committed_bytes(committed, path, entry.contents)) return false;
    max_marker_size = std::max(max_marker_size, entry.contents.size);
  }
  for (const auto& [path, entry] : committed) {
    if (!entry.is_log && !cut.entries.contains(path)) part_patterns.insert(get_pattern(path));
  }
  for (const auto& [path, entry] : cut.entries) {
    if (!is_file(entry) || cut.open_parts.contains(entry.contents.file) ||
        (is_marker(path) && entry.contents.size <= max_marker_size)) {
      continue;
    }
    const SnapshotEntry* old = find_entry(committed, path);
    if (old == nullptr || !old->is_log || *old != entry) part_patterns.insert(get_pattern(path));
    has_new_part = has_new_part || old == nullptr || *old != entry;
  }
  return has_new_part && std::ranges::none_of(cut.entries, [&](const auto& item) {
           return cut.open_parts.contains(item.second.contents.file) &&
                  (part_patterns.contains(get_pattern(item.first)) || is_marker(item.first));
         });
}

/// A dead writer may have destroyed closed contents of which no commit has a version. Such a file
/// cannot be left out, and must not prevent all commits. So its own generation is skipped, and
/// later ones have it as it is.
void MarkerPolicy::track_damaged_files(const Round& round) {
  const auto earlier_times = std::exchange(damaged_file_times_, {});
  for (const std::string& path : round.scan.reopened_paths) {
    const FileId file = round.scan.unsynced.at(path).contents.file;
    TimePoint time = round.time;
    if (const auto open = open_files_.find(file); open != open_files_.end())
      time = open->second.first_time;
    if (const auto earlier = earlier_times.find(file); earlier != earlier_times.end())
      time = earlier->second;
    damaged_file_times_[file] = time;
  }
}

/// The node of a new part may return and close it, so the part's own generation waits for that, as
/// for any open file. Later generations leave it out.
void MarkerPolicy::add_evicted_parts(CutState& cut, const Round& round,
                                     const std::string& marker_pattern) {
  const auto earlier_files = std::exchange(evicted_files_, {});
  if (round.scan.evicted_paths.empty()) return;
  CutState extended{cut.entries};
  for (const std::string& path : round.scan.evicted_paths) {
    if (cut.entries.contains(path) || is_marker(path)) continue;
    const SnapshotEntry& entry = round.scan.unsynced.at(path);
    const auto earlier = earlier_files.find(entry.contents.file);
    OpenFile& file = evicted_files_[entry.contents.file] =
        earlier == earlier_files.end() ? OpenFile{entry.contents, round.time} : earlier->second;
    const bool is_marker_repeated = !file.marker_patterns.insert(marker_pattern).second;
    if (is_marker_repeated && round.time - file.first_time >= kMinGenerationTime) continue;
    extended.entries[path] = entry;
    extended.entries[path].is_log = true;
    extended.open_parts.insert(entry.contents.file);
  }
  if (extended.open_parts.empty()) return;
  if (!may_open_parts_be_logs(extended, round.committed)) cut.open_part_deadline = TimePoint::max();
  cut.entries = std::move(extended.entries);
  cut.open_parts.merge(extended.open_parts);
}

Result<std::optional<CutState>> MarkerPolicy::cut_at_marker(const Round& round) {
  const std::map<std::string, Kind> markers = find_completed_markers(round);
  if (markers.empty()) return std::nullopt;
  const std::string marker_pattern = get_pattern(markers.begin()->first);
  CutState cut;
  std::set<std::string> closed_patterns;
  std::set<std::string> rewritten_patterns;
  for (const auto& [path, entry] : round.scan.synced) {
    if (!is_open(round.scan, path)) closed_patterns.insert(get_pattern(path));
    if (round.previous.entries.contains(path) && !extends_cut(round.previous, path, entry))
      rewritten_patterns.insert(get_pattern(path));
  }
  const auto new_handles = track_idle_handles(round);
  const std::set<FileId> new_files = find_new_files(round);
  track_damaged_files(round);
  std::set<FileId> omitted_files;
  std::map<FileId, OpenFile> open_files;
  for (auto& [path, entry] : round.scan.get_all_entries()) {
    const FileId file = entry.contents.file;
    const bool is_resumed = new_files.contains(file) && round.scan.resumed_paths.contains(path);
    if (round.scan.abandoned_paths.contains(path) && !is_resumed &&
        !is_known_log(round, path, entry)) {
      if (replaces_committed_bytes(round, path, entry)) return make_dead_writer_error(path);
      if (is_omitted(round, new_files, path)) {
        omitted_files.insert(file);
        const auto damaged = damaged_file_times_.find(file);
        if (damaged == damaged_file_times_.end() || is_marker(path)) continue;
        if (round.time - damaged->second < kMinGenerationTime) {
          if (round.scan.evicted_paths.contains(path)) continue;  // See `add_evicted_parts`.
          return make_dead_writer_error(path);
        }
      }
    } else if (is_open(round.scan, path)) {
      if (is_marker(path) && !round.committed.contains(path)) continue;
      open_files[file] = track_open_file(round, path, entry, marker_pattern,
                                         closed_patterns.contains(get_pattern(path)));
      entry.is_log = true;  // Unless its close replaces this entry.
      if ((!open_files[file].is_log || is_marker(path)) &&
          !is_bug_planted("cut_ignores_open_parts"))
        cut.open_parts.insert(file);
    } else if (round.scan.unwritten_paths.contains(path) && !is_marker(path)) {
      // Its new contents may be in the program's buffer, unless it was open at an earlier marker.
      OpenFile& open_file = open_files[file] = track_open_file(round, path, entry, "", true);
      open_file.is_log = false;
      const SnapshotEntry* old = find_entry(round.previous.entries, path);
      if (old == nullptr || *old != entry) cut.reopened_files.insert(file);
      const auto handles = new_handles.find(file);
      if (handles != new_handles.end())
        cut.idle_handle_ids.insert(handles->second.begin(), handles->second.end());
      if (handles != new_handles.end() ? !handles->second.empty()
                                       : round.time - open_file.first_time < kMinGenerationTime)
        (rewritten_patterns.contains(get_pattern(path)) ? cut.open_parts : cut.idle_files)
            .insert(file);
    }
    cut.entries.emplace_hint(cut.entries.end(), path, entry);
  }
  if (const std::string* path = find_committed_part(round.committed, omitted_files))
    return make_dead_writer_error(*path);
  for (const auto& [path, kind] : markers) {
    if (kind == Kind::kEmptyMarker) cut.empty_markers.insert(cut.entries.at(path).contents.file);
  }
  open_files_ = std::move(open_files);
  if (cut.open_parts.empty() || may_open_parts_be_logs(cut, round.committed))
    cut.open_part_deadline = round.time + kOpenPartTimeout;
  cut.open_parts.insert(cut.idle_files.begin(), cut.idle_files.end());
  add_evicted_parts(cut, round, marker_pattern);
  record_new_parts(cut, new_files, round.committed);
  assign_generations(cut, round);
  return cut;
}

Result<CutState> MarkerPolicy::cut_after_success(const Round& round) const {
  CutState cut{round.scan.synced};
  std::set<FileId> omitted_files;
  const std::set<FileId> new_files = find_new_files(round);
  for (const auto& [path, entry] : round.scan.unsynced) {
    const bool is_log = is_known_log(round, path, entry);
    const bool is_awaited = round.previous.open_parts.contains(entry.contents.file) &&
                            !evicted_files_.contains(entry.contents.file);
    if (!is_log && (is_awaited || replaces_committed_bytes(round, path, entry)))
      return make_unsynced_error(path);
    const bool has_no_version = !is_log && is_omitted(round, new_files, path);
    if (has_no_version) omitted_files.insert(entry.contents.file);
    if (!has_no_version || (round.scan.reopened_paths.contains(path) && !is_marker(path)))
      cut.entries[path] = entry;
  }
  if (const std::string* path = find_committed_part(round.committed, omitted_files))
    return make_unsynced_error(*path);
  assign_generations(cut, round);
  return cut;
}

Result<CutState> MarkerPolicy::amend_cut(const Round& round) const {
  const CutState& previous = round.previous;
  RETURN_IF_ERROR(check_no_open_files(previous));
  CutState cut{.late_parts = previous.late_parts, .superseded_counts = previous.superseded_counts};
  std::map<FileId, const SnapshotEntry*> late_parts;
  for (const auto& [path, entry] : previous.entries) {
    if (previous.late_parts.contains(entry.contents.file)) late_parts[entry.contents.file] = &entry;
  }
  std::map<std::string, int64_t> newest_orders;  // By name pattern.
  std::set<FileId> new_directories;
  for (const auto& [path, entry] : round.scan.get_all_entries()) {
    const SnapshotEntry* old = find_entry(previous.entries, path);
    // A rotation moves a part to a free name, so only a part that replaces a file has a final name.
    if (const auto late = late_parts.find(entry.contents.file);
        late != late_parts.end() && old != nullptr && old != late->second) {
      old = late->second;
      cut.late_parts.erase(late->first);
    }
    if (old == nullptr && !is_file(entry)) {  // It belongs to the next generation.
      new_directories.insert(entry.contents.file);
      continue;
    }
    // The writer's node has returned and has closed the part.
    if (const SnapshotEntry* omitted = find_entry(previous.omitted_parts, path);
        omitted != nullptr && is_untruncated(*omitted, entry) && round.scan.synced.contains(path) &&
        !round.scan.interrupted_paths.contains(path)) {
      cut.entries[path] = entry;
      cut.entries[path].order_ns = omitted->order_ns;
      continue;
    }
    if (old == nullptr) return make_change_error(path);
    const bool is_unchanged = *old == entry && !round.scan.unsynced.contains(path);
    const bool is_extended = extends_cut(previous, path, entry) &&
                             (old->contents.size == entry.contents.size || !is_marker(path));
    if (!is_unchanged && !is_extended) return make_change_error(path);
    SnapshotEntry& amended = cut.entries[path] = entry;
    amended.order_ns = old->order_ns;
    amended.is_log = old->is_log;
    amended.is_retained = old->is_retained && is_unchanged;  // A restart has restored it.
    if (!is_file(entry)) continue;
    int64_t& newest_order_ns = newest_orders[get_name_pattern(path)];
    newest_order_ns = std::max(newest_order_ns, old->order_ns);
  }
  std::vector<std::string> removed_paths;
  bool has_changed_names = cut.late_parts != previous.late_parts;
  for (const auto& [path, entry] : previous.entries) {
    if (new_directories.contains(entry.contents.file))
      add_entry_with_ancestors(cut.entries, previous.entries, path);
    if (!is_file(entry) || cut.entries.contains(path)) continue;
    if (late_parts.contains(entry.contents.file) && !cut.late_parts.contains(entry.contents.file))
      continue;
    const auto newest = newest_orders.find(get_name_pattern(path));
    const bool is_lock_file =
        newest == newest_orders.end() && entry.contents.size == 0 && !is_marker(path);
    has_changed_names = has_changed_names || is_lock_file;
    if (is_lock_file) continue;
    if (newest == newest_orders.end() || newest->second <= entry.order_ns ||
        cut.superseded_counts[newest->first] == 0)
      return make_change_error(path);
    --cut.superseded_counts[newest->first];
    removed_paths.push_back(path);
  }
  cut.has_removed_marker =
      previous.has_removed_marker ||
      std::ranges::any_of(removed_paths, std::bind_front(&MarkerPolicy::is_marker, this));
  has_changed_names = has_changed_names || (cut.has_removed_marker && !removed_paths.empty());
  RETURN_IF_ERROR(revert_torn_appends(cut, round, has_changed_names));
  if (!cut.has_removed_marker) RETURN_IF_ERROR(retain_files(cut, round, removed_paths));
  return cut;
}

void MarkerPolicy::resolve_open_files(CutState& cut, const Round& round) const {
  resolve_empty_markers(cut, round);
  if (cut.is_void || cut.open_parts.empty()) return;
  const std::set<FileId> unwritten_parts = find_unwritten_parts(cut, round);
  std::set<FileId> open_parts;
  std::set<FileId> abandoned_parts;
  const bool awaits_evicted_nodes =
      cut.open_part_deadline == TimePoint::max() ||
      (round.time < cut.open_part_deadline && !round.has_command_ended);
  std::map<FileId, SnapshotEntry> closed_parts;
  std::set<FileId> removed_parts = cut.open_parts;
  std::erase_if(removed_parts, [&](FileId file) {
    return cut.reopened_files.contains(file) && !cut.overwritten_files.contains(file);
  });
  for (const auto& [path, entry] : round.scan.get_all_entries()) {
    const FileId file = entry.contents.file;
    if (!cut.open_parts.contains(file)) continue;
    removed_parts.erase(file);
    if (cut.idle_files.contains(file) && round.scan.unsynced.contains(path) &&
        extends_cut(cut, path, entry)) {
      continue;  // It is a log.
    }
    // Another handle has begun the next generation.
    const SnapshotEntry* old = find_entry(cut.entries, path);
    if (unwritten_parts.contains(file) && old != nullptr && !is_untruncated(*old, entry))
      cut.is_void = true;
    if (cut.idle_files.contains(file) && cut.overwritten_files.contains(file))
      cut.open_part_deadline = TimePoint::max();
    const bool may_be_closed = awaits_evicted_nodes && round.scan.evicted_paths.contains(path);
    if (round.scan.abandoned_paths.contains(path) && !may_be_closed) {
      cut.is_void = cut.is_void || cut.open_part_deadline == TimePoint::max() ||
                    replaces_committed_bytes(round, path, entry);
      // Only the death shows that writes without O_APPEND have extended closed contents.
      if (!round.scan.appended_paths.contains(path)) abandoned_parts.insert(file);
    } else if (round.scan.unsynced.contains(path) || round.scan.unwritten_paths.contains(path) ||
               unwritten_parts.contains(file)) {
      open_parts.insert(file);
    } else {
      closed_parts[file] = entry;
    }
  }
  // A close may update a new part's header, and a worker with a marker of its own may finish its
  // part. Any other overwrite may belong to the next generation.
  std::set<std::string> marker_patterns;
  bool has_sibling_markers = false;
  for (const auto& [path, entry] : cut.entries) {
    if (is_file(entry) && is_marker(path))
      has_sibling_markers |= !marker_patterns.insert(get_pattern(path)).second;
  }
  cut.is_void = cut.is_void || has_removed_part(cut, removed_parts, round.committed);
  const bool has_overwritten_closed_file =
      !std::ranges::includes(cut.open_parts, cut.overwritten_files);
  for (const auto& [path, entry] : cut.entries) {
    const FileId file = entry.contents.file;
    if (!closed_parts.contains(file) || !cut.overwritten_files.contains(file)) continue;
    cut.is_void = cut.is_void || has_overwritten_closed_file ||
                  (!has_sibling_markers && round.committed.contains(path));
  }
  if (!cut.is_void) omit_new_parts(cut, abandoned_parts, round);
  if (cut.is_void) return;
  for (auto& [path, entry] : cut.entries) {
    const auto closed = closed_parts.find(entry.contents.file);
    if (closed == closed_parts.end()) continue;
    closed->second.order_ns = entry.order_ns;
    entry = closed->second;
    cut.overwritten_files.erase(closed->first);
    if (!round.committed.contains(path)) cut.late_parts.insert(closed->first);
  }
  cut.open_parts = round.time < cut.open_part_deadline ? open_parts : std::set<FileId>();
  std::erase_if(cut.new_files, [&](FileId file) { return !cut.open_parts.contains(file); });
}

}  // namespace mayfly::staging
