#include "staging/checkpoint/checkpoint_writer.h"

#include <sys/stat.h>

#include <set>

#include <absl/cleanup/cleanup.h>

#include "base/task_group.h"
#include "metadata/protocol/import_messages.h"
#include "staging/archive/archive_directories.h"
#include "staging/archive/case_collisions.h"
#include "staging/checkpoint/checkpoint_names.h"
#include "staging/checkpoint/large_tables.h"
#include "staging/job/job_lock.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/copier.h"

namespace mayfly::staging {
namespace {

constexpr size_t kStoreConcurrency = 64;
/// A copy is repeated after the file's clone, a join and the loss of a node.
constexpr size_t kMaxCopyCount = 4;

Error make_change_error() { return {kFileNotClosed, "the checkpoint changed during the copy"}; }

/// Returns a path of either snapshot and one of `next` that differ only in case.
std::optional<std::pair<std::string, std::string>> find_case_collision(const Snapshot& committed,
                                                                       const Snapshot& next) {
  absl::flat_hash_map<uint64_t, const std::string*> paths;
  // The removal of a committed path would delete the copy that has its new spelling.
  for (const auto& [path, entry] : committed) paths[hash_folded_name(path)] = &path;
  for (const auto& [path, entry] : next) {
    const auto other = paths.try_emplace(hash_folded_name(path), &path).first;
    if (*other->second != path) return std::pair(*other->second, path);
  }
  return std::nullopt;
}

/// Returns whether `path` had to be created. A job that starts passes `new_owner`, and fails
/// if another job has claimed the lock file.
Result<bool> ensure_control_directory(Archive& archive, const std::string& path,
                                      const std::string& control_directory,
                                      const std::optional<LockOwner>& new_owner) {
  ASSIGN_OR_RETURN(const auto existing, find_entry(archive, path));
  if (!existing) {
    RETURN_IF_ERROR(create_ancestors(archive, path));
    RETURN_IF_ERROR(ignore_error(archive.make_directory(path, std::nullopt), EEXIST));
    RETURN_IF_ERROR(archive.sync_directory(get_parent_path(path), {}));
  }
  RETURN_IF_ERROR(ignore_error(archive.make_directory(control_directory, S_IRWXU), EEXIST));
  RETURN_IF_ERROR(new_owner ? claim_lock_file(archive, control_directory, *new_owner)
                            : create_lock_file(archive, control_directory));
  RETURN_IF_ERROR(archive.sync_directory(path, {}));
  return !existing;
}

}  // namespace

CheckpointWriter::CheckpointWriter(WorkerContext& context, Attempt& attempt,
                                   std::atomic<uint64_t>& step_count)
    : context_(context),
      attempt_(attempt),
      step_count_(step_count),
      file_system_(context.environment.file_system),
      path_(attempt.get_job().transfer.archive_directory),
      directory_(path_, attempt.get_id().value) {}

CheckpointWriter::~CheckpointWriter() {
  clear_manifest(environment_, committed_);
  clear_table(environment_, hidden_entries_);
}

Task<Result<std::optional<Manifest>>> CheckpointWriter::take_over(const LockOwner& owner,
                                                                  bool may_replace_owner) {
  const auto load_manifest = [&](Archive& archive) -> Result<std::optional<Manifest>> {
    ASSIGN_OR_RETURN(std::optional<Manifest> manifest, directory_.load_manifest(archive));
    if (!manifest || manifest->owner == owner.drain_id || may_replace_owner) return manifest;
    return make_error(EBUSY, "another job has taken over {:?}", path_);
  };
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  CO_RETURN_IF_ERROR(co_await call_archive([&](Archive& archive) -> Status {
    ASSIGN_OR_RETURN(
        has_created_directory_,
        ensure_control_directory(archive, path_, directory_.get_control_directory(),
                                 may_replace_owner ? std::optional(owner) : std::nullopt));
    RETURN_IF_ERROR(load_manifest(archive));
    return directory_.create_fence(archive);
  }));
  // A successor that starts after this point removes the fence. An earlier one may not have seen
  // it.
  if (const Status status = co_await attempt_.confirm_lease(); !status) {
    std::ignore = co_await call_archive(
        [this](Archive& archive) { return directory_.remove_fence(archive); });
    co_return status.get_error();
  }
  CO_ASSIGN_OR_RETURN(
      std::optional<Manifest> manifest,
      co_await call_archive([&](Archive& archive) -> Result<std::optional<Manifest>> {
        RETURN_IF_ERROR(directory_.remove_other_fences(archive));
        return load_manifest(archive);
      }));
  if (manifest) {
    if (!manifest->operations.empty()) CO_RETURN_IF_ERROR(co_await apply_manifest(*manifest));
    committed_ =
        co_await process_table(environment_, manifest->entries.size() + manifest->operations.size(),
                               [&] { return *manifest; });
    clear_table(environment_, committed_.operations);
  }
  CO_RETURN_IF_ERROR(co_await remove_uncommitted_entries());
  co_return manifest;
}

Task<Status> CheckpointWriter::run_step(const ArchiveStep& step) {
  const auto run_operation = [&](Archive& archive, size_t index) {
    CountingArchive counting_archive(archive, step_count_);
    return step.run_operation(counting_archive, index);
  };
  co_return co_await context_.run_archive_step(
      attempt_, {step.operation_count, run_operation, step.count_bytes});
}

Task<Status> CheckpointWriter::run_steps(std::vector<ArchiveStep> steps) {
  size_t operation_count = 0;
  for (const ArchiveStep& step : steps) operation_count += step.operation_count;
  Status status;
  for (size_t index = 0; status && index < steps.size(); ++index)
    status = co_await run_step(steps[index]);
  // The steps own the paths of their operations.
  co_await process_table(environment_, operation_count, [&] { steps.clear(); });
  co_return status;
}

/// As that of `CheckpointDirectory`, with the directories of each level in parallel.
Task<Status> CheckpointWriter::remove_uncommitted_entries() {
  for (std::vector<std::string> level = {""}; !level.empty();) {
    std::vector<std::vector<std::string>> subdirectories(level.size());
    const auto clean_directory = [&](Archive& archive, size_t index) -> Status {
      ASSIGN_OR_RETURN(subdirectories[index], directory_.clean_directory(archive, level[index]));
      return {};
    };
    CO_RETURN_IF_ERROR(co_await run_step({level.size(), clean_directory}));
    size_t path_count = level.size();
    for (const auto& paths : subdirectories) path_count += paths.size();
    co_await process_table(environment_, path_count, [&] {
      level.clear();
      for (auto& paths : std::exchange(subdirectories, {}))
        std::ranges::move(paths, std::back_inserter(level));
    });
  }
  co_return {};
}

Task<Status> CheckpointWriter::apply_manifest(const Manifest& manifest) {
  co_return co_await run_steps(
      co_await process_table(environment_, manifest.entries.size() + manifest.operations.size(),
                             [&] { return directory_.plan_application(manifest); }));
}

Task<Status> CheckpointWriter::commit_unchanged(Manifest manifest) {
  const absl::Cleanup clear_tables = [&] { clear_manifest(environment_, manifest); };
  manifest.generation = committed_.generation + 1;
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  CO_RETURN_IF_ERROR(co_await call_archive(
      [&](Archive& archive) { return directory_.commit_manifest(archive, manifest); }));
  CO_RETURN_IF_ERROR(co_await apply_manifest(manifest));
  std::swap(committed_, manifest);
  clear_table(environment_, committed_.operations);
  co_return {};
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
  std::map<int64_t, std::vector<const Snapshot::value_type*>> levels;
  co_await process_table(environment_, snapshot.size(), [&] {
    for (const auto& item : snapshot) {
      const auto& [path, entry] = item;
      if (entry.type == EntryType::kDirectory && !is_committed_directory(path) &&
          !hidden_entries_.contains(path)) {
        levels[std::ranges::count(path, '/')].push_back(&item);
      }
    }
  });
  for (const auto& level : levels) {
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(level.second.size(), context_.concurrency, [&](size_t index) {
          return create_hidden_directory(level.second[index]->first, level.second[index]->second);
        }));
  }
  co_return {};
}

