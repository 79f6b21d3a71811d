#include "staging/checkpoint_writer.h"

#include <sys/stat.h>

#include <set>

#include "base/task_group.h"
#include "staging/archive_directories.h"
#include "staging/copier.h"
#include "staging/hidden_names.h"
#include "staging/job_lock.h"

namespace mayfly::staging {
namespace {

constexpr size_t kStoreConcurrency = 64;

Error make_change_error() { return {kFileNotClosed, "the checkpoint changed during the copy"}; }

// The lost node may have the file open, and could write into it at any later time.
Task<Status> abandon_file(AttemptId /*lost_attempt*/) { co_return make_change_error(); }

/// Returns whether `path` had to be created.
Result<bool> ensure_control_directory(Archive& archive, const std::string& path,
                                      const std::string& control_directory) {
  ASSIGN_OR_RETURN(const auto existing, find_entry(archive, path));
  if (!existing) {
    RETURN_IF_ERROR(create_ancestors(archive, path));
    RETURN_IF_ERROR(ignore_error(archive.make_directory(path, std::nullopt), EEXIST));
    RETURN_IF_ERROR(archive.sync_directory(get_parent_path(path), {}));
  }
  RETURN_IF_ERROR(ignore_error(archive.make_directory(control_directory, S_IRWXU), EEXIST));
  RETURN_IF_ERROR(create_lock_file(archive, control_directory));
  RETURN_IF_ERROR(archive.sync_directory(path, {}));
  return !existing;
}

}  // namespace

CheckpointWriter::CheckpointWriter(WorkerContext& context, Attempt& attempt, bool& clones_files)
    : context_(context),
      attempt_(attempt),
      file_system_(context.environment.file_system),
      clones_files_(clones_files),
      path_(attempt.get_job().transfer.archive_directory),
      directory_(path_, attempt.get_id().value) {}

Task<Result<std::optional<Manifest>>> CheckpointWriter::take_over(uint64_t owner,
                                                                  bool may_replace_owner) {
  const auto load_manifest = [&](Archive& archive) -> Result<std::optional<Manifest>> {
    ASSIGN_OR_RETURN(std::optional<Manifest> manifest, directory_.load_manifest(archive));
    if (!manifest || manifest->owner == owner || may_replace_owner) return manifest;
    return make_error(EBUSY, "another job has taken over {:?}", path_);
  };
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  CO_RETURN_IF_ERROR(co_await attempt_.call_archive([&](Archive& archive) -> Status {
    ASSIGN_OR_RETURN(has_created_directory_,
                     ensure_control_directory(archive, path_, directory_.get_control_directory()));
    RETURN_IF_ERROR(load_manifest(archive));
    return directory_.create_fence(archive);
  }));
  // A successor that starts after this point removes the fence.
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  CO_ASSIGN_OR_RETURN(
      std::optional<Manifest> manifest,
      co_await attempt_.call_archive([&](Archive& archive) -> Result<std::optional<Manifest>> {
        RETURN_IF_ERROR(directory_.remove_other_fences(archive));
        return load_manifest(archive);
      }));
  if (manifest && !manifest->operations.empty()) {
    CO_RETURN_IF_ERROR(co_await apply_manifest(*manifest));
  }
  if (manifest) committed_ = *manifest;
  committed_.operations.clear();
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  CO_RETURN_IF_ERROR(co_await attempt_.call_archive(
      [&](Archive& archive) { return directory_.remove_uncommitted_entries(archive); }));
  co_return manifest;
}

Task<Status> CheckpointWriter::apply_manifest(const Manifest& manifest) {
  for (const ArchiveStep& step : directory_.plan_application(manifest)) {
    CO_RETURN_IF_ERROR(co_await context_.run_archive_step(attempt_, step));
  }
  co_return {};
}

Task<Status> CheckpointWriter::commit_unchanged(Manifest manifest) {
  manifest.generation = committed_.generation + 1;
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  CO_RETURN_IF_ERROR(co_await attempt_.call_archive(
      [&](Archive& archive) { return directory_.commit_manifest(archive, manifest); }));
  CO_RETURN_IF_ERROR(co_await apply_manifest(manifest));
  committed_ = std::move(manifest);
  committed_.operations.clear();
  co_return {};
}

Task<> CheckpointWriter::close_handle(std::optional<FileHandle>& handle) {
  if (handle) std::ignore = co_await file_system_.close_file(*std::exchange(handle, std::nullopt));
}

Task<Status> CheckpointWriter::open_file(ChangedFile& file) {
  if (file.entry.type != EntryType::kRegular) co_return {};
  const Result<OpenedFile> opened =
      co_await call_store("open", file_system_.open_file(file.entry.contents.file, {}));
  if (opened.get_code() == ESTALE) co_return make_change_error();
  CO_RETURN_IF_ERROR(opened);
  file.handle = opened->handle;
  co_return {};
}

/// Without space for the clone, the original is copied.
Task<Status> CheckpointWriter::clone_file(Attempt& attempt, ChangedFile& file) {
  if (file.entry.type != EntryType::kRegular) co_return {};
  const std::string name = fmt::format("{:x}", context_.environment.executor.get_random());
  const Result<OpenedFile> clone =
      co_await file_system_.create_unnamed_file(kRootDirectory, name, S_IRUSR | S_IWUSR);
  if (!clone) co_return {};
  std::optional<FileHandle> unused_handle = clone->handle;
  const Result<VerifiedCopy> result =
      co_await run_work(attempt, {.entry = file.entry, .clone = clone->attributes.id});
  if (result) {
    file.clone = clone->attributes.id;
    std::swap(file.handle, unused_handle);
  }
  co_await close_handle(unused_handle);
  co_return result.get_code() == kFileNotClosed ? result.get_error() : attempt_.check_active();
}

Task<Status> CheckpointWriter::preserve_files(std::vector<ChangedFile>& files) {
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      files.size(), kStoreConcurrency, [&](size_t index) { return open_file(files[index]); }));
  if (!clones_files_) co_return {};
  uint64_t byte_count = 0;
  for (const ChangedFile& file : files) byte_count += file.entry.contents.size;
  // The clones leave the program at least as much space as they take.
  const Result<FileSystemUsage> usage = co_await file_system_.get_usage();
  if (!usage || usage->available_bytes < 2 * byte_count) co_return {};
  // The pools of a fallback transfer do not wait for the archive.
  Job job = attempt_.get_job();
  job.transfer.is_fallback = true;
  Attempt attempt(context_.environment, std::move(job),
                  {attempt_.get_id(), {context_.environment.executor.get_random()}});
  context_.scheduler.register_attempt(attempt);
  co_return co_await run_concurrently(files.size(), context_.window_size, [&](size_t index) {
    return clone_file(attempt, files[index]);
  });
}

