#include "staging/checkpoint/checkpoint_scan.h"

#include "base/task_group.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/store_directory.h"

namespace mayfly::staging {
namespace {

constexpr size_t kDirectoryConcurrency = 8;
constexpr size_t kFileConcurrency = 16;
constexpr size_t kMaxLookupCount = 4;

ContentVersion get_content_version(const Attributes& attributes) {
  return {attributes.id, attributes.sync_count, attributes.truncate_count, attributes.size};
}

bool has_grown(const ContentVersion& old, const ContentVersion& current) {
  return old.file == current.file && old.truncate_count == current.truncate_count &&
         old.size < current.size;
}

bool is_abandoned(const Attributes& attributes) {
  return attributes.has_lost_writer || attributes.interruption == WriteInterruption::kKilled ||
         attributes.interruption == WriteInterruption::kTerminated;
}

bool is_synced(const Attributes& attributes) {
  return !attributes.has_unsynced_writes && !is_abandoned(attributes);
}

/// Returns the attributes as if a terminated writer had closed the file. Its mark freezes
/// `sync_count`, but the contents of a file without writers change only with a new registration.
Attributes accept_terminated_writer(Attributes attributes) {
  if (attributes.interruption == WriteInterruption::kTerminated && !attributes.has_writer) {
    attributes.interruption = WriteInterruption::kTerminatedAfterSync;
    attributes.sync_count += 1 + attributes.registration_count;
  }
  return attributes;
}

/// Collecting interrupts the writers, and cannot be answered from the cache.
Task<Result<Attributes>> get_exact_attributes(FileSystem& file_system, FileId file) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system.get_attributes(file));
  if (!attributes.has_writer) co_return attributes;
  co_return co_await file_system.collect_attributes(file);
}

class Scanner {
 public:
  Scanner(FileSystem& file_system, const Transfer& checkpoint, const Snapshot* committed)
      : file_system_(file_system), checkpoint_(checkpoint), committed_(committed) {}

  Task<Result<CheckpointScan>> scan_tree() {
    const Result<Attributes> root = co_await look_up_root();
    if (root.get_code() == ENOENT) co_return std::move(scan_);
    CO_RETURN_IF_ERROR(classify_error(root, ""));
    scan_.directory_mode = root->mode;
    next_level_.emplace_back("", root->id);
    while (!next_level_.empty()) {
      const auto level = std::exchange(next_level_, {});
      CO_RETURN_IF_ERROR(co_await run_concurrently(
          level.size(), kDirectoryConcurrency,
          [&](size_t index) { return scan_directory(level[index].first, level[index].second); }));
    }
    co_return std::move(scan_);
  }

 private:
  template <typename T>
  Status classify_error(const Result<T>& result, std::string_view path) const {
    if (result) return {};
    if (result.get_code() == ENOENT || result.get_code() == ESTALE) return Error{kConflict};
    return make_error(result.get_code(), "{:?} in the store: {}",
                      join_path(checkpoint_.store_path, path), result.get_error().to_string());
  }

  Task<Result<Attributes>> look_up_root() {
    CO_ASSIGN_OR_RETURN(Attributes root, co_await file_system_.get_attributes(kRootDirectory));
    scan_.path_directories = {kRootDirectory};
    for (const std::string& name : split_path(checkpoint_.store_path)) {
      CO_ASSIGN_OR_RETURN(root, co_await file_system_.look_up(root.id, name));
      if (root.type != FileType::kDirectory) co_return Error{ENOTDIR};
      scan_.path_directories.push_back(root.id);
    }
    co_return root;
  }

  Task<Status> scan_directory(const std::string& path, FileId directory) {
    DirectoryCursor cursor{.directory = directory};
    while (true) {
      const auto page = co_await file_system_.read_directory(cursor);
      CO_RETURN_IF_ERROR(classify_error(page, path));
      if (page->empty()) co_return {};
      CO_RETURN_IF_ERROR(co_await run_concurrently(
          page->size(), kFileConcurrency,
          [&](size_t index) { return add_entry(path, directory, (*page)[index]); }));
    }
  }