/// Does nothing if the archive has the directory `path`. Its parent must exist.
Task<Status> CheckpointWriter::create_hidden_directory(const std::string& path,
                                                       const SnapshotEntry& entry) {
  const std::string parent = get_location(get_parent_path(path));
  // A hidden name at each level would soon exceed PATH_MAX.
  const std::string hidden_path = hidden_entries_.contains(get_parent_path(path))
                                      ? join_path(parent, get_last_component(path))
                                      : make_hidden_path(path);
  const auto create_unless_present = [&](Archive& archive) -> Result<bool> {
    ASSIGN_OR_RETURN(const auto existing,
                     find_entry(archive, join_path(parent, get_last_component(path))));
    if (existing && existing->type == EntryType::kDirectory) return false;
    RETURN_IF_ERROR(make_directory_writable(archive, parent));
    RETURN_IF_ERROR(create_directory(archive, hidden_path, entry.attributes.mode | S_IRWXU));
    return true;
  };
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  CO_ASSIGN_OR_RETURN(const bool is_hidden, co_await call_archive(create_unless_present));
  if (is_hidden) hidden_entries_[path] = {entry, hidden_path};
  co_return {};
}

Task<Status> CheckpointWriter::make_parents_writable(const Snapshot& files) {
  std::vector<std::string> paths = co_await process_table(environment_, files.size(), [&] {
    std::set<std::string> parents;
    for (const auto& [path, entry] : files) parents.insert(get_location(get_parent_path(path)));
    return std::vector(parents.begin(), parents.end());
  });
  const absl::Cleanup clear_paths = [&] { clear_table(environment_, paths); };
  co_return co_await run_step({paths.size(), [&](Archive& archive, size_t index) {
                                 return make_directory_writable(archive, paths[index]);
                               }});
}