std::string CheckpointWriter::get_location(const std::string& directory) const {
  const auto found = hidden_entries_.find(directory);
  return found == hidden_entries_.end() ? join_path(path_, directory) : found->second.archive_path;
}

Task<Status> CheckpointWriter::create_directories(const Snapshot& snapshot) {
  const auto is_committed_directory = [this](const std::string& path) {
    const auto found = committed_.entries.find(path);
    return found != committed_.entries.end() && found->second.type == EntryType::kDirectory;
  };
  for (const auto& [path, entry] : snapshot) {
    if (entry.type != EntryType::kDirectory || is_committed_directory(path) ||
        hidden_entries_.contains(path)) {
      continue;
    }
    const std::string parent = get_location(get_parent_path(path));
    const std::string hidden_path =
        join_path(parent, make_hidden_name(directory_.get_control_directory(),
                                           context_.environment.executor.get_random()));
    const auto create_unless_present = [&](Archive& archive) -> Result<bool> {
      ASSIGN_OR_RETURN(const auto existing,
                       find_entry(archive, join_path(parent, get_last_component(path))));
      if (existing && existing->type == EntryType::kDirectory) return false;
      RETURN_IF_ERROR(create_directory(archive, hidden_path, entry.attributes.mode | S_IRWXU));
      return true;
    };
    CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
    CO_ASSIGN_OR_RETURN(const bool is_hidden,
                        co_await attempt_.call_archive(create_unless_present));
    if (is_hidden) hidden_entries_[path] = {entry, hidden_path};
  }
  co_return {};
}