  /// Returns the attributes of what has the name now, if the listed file has been replaced.
  Task<Result<Attributes>> examine_entry(FileId directory, const DirectoryEntry& listed) {
    FileId file = listed.id;
    for (size_t try_count = 0; try_count < kMaxLookupCount; ++try_count) {
      Result<Attributes> attributes = co_await get_exact_attributes(file_system_, file);
      if (attributes ? attributes->is_linked : attributes.get_code() != ESTALE)
        co_return attributes;
      CO_ASSIGN_OR_RETURN(const Attributes current,
                          co_await file_system_.look_up(directory, listed.name));
      if (current.type != listed.type) break;
      file = current.id;
    }
    co_return Error{ESTALE};
  }

  void record_closed_size(const std::string& path, const Attributes& attributes) {
    if (attributes.has_closed_prefix()) scan_.appended_paths.insert(path);
    if (attributes.closed_size == kUnknownClosedSize && is_abandoned(attributes))
      scan_.reopened_paths.insert(path);
  }

  Task<Status> add_entry(const std::string& parent_path, FileId directory,
                         const DirectoryEntry& listed) {
    std::string path = join_path(parent_path, listed.name);
    const EntryType type = get_entry_type(listed.type);
    // A copy of another checkpoint directory brings its control directory.
    if (type == EntryType::kOther || is_hidden_name(listed.name) ||
        checkpoint_.filter.is_excluded(path, type == EntryType::kDirectory)) {
      co_return {};
    }
    if (path.size() >= PATH_MAX) co_return classify_error(Status(Error{ENAMETOOLONG}), path);
    if (std::ranges::count(checkpoint_.reserved_paths, path) != 0) {
      co_return classify_error(Status(Error{EEXIST, std::string(kNameConflictMessage)}), path);
    }
    Result<Attributes> attributes = co_await examine_entry(directory, listed);
    if (attributes.get_code() == ENOENT) co_return {};
    CO_RETURN_IF_ERROR(classify_error(attributes, path));
    if (attributes->is_damaged) {
      co_return classify_error(Status(Error{EIO, "a writeback of the file failed"}), path);
    }
    if (type == EntryType::kDirectory) next_level_.emplace_back(path, attributes->id);
    if (committed_ != nullptr &&
        !may_replace_committed_bytes(*committed_, path, get_content_version(*attributes))) {
      attributes = accept_terminated_writer(*attributes);
    }
    if (is_abandoned(*attributes)) scan_.abandoned_paths.insert(path);
    if (attributes->has_lost_writer) scan_.evicted_paths.insert(path);
    if (attributes->has_lost_writer && attributes->has_unsynced_writes &&
        attributes->interruption != WriteInterruption::kKilled) {
      scan_.resumed_paths.insert(path);
    }
    if (!is_synced(*attributes)) record_closed_size(path, *attributes);
    if (is_synced(*attributes) && attributes->interruption == WriteInterruption::kUnknown) {
      scan_.unconfirmed_paths.insert(path);
    }
    if (is_synced(*attributes) && attributes->interruption != WriteInterruption::kNone) {
      scan_.interrupted_paths.insert(path);
    }
    if (is_synced(*attributes) && attributes->has_writer &&
        (attributes->size == 0 || !attributes->has_unclosed_writes)) {
      scan_.unwritten_paths.insert(path);
    }
    (is_synced(*attributes) ? scan_.synced : scan_.unsynced)[std::move(path)] = {
        type,
        get_content_version(*attributes),
        {attributes->mode, attributes->mtime_ns},
        attributes->ctime_ns};
    co_return {};
  }

  FileSystem& file_system_;
  const Transfer& checkpoint_;
  const Snapshot* const committed_;
  CheckpointScan scan_;
  std::vector<std::pair<std::string, FileId>> next_level_;
};

}  // namespace

Snapshot CheckpointScan::get_all_entries() const {
  Snapshot entries = synced;
  entries.insert(unsynced.begin(), unsynced.end());
  return entries;
}

std::set<std::string> CheckpointScan::list_unclosed_paths() const {
  std::set<std::string> paths = unwritten_paths;
  for (const auto& [path, entry] : unsynced) paths.insert(path);
  return paths;
}

void add_entry_with_ancestors(Snapshot& snapshot, const Snapshot& source, std::string path) {
  Snapshot entries;
  for (; !path.empty() && !snapshot.contains(path); path = get_parent_path(path)) {
    if (const auto found = source.find(path); found != source.end()) entries.insert(*found);
  }
  if (path.empty() || snapshot.at(path).type == EntryType::kDirectory) snapshot.merge(entries);
}