Snapshot CheckpointWriter::select_uncopied_files(const Snapshot& snapshot) const {
  Snapshot files;
  for (const auto& [path, entry] : snapshot) {
    const auto committed = committed_.entries.find(path);
    const auto hidden = hidden_entries_.find(path);
    if (entry.type != EntryType::kDirectory &&
        (committed == committed_.entries.end() || committed->second != entry) &&
        (hidden == hidden_entries_.end() || hidden->second.entry != entry)) {
      files.emplace_hint(files.end(), path, entry);
    }
  }
  return files;
}

Task<Status> CheckpointWriter::remove_obsolete_entries(const Snapshot& snapshot) {
  std::vector<HiddenEntry> obsolete_entries;
  const absl::Cleanup clear_entries = [&] { clear_table(environment_, obsolete_entries); };
  co_await process_table(environment_, hidden_entries_.size(), [&] {
    std::erase_if(hidden_entries_, [&](const auto& item) {
      const auto current = snapshot.find(item.first);
      if (current != snapshot.end() && current->second == item.second.entry) return false;
      obsolete_entries.push_back(item.second);
      return true;
    });
    // Files come before their directories.
    std::ranges::reverse(obsolete_entries);
  });
  for (const HiddenEntry& obsolete : obsolete_entries) {
    CO_RETURN_IF_ERROR(co_await call_archive([&](Archive& archive) {
      return remove_tree(archive, obsolete.archive_path, obsolete.entry.type);
    }));
  }
  co_return {};
}

std::string CheckpointWriter::make_hidden_path(const std::string& path) const {
  return join_path(get_location(get_parent_path(path)),
                   make_hidden_name(directory_.get_control_directory(),
                                    context_.environment.executor.get_random()));
}