Task<Result<VerifiedCopy>> CheckpointWriter::run_work(Attempt& attempt, SnapshotWork work) {
  const ShardId shard = get_inode_shard(work.entry.contents.file);
  CO_ASSIGN_OR_RETURN(WorkResult result, co_await context_.scheduler.run_work(
                                             attempt, shard, std::move(work), abandon_file));
  co_return std::move(result.copy);
}

Task<Status> CheckpointWriter::copy_file(const ChangedFile& file) {
  const std::string archive_path =
      join_path(get_location(get_parent_path(file.path)),
                make_hidden_name(directory_.get_control_directory(),
                                 context_.environment.executor.get_random()));
  const Result<VerifiedCopy> copy =
      co_await run_work(attempt_, {file.entry, file.clone, archive_path});
  if (copy) {
    hidden_entries_[file.path] = {
        file.entry,
        archive_path,
        {copy->attributes.size, copy->attributes.preserved.mtime_ns, copy->checksum}};
    co_return {};
  }
  std::ignore = co_await attempt_.call_archive(
      [&](Archive& archive) { return archive.unlink_file(archive_path); });
  if (copy.get_code() == kFileNotClosed) clones_files_ = true;
  if (copy.get_code() == kFileNotClosed || copy.get_code() == kOutcomeUnknown) {
    co_return make_change_error();
  }
  co_return make_error(copy.get_code(), "{:?}: {}", file.path, copy.get_error().to_string());
}

Task<Status> CheckpointWriter::copy_files(const Snapshot& snapshot, std::vector<ChangedFile>& files,
                                          const std::function<bool()>& is_superseded) {
  CO_RETURN_IF_ERROR(co_await preserve_files(files));
  std::vector<HiddenEntry> obsolete_entries;
  std::erase_if(hidden_entries_, [&](const auto& item) {
    const auto current = snapshot.find(item.first);
    if (current != snapshot.end() && current->second == item.second.entry) return false;
    obsolete_entries.push_back(item.second);
    return true;
  });
  // Files come before their directories.
  std::ranges::reverse(obsolete_entries);
  for (const HiddenEntry& obsolete : obsolete_entries) {
    CO_RETURN_IF_ERROR(co_await attempt_.call_archive([&](Archive& archive) {
      return remove_tree(archive, obsolete.archive_path, obsolete.entry.type);
    }));
  }
  CO_RETURN_IF_ERROR(co_await create_directories(snapshot));
  co_return co_await run_concurrently(files.size(), context_.window_size,
                                      [&](size_t index) -> Task<Status> {
                                        if (is_superseded()) co_return make_change_error();
                                        CO_RETURN_IF_ERROR(co_await copy_file(files[index]));
                                        co_await close_handle(files[index].handle);
                                        co_return {};
                                      });
}

Task<Result<uint64_t>> CheckpointWriter::copy_snapshot(const Snapshot& snapshot,
                                                       std::function<bool()> is_superseded) {
  std::vector<ChangedFile> files;
  uint64_t byte_count = 0;
  for (const auto& [path, entry] : snapshot) {
    const auto committed = committed_.entries.find(path);
    if (entry.type == EntryType::kDirectory ||
        (committed != committed_.entries.end() && committed->second == entry)) {
      continue;
    }
    byte_count += entry.contents.size;
    const auto hidden = hidden_entries_.find(path);
    if (hidden == hidden_entries_.end() || hidden->second.entry != entry) {
      files.push_back({path, entry});
    }
  }
  const Status status = co_await copy_files(snapshot, files, is_superseded);
  std::ignore =
      co_await run_concurrently(files.size(), kStoreConcurrency, [&](size_t index) -> Task<Status> {
        co_await close_handle(files[index].handle);
        co_return {};
      });
  CO_RETURN_IF_ERROR(status);
  co_return byte_count;
}

