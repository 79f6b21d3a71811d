#include "staging/checkpoint/change_order.h"

#include "staging/transfer/paths.h"

namespace mayfly::staging {

ChangeOrder::ChangeOrder(const std::deque<RecordedChange>& changes, TimePoint start_time)
    : last_scan_start_time_(changes.empty() ? start_time : changes.front().time - 1ns) {
  for (const RecordedChange& change : changes)
    record_change(change.inode, change.name, change.time);
}

TimePoint ChangeOrder::find_announcement(FileId inode, const std::string& name) const {
  const auto found = announcements_.find({inode, name});
  return found == announcements_.end() ? last_scan_start_time_ : found->second;
}

void ChangeOrder::order_scan(CheckpointScan& scan, TimePoint start_time) {
  const auto old_versions = std::exchange(versions_, {});
  const auto old_entries = std::exchange(entries_, {});
  for (Snapshot* snapshot : {&scan.synced, &scan.unsynced}) {
    for (auto& [path, entry] : *snapshot) {
      if (entry.type == EntryType::kDirectory) continue;
      const FileId file = entry.contents.file;
      const std::pair key(scan.get_directory(get_parent_path(path)), get_last_component(path));
      const auto old = old_versions.find(file);
      const bool is_unchanged = old != old_versions.end() && old->second.ctime_ns == entry.ctime_ns;
      TimePoint time = is_unchanged ? old->second.time : find_announcement(file, "");
      // An empty file is announced at its close, which does not change the ctime.
      if (entry.contents.size == 0 && announcements_.contains({file, ""}))
        time = std::max(time, find_announcement(file, ""));
      if (const auto named = old_entries.find(key);
          named == old_entries.end() || named->second != file) {
        time = std::max(time, find_announcement(key.first, key.second));
      }
      entry.order_ns = time.time_since_epoch().count();
      Version& version = versions_.try_emplace(file, Version{entry.ctime_ns, time}).first->second;
      version.time = std::max(version.time, time);
      entries_[key] = file;
    }
  }
  for (const auto& [key, time] : announcements_) {
    if (!key.second.empty()) scan.announced_names.insert(key.second);
  }
  last_scan_start_time_ = start_time;
  std::erase_if(announcements_, [&](const auto& item) { return item.second < start_time; });
}

}  // namespace mayfly::staging