/// Leaves the failed ones in `copies`, and returns kFileNotClosed only if all of those have that.
Task<Status> CheckpointWriter::copy_batch(HeldFiles& held_files,
                                          std::vector<HeldFiles::Copy>& copies) {
  for (HeldFiles::Copy& copy : copies) copy.archive_path = make_hidden_path(copy.path);
  co_await held_files.copy_files(attempt_, copies);
  Status status;
  for (const auto& [path, entry, archive_path, copy] : copies) {
    if (copy) {
      hidden_entries_[path] = {
          entry,
          archive_path,
          {copy->attributes.size, copy->attributes.preserved.mtime_ns, copy->checksum}};
    } else if (status || status.get_code() == kFileNotClosed) {
      status = make_error(copy.get_code(), "{:?}: {}", path, copy.get_error().to_string());
    }
  }
  std::erase_if(copies, [](const HeldFiles::Copy& copy) { return copy.result.is_ok(); });
  for (const HeldFiles::Copy& copy : copies) {
    std::ignore = co_await call_archive(
        [&](Archive& archive) { return archive.unlink_file(copy.archive_path); });
  }
  co_return status;
}

Task<Status> CheckpointWriter::check_case_collisions(const Snapshot& snapshot) {
  const size_t entry_count = committed_.entries.size() + snapshot.size();
  const auto collision = co_await process_table(
      environment_, entry_count, [&] { return find_case_collision(committed_.entries, snapshot); });
  if (collision) {
    const std::string& directory = directory_.get_control_directory();
    const std::string name =
        make_hidden_name(directory, context_.environment.executor.get_random());
    CO_ASSIGN_OR_RETURN(const bool ignores_case, co_await call_archive([&](Archive& archive) {
                          return probe_case_folding(archive, path_, name);
                        }));
    if (ignores_case) {
      co_return make_error(EEXIST, "{:?} and {:?} differ only in case, which the archive ignores",
                           collision->first, collision->second);
    }
  }
  auto groups = co_await process_table(environment_, entry_count, [&] {
    return find_ambiguous_siblings(committed_.entries, snapshot);
  });
  for (const auto& group : groups) {
    const std::string scratch_directory =
        join_path(path_, make_hidden_name(directory_.get_control_directory(),
                                          context_.environment.executor.get_random()));
    CO_RETURN_IF_ERROR(co_await call_archive([&](Archive& archive) {
      return check_siblings(archive, scratch_directory, group.first, group.second);
    }));
  }
  co_await process_table(environment_, entry_count, [&] { groups.clear(); });
  co_return {};
}

Task<Result<uint64_t>> CheckpointWriter::copy_snapshot(const Snapshot& snapshot,
                                                       HeldFiles& held_files,
                                                       std::function<bool()> is_superseded) {
  Snapshot files = co_await process_table(environment_, snapshot.size(),
                                          [&] { return select_uncopied_files(snapshot); });
  const absl::Cleanup clear_files = [&] { clear_table(environment_, files); };
  CO_RETURN_IF_ERROR(co_await held_files.hold_files(files));
  CO_RETURN_IF_ERROR(co_await remove_obsolete_entries(snapshot));
  CO_RETURN_IF_ERROR(co_await check_case_collisions(snapshot));  // It needs the freed space.
  CO_RETURN_IF_ERROR(co_await create_directories(snapshot));
  CO_RETURN_IF_ERROR(co_await make_parents_writable(files));
  std::vector<std::vector<HeldFiles::Copy>> batches =
      co_await held_files.divide_into_batches(files);
  const auto copy_next = [&](size_t index) -> Task<Status> {
    for (size_t copy_count = 1; !is_superseded(); ++copy_count) {
      const Status status = co_await copy_batch(held_files, batches[index]);
      ++step_count_;
      if (status.get_code() != kFileNotClosed || copy_count == kMaxCopyCount) co_return status;
    }
    co_return make_change_error();
  };
  const Status status = co_await run_concurrently(batches.size(), context_.window_size, copy_next);
  uint64_t byte_count = 0;
  co_await process_table(environment_, snapshot.size(), [&] {
    batches.clear();
    for (const auto& [path, hidden] : hidden_entries_) byte_count += hidden.copy.size;
  });
  CO_RETURN_IF_ERROR(status);
  co_return byte_count;
}