/// A restored file may be in use under another name, or under none, while its data is still only in
/// the archive. A read waits for its chunk.
Task<Status> CheckpointWriter::complete_import(const SnapshotEntry& entry) {
  if (entry.type != EntryType::kRegular) co_return {};
  const Result<Attributes> attributes = co_await file_system_.get_attributes(entry.contents.file);
  if (!attributes || !attributes->is_importing) co_return {};
  const uint64_t chunk_size = context_.environment.layout.chunk_size;
  const auto read_chunks = [&](const OpenedFile& file) {
    return run_concurrently(
        entry.contents.size / chunk_size + 1, context_.concurrency,
        [&, handle = file.handle](size_t index) -> Task<Status> {
          CO_RETURN_IF_ERROR(co_await file_system_.read_file(handle, index * chunk_size, 1));
          co_return {};
        });
  };
  const Status status = co_await use_store_file(
      file_system_, file_system_.open_file(entry.contents.file, {}), read_chunks);
  co_return ignore_error(status, ESTALE);
}

/// The directory was created before its mode in the store was known.
Task<Status> CheckpointWriter::set_directory_mode(uint32_t store_mode) {
  return attempt_.call_archive([this, store_mode](Archive& archive) -> Status {
    ASSIGN_OR_RETURN(const ArchiveAttributes current, archive.get_attributes(path_));
    const uint32_t mode = current.preserved.mode & (store_mode | S_IRWXU | S_ISGID);
    return mode == current.preserved.mode ? Status() : archive.sync_directory(path_, {mode});
  });
}

Task<Status> CheckpointWriter::commit_snapshot(Snapshot snapshot, std::string marker_pattern,
                                               std::optional<uint32_t> directory_mode) {
  Manifest next{.owner = committed_.owner,
                .marker_pattern = std::move(marker_pattern),
                .precopy_directories = committed_.precopy_directories,
                .entries = std::move(snapshot)};
  std::map<std::string, std::string> hidden_names;
  std::set<std::string> locations;
  for (const auto& [path, entry] : next.entries) {
    const auto hidden = hidden_entries_.find(path);
    if (hidden != hidden_entries_.end()) {
      hidden_names[path] = get_last_component(hidden->second.archive_path);
      locations.insert(get_parent_path(hidden->second.archive_path));
      if (entry.type == EntryType::kDirectory) locations.insert(hidden->second.archive_path);
    }
    if (entry.type == EntryType::kDirectory) continue;
    next.copies[path] =
        hidden != hidden_entries_.end() ? hidden->second.copy : committed_.copies.at(path);
  }
  plan_operations(committed_, hidden_names, next);
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      next.operations.size(), kStoreConcurrency, [&](size_t index) -> Task<Status> {
        const auto replaced = committed_.entries.find(next.operations[index].path);
        if (replaced == committed_.entries.end()) co_return {};
        co_return co_await complete_import(replaced->second);
      }));
  const std::vector<std::string> paths(locations.begin(), locations.end());
  CO_RETURN_IF_ERROR(co_await context_.run_archive_step(
      attempt_, {paths.size(), [&](Archive& archive, size_t index) {
                   return archive.sync_directory(paths[index], {});
                 }}));
  if (committed_.is_directory_new && directory_mode) {
    CO_RETURN_IF_ERROR(co_await set_directory_mode(*directory_mode));
  }
  hidden_entries_.clear();
  co_return co_await commit_unchanged(std::move(next));
}

Task<Status> CheckpointWriter::finish_directory() {
  co_await context_.locks.release_on_all_holders(directory_.get_control_directory());
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  co_return co_await attempt_.call_archive([this](Archive& archive) -> Status {
    RETURN_IF_ERROR(directory_.remove_uncommitted_entries(archive));
    RETURN_IF_ERROR(remove_lock_file(archive, directory_.get_control_directory()));
    return directory_.remove_fence(archive);
  });
}

}  // namespace mayfly::staging