Snapshot CheckpointScan::make_snapshot(const Snapshot& committed,
                                       const Snapshot& open_files) const {
  Snapshot snapshot = synced;
  snapshot.insert(open_files.begin(), open_files.end());
  std::map<FileId, std::string> missing_files;
  for (const auto& [path, entry] : unsynced) {
    if (const auto found = committed.find(path); found != committed.end()) snapshot.insert(*found);
    if (!snapshot.contains(path)) missing_files.emplace(entry.contents.file, path);
  }
  for (const auto& [path, entry] : committed) {
    const auto missing = missing_files.find(entry.contents.file);
    if (missing == missing_files.end()) continue;
    add_entry_with_ancestors(snapshot, committed, path);
    const auto kept = snapshot.find(path);
    if (kept != snapshot.end() && kept->second.contents.file == entry.contents.file) continue;
    const auto [moved, is_added] = snapshot.emplace(missing->second, entry);
    if (is_added) moved->second.is_moved = true;
  }
  return snapshot;
}

Snapshot CheckpointScan::select_extended_files(const Snapshot& committed) const {
  Snapshot files;
  std::multimap<FileId, const Snapshot::value_type*> uncommitted_paths;
  for (const Snapshot::value_type& item : unsynced) {
    const auto& [path, entry] = item;
    if (const auto found = committed.find(path); found != committed.end()) {
      if (!abandoned_paths.contains(path) && has_grown(found->second.contents, entry.contents))
        files.insert(item);
    } else if (appended_paths.contains(path)) {
      files.insert(item);
    } else if (reopened_paths.contains(path)) {
      const auto is_same_file = [&](const Snapshot::value_type& old) {
        return old.second.contents.file == item.second.contents.file;
      };
      if (std::ranges::none_of(committed, is_same_file)) files.insert(item);
    } else if (!abandoned_paths.contains(path)) {
      uncommitted_paths.emplace(entry.contents.file, &item);
    }
  }
  for (const auto& [path, old] : committed) {
    for (auto [next, end] = uncommitted_paths.equal_range(old.contents.file); next != end; ++next) {
      if (old.contents.size != 0 && has_grown(old.contents, next->second->second.contents))
        files.insert(*next->second);
    }
  }
  return files;
}

bool may_replace_committed_bytes(const Snapshot& committed, const std::string& path,
                                 const ContentVersion& contents) {
  const auto found = committed.find(path);
  if (found == committed.end() || found->second.is_log) return false;
  const ContentVersion& old = found->second.contents;
  return old.size != 0 &&
         (old.file != contents.file || old.truncate_count != contents.truncate_count ||
          old.size >= contents.size);
}

Task<Result<CheckpointScan>> scan_checkpoint(FileSystem& file_system, const Transfer& checkpoint,
                                             const Snapshot* committed) {
  Scanner scanner(file_system, checkpoint, committed);
  co_return co_await scanner.scan_tree();
}

Task<Status> check_contents(FileSystem& file_system, ContentVersion expected) {
  const Result<Attributes> current =
      co_await call_store("stat", get_exact_attributes(file_system, expected.file));
  if (current.get_code() != ESTALE) CO_RETURN_IF_ERROR(current);
  if (current) {
    // Only a scan that has accepted the terminated writer yields the resulting `sync_count`.
    const Attributes accepted = accept_terminated_writer(*current);
    if (is_synced(accepted) && get_content_version(accepted) == expected) co_return {};
  }
  co_return Error{kFileNotClosed, "the file changed during the copy"};
}

Task<Status> check_open_file(FileSystem& file_system, ContentVersion expected,
                             std::optional<int64_t> mtime_ns) {
  const Result<Attributes> current =
      co_await call_store("stat", get_exact_attributes(file_system, expected.file));
  if (current.get_code() != ESTALE) CO_RETURN_IF_ERROR(current);
  if (current && current->truncate_count == expected.truncate_count && !current->is_damaged &&
      current->mtime_ns == mtime_ns.value_or(current->mtime_ns)) {
    co_return {};
  }
  co_return Error{kFileNotClosed, "the file changed during the copy"};
}

}  // namespace mayfly::staging