/// A restored file may be in use under another name, or under none, while its data is still only in
/// the archive. A read waits for its chunk.
Task<Status> CheckpointWriter::complete_import(const SnapshotEntry& entry) {
  if (entry.type != EntryType::kRegular || !is_imported_id(entry.contents.file)) co_return {};
  const Result<Attributes> attributes = co_await file_system_.get_attributes(entry.contents.file);
  if (!attributes || !attributes->is_importing) co_return {};
  const uint64_t chunk_size = context_.environment.layout.chunk_size;
  const auto read_chunks = [&](const OpenedFile& file) {
    return run_concurrently(
        entry.contents.size / chunk_size + 1, context_.concurrency,
        [&, handle = file.handle](size_t index) -> Task<Status> {
          CO_RETURN_IF_ERROR(co_await file_system_.read_file(handle, index * chunk_size, 1));
          ++step_count_;
          co_return {};
        });
  };
  const Status status = co_await use_store_file(
      file_system_, file_system_.open_file(entry.contents.file, {}), read_chunks);
  if (!status) co_return ignore_error(status, ESTALE);
  // A full store serves a read from the archive, and imports nothing.
  const Result<Attributes> current = co_await file_system_.collect_attributes(entry.contents.file);
  if (!current) co_return ignore_error(current.get_error(), ESTALE);
  if (!current->is_importing) co_return {};
  co_return Error{ENOSPC,
                  "the store has no space for a restored file that the job still has, and whose "
                  "only copy the commit would replace"};
}

/// Takes from the archive's directory the permissions that the store's has lost. None are added,
/// because that would widen the mask of an ACL.
Task<Status> CheckpointWriter::restrict_directory(std::string path, uint32_t old_mode,
                                                  uint32_t mode) {
  const uint32_t lost_bits = old_mode & ~mode & (S_IRWXG | S_IRWXO);
  if (lost_bits == 0) co_return {};
  co_return co_await call_archive([&](Archive& archive) -> Status {
    ASSIGN_OR_RETURN(const ArchiveAttributes current, archive.get_attributes(path));
    return archive.sync_directory(path, {current.preserved.mode & ~lost_bits});
  });
}

Task<Status> CheckpointWriter::restrict_directories(const Manifest& next) {
  if (committed_.directory_mode && next.directory_mode) {
    CO_RETURN_IF_ERROR(co_await restrict_directory(path_ + "/.", *committed_.directory_mode,
                                                   *next.directory_mode));
  }
  for (StepCounter steps; const auto& [path, entry] : next.entries) {
    if (steps.count_entry()) co_await yield_executor();
    if (entry.type != EntryType::kDirectory) continue;
    const auto hidden = hidden_entries_.find(path);
    const auto committed = committed_.entries.find(path);
    if (hidden == hidden_entries_.end() && committed == committed_.entries.end()) continue;
    const SnapshotEntry& old =
        hidden != hidden_entries_.end() ? hidden->second.entry : committed->second;
    CO_RETURN_IF_ERROR(co_await restrict_directory(get_location(path), old.attributes.mode,
                                                   entry.attributes.mode));
  }
  co_return {};
}

Task<Status> CheckpointWriter::keep_previous_commit(const Manifest& next, bool is_declared) {
  if (std::exchange(skips_previous_commit_, false)) co_return Error{ENOSPC};
  const KeptCommits& kept_commits = directory_.get_kept_commits();
  // A line of a log must not displace the last whole generation.
  const size_t operation_count = next.operations.size();
  if (co_await process_table(environment_, operation_count, [&] {
        return !is_declared && KeptCommits::has_only_extensions(committed_, next);
      })) {
    CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
    const Status status = co_await call_archive(
        [&](Archive& archive) { return kept_commits.add_extended_files(archive, next); });
    if (status) co_return {};
  }
  co_return co_await run_steps(co_await process_table(
      environment_, operation_count, [&] { return kept_commits.plan_previous(committed_, next); }));
}

Task<Status> CheckpointWriter::remove_previous_commit() {
  co_return co_await call_archive([this](Archive& archive) -> Status {
    RETURN_IF_ERROR(directory_.get_kept_commits().remove_pending(archive));
    return directory_.get_kept_commits().remove_commit(archive, KeptCommit::kPrevious);
  });
}

/// Fills the `copies` and `operations` of `next`. Returns the directories with new hidden entries.
std::vector<std::string> CheckpointWriter::plan_commit(Manifest& next) const {
  std::map<std::string, std::string> hidden_names;
  std::set<std::string> locations;
  for (const auto& [path, entry] : next.entries) {
    const auto hidden = hidden_entries_.find(path);
    if (hidden != hidden_entries_.end()) {
      const std::string name = get_last_component(hidden->second.archive_path);
      if (is_hidden_name(name)) hidden_names[path] = name;
      locations.insert(get_parent_path(hidden->second.archive_path));
      if (entry.type == EntryType::kDirectory) locations.insert(hidden->second.archive_path);
    }
    if (entry.type == EntryType::kDirectory) continue;
    next.copies[path] =
        hidden != hidden_entries_.end() ? hidden->second.copy : committed_.copies.at(path);
  }
  plan_operations(committed_, hidden_names, attempt_.get_job().transfer.marker, next);
  return {locations.begin(), locations.end()};
}

Task<Status> CheckpointWriter::commit_snapshot(Manifest next, bool is_declared,
                                               std::function<void(const Error&)> on_irreversible) {
  const size_t entry_count = committed_.entries.size() + next.entries.size();
  std::vector<std::string> paths =
      co_await process_table(environment_, entry_count, [&] { return plan_commit(next); });
  const absl::Cleanup clear_tables = [&] {
    clear_table(environment_, paths);
    clear_manifest(environment_, next);
  };
  CO_RETURN_IF_ERROR(co_await run_in_steps(
      next.operations.size(), kStoreConcurrency, [&](size_t index) -> Task<Status> {
        const auto replaced = committed_.entries.find(next.operations[index].path);
        if (replaced == committed_.entries.end()) co_return {};
        co_return co_await complete_import(replaced->second);
      }));
  CO_RETURN_IF_ERROR(co_await run_step({paths.size(), [&](Archive& archive, size_t index) {
                                          return archive.sync_directory(paths[index], {});
                                        }}));
  CO_RETURN_IF_ERROR(co_await restrict_directories(next));
  if (!co_await process_table(environment_, entry_count, [&] { return is_clean(next.entries); })) {
    CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
    CO_ASSIGN_OR_RETURN(auto steps, co_await call_archive([&](Archive& archive) {
                          return directory_.get_kept_commits().plan_last_clean(archive, committed_,
                                                                               next);
                        }));
    CO_RETURN_IF_ERROR(co_await run_steps(std::move(steps)));
  }
  if (!next.operations.empty()) {
    const Status status = co_await keep_previous_commit(next, is_declared);
    CO_RETURN_IF_ERROR(attempt_.check_active());
    // An archive without hard links or without space still gets commits.
    if (!status) CO_RETURN_IF_ERROR(co_await remove_previous_commit());
    if (!status) on_irreversible(status.get_error());
  }
  clear_table(environment_, hidden_entries_);
  co_return co_await commit_unchanged(std::move(next));
}

Task<Status> CheckpointWriter::finish_directory() {
  co_await context_.locks.release_on_all_holders(directory_.get_control_directory());
  CO_RETURN_IF_ERROR(co_await remove_uncommitted_entries());
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  co_return co_await call_archive([this](Archive& archive) -> Status {
    RETURN_IF_ERROR(remove_lock_file(archive, directory_.get_control_directory()));
    return directory_.remove_fence(archive);
  });
}

}  // namespace mayfly::staging
