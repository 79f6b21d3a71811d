#include "staging/precopy/result_restorer.h"

#include <absl/container/node_hash_map.h>

#include "base/task_group.h"
#include "fs/api/forwarding_file_system.h"
#include "fs/imports/import_control.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"
#include "staging/precopy/earlier_results.h"
#include "staging/transfer/memory_charge.h"

namespace mayfly::staging {
namespace {

constexpr Duration kLoadTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;
constexpr LeaseId kFirstLease{1};
/// The cached names of a node without a lease could form a cycle.
constexpr int kMaxPathDepth = 2048;

struct LoadResultIndex {
  static constexpr std::string_view kName = "staging.LoadResultIndex";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;
};

/// Names the symlink of `kHiddenDirectory` whose target is the id of the importing file.
std::string get_import_note_name(std::string_view archive_path) {
  return fmt::format("_imported_{:016x}", hash_name(archive_path));
}

/// Names the symlink of `kHiddenDirectory` which says that the job has listed `directory`.
std::string get_listing_note_name(FileId directory) {
  return fmt::format("_listed_{:016x}", directory.value);
}

Task<Status> add_note(FileSystem& file_system, std::string name, FileId file) {
  const Result<Attributes> note = co_await file_system.make_symlink(
      kHiddenDirectory, std::move(name), std::to_string(file.value));
  co_return note ? Status() : ignore_error(note.get_error(), EEXIST);
}

class ResultRestorer final : public ForwardingFileSystem {
 public:
  explicit ResultRestorer(const StagingEnvironment& environment)
      : ForwardingFileSystem(environment.file_system), environment_(environment) {
    environment.endpoint.handle_calls<LoadResultIndex>(
        [this](CallContext&, LoadResultIndex) -> Task<Result<Empty>> {
          CO_RETURN_IF_ERROR(co_await load_index());
          co_return Empty();
        });
  }

  Task<Result<Attributes>> look_up(FileId directory, std::string name) override {
    return start_lookup(&FileSystem::look_up, {directory, std::move(name)});
  }

  Task<Result<Attributes>> look_up_for_reading(FileId directory, std::string name) override {
    return start_lookup(&FileSystem::look_up_for_reading, {directory, std::move(name)});
  }

  Task<Result<Attributes>> look_up_for_opening(FileId directory, std::string name) override {
    return start_lookup(&FileSystem::look_up_for_opening, {directory, std::move(name)});
  }

  Task<Result<OpenedFile>> create_file(FileId directory, std::string name, uint32_t mode,
                                       OpenOptions options) override {
    if (!is_active() || options.truncates || (options.is_exclusive && !options.is_probe))
      return get_target().create_file(directory, std::move(name), mode, options);
    return restore_and_open({directory, std::move(name)}, mode, options);
  }

  Task<Result<Attributes>> make_directory(FileId directory, std::string name,
                                          uint32_t mode) override {
    Result<Attributes> created = co_await get_target().make_directory(directory, name, mode);
    add_cached_directory(directory);
    if (created) add_directory({directory, std::move(name)}, created->id);
    co_return created;
  }

  Task<Result<std::vector<DirectoryEntry>>> read_directory(DirectoryCursor& cursor) override {
    if (!directories_.contains(cursor.directory)) return get_target().read_directory(cursor);
    return note_and_list(cursor);
  }

  Task<Result<DirectoryPage>> read_sorted_entries(FileId directory, std::string after_name,
                                                  uint32_t max_count) override {
    CO_RETURN_IF_ERROR(co_await note_listing(directory));
    co_return co_await get_target().read_sorted_entries(directory, std::move(after_name),
                                                        max_count);
  }

  Task<Status> unlink_file(FileId directory, std::string name) override {
    return start_removal({directory, name}, get_target().unlink_file(directory, name));
  }

  Task<Status> unlink_file_if(FileId directory, std::string name,
                              EntryCondition condition) override {
    return start_removal({directory, name},
                         get_target().unlink_file_if(directory, name, std::move(condition)));
  }

  Task<Status> remove_directory(FileId directory, std::string name) override {
    return start_removal({directory, name}, get_target().remove_directory(directory, name));
  }

  Task<Status> remove_directory_if(FileId directory, std::string name, FileId expected) override {
    return start_removal({directory, name},
                         get_target().remove_directory_if(directory, name, expected));
  }

  Task<Status> rename_entry(FileId directory, std::string name, FileId new_directory,
                            std::string new_name, bool may_replace) override {
    return start_removal(
        {directory, name},
        get_target().rename_entry(directory, name, new_directory, new_name, may_replace));
  }

  Task<Status> replace_entry(FileId directory, std::string name, FileId new_directory,
                             std::string new_name, FileId expected) override {
    return start_removal(
        {directory, name},
        get_target().replace_entry(directory, name, new_directory, new_name, expected));
  }

  Task<Status> rename_file(FileId directory, std::string name, FileId new_directory,
                           std::string new_name, bool may_replace) override {
    return start_removal({directory, name}, get_target().rename_file(directory, name, new_directory,
                                                                     new_name, may_replace));
  }

  Task<Status> rename_file_if(FileId directory, std::string name, FileId new_directory,
                              std::string new_name, EntryCondition condition,
                              PathLeaseFlag was_path_leased) override {
    return start_removal({directory, name}, get_target().rename_file_if(
                                                directory, name, new_directory, new_name,
                                                std::move(condition), std::move(was_path_leased)));
  }

 private:
  using LookupMethod = decltype(&FileSystem::look_up);

  /// An earlier result, or an ancestor of one.
  struct EarlierEntry {
    EntryName name;
    std::string path;
    FileType type = FileType::kDirectory;
    const EarlierResults* results = nullptr;
  };

  /// A directory that this node has seen at the path of an earlier one.
  struct Directory {
    EarlierEntry entry;
    /// No other directory has had the path in this attempt. Empty until a request has shown it.
    std::optional<bool> is_first;
    bool is_listed = false;
  };

  /// A node that has joined may have missed `LoadResultIndex`.
  bool may_lack_index() const {
    const LeaseId lease = environment_.membership.get_lease_id();
    return index_.empty() && lease > loaded_lease_;
  }

  bool is_active() const { return !index_.empty() || may_lack_index(); }

  Task<Status> load_index() {
    const LeaseId lease = environment_.membership.get_lease_id();
    if (!index_.empty()) co_return {};
    Result<ResultIndex> index = co_await load_result_index(get_target());
    loaded_lease_ = std::max(loaded_lease_, lease);
    CO_RETURN_IF_ERROR(index);
    if (!index_.empty() || index->empty()) co_return {};
    uint64_t key_count = 0;
    for (const EarlierResults& results : *index) key_count += results.keys.size();
    CO_RETURN_IF_ERROR(charge_.set_bytes(key_count * sizeof(uint64_t)));
    index_ = *std::move(index);
    directories_[kRootDirectory] = {{.path = "/", .results = &index_.front()}, true};
    co_return {};
  }

  /// Prefers a stage-out that has the path to one that only lies below it.
  std::optional<EarlierEntry> find_entry(const EntryName& name, FileType type) const {
    const auto parent = directories_.find(name.directory);
    if (parent == directories_.end()) return std::nullopt;
    EarlierEntry entry{name, join_path(parent->second.entry.path, name.name), type};
    for (const EarlierResults& results : index_) {
      if (!results.has_entry(entry.path, type)) continue;
      entry.results = &results;
      if (!results.get_archive_path(entry.path).empty()) break;
    }
    return entry.results == nullptr ? std::nullopt : std::optional(std::move(entry));
  }

  std::optional<EarlierEntry> find_entry(const EntryName& name) {
    add_cached_directory(name.directory);
    std::optional<EarlierEntry> file = find_entry(name, FileType::kRegular);
    return file ? file : find_entry(name, FileType::kDirectory);
  }

  /// A preloaded process finds cached directories in shared memory, without a lookup.
  void add_cached_directory(FileId directory, int depth = 0) {
    if (index_.empty() || directories_.contains(directory) || depth == kMaxPathDepth) return;
    const std::optional<EntryName> name = environment_.peek_name(directory);
    if (!name) return;
    add_cached_directory(name->directory, depth + 1);
    add_directory(*name, directory);
  }

  void add_directory(const EntryName& name, FileId directory) {
    if (directories_.contains(directory)) return;
    if (std::optional<EarlierEntry> entry = find_entry(name, FileType::kDirectory))
      directories_[directory].entry = *std::move(entry);
  }

  Task<Result<Attributes>> start_lookup(LookupMethod method, EntryName name) {
    if (is_active()) return look_up_or_restore(method, std::move(name));
    return (get_target().*method)(name.directory, std::move(name.name));
  }

  Task<Result<Attributes>> look_up_or_restore(LookupMethod method, EntryName name) {
    // A store that has lost the shard of the index still serves its other files.
    if (may_lack_index()) std::ignore = co_await load_index();
    Result<Attributes> found = co_await (get_target().*method)(name.directory, name.name);
    const std::optional<EarlierEntry> entry =
        found.get_code() == ENOENT ? find_entry(name) : std::nullopt;
    if (entry && !co_await is_caller_creating(*entry)) {
      CO_RETURN_IF_ERROR(co_await restore_entry(*entry));
      found = co_await (get_target().*method)(name.directory, name.name);
    }
    if (found && found->type == FileType::kDirectory) {
      add_cached_directory(name.directory);
      add_directory(name, found->id);
    }
    co_return found;
  }

  /// The kernel looks a name up before it creates it, and would then fail with EEXIST.
  Task<bool> is_caller_creating(const EarlierEntry& entry) {
    const CallingProcess caller = co_await CurrentProcess();
    if (!caller.is_application()) co_return false;
    co_return co_await environment_.runner.run_function(
        [&] { return environment_.is_creating_entry(caller.id, entry.name.name, entry.type); });
  }

  Task<Result<OpenedFile>> restore_and_open(EntryName name, uint32_t mode, OpenOptions options) {
    if (const auto entry = find_entry(name); entry && entry->type == FileType::kRegular)
      CO_RETURN_IF_ERROR(co_await restore_entry(*entry));
    co_return co_await get_target().create_file(name.directory, name.name, mode, options);
  }

  /// Returns the first file that has had the name in this attempt, or 0.
  Task<Result<FileId>> restore_entry(const EarlierEntry& entry) {
    CO_ASSIGN_OR_RETURN(const bool is_first, co_await is_first_directory(entry.name.directory));
    if (!is_first) co_return FileId();
    const std::string archive_path = entry.results->get_archive_path(entry.path);
    RestoreEntry request{hash_name(entry.path), entry.name, entry.type, archive_path,
                         entry.results->source_filter};
    if (entry.type == FileType::kDirectory) {
      if (!archive_path.empty()) request.source_path += "/.";  // It may be a symlink.
    } else if (const auto* withheld = entry.results->find_withheld_copy(entry.path)) {
      request.source_path = withheld->copy_path;
      request.has_dead_writer = true;
    } else {
      CO_ASSIGN_OR_RETURN(const bool was_listed, co_await was_listed_without(entry));
      // In both cases the job may rely on the absence of the file.
      if (was_listed || entry.results->has_duplicate(entry.path))
        request.origin = FileOrigin::kRestoredAfterListing;
    }
    CO_ASSIGN_OR_RETURN(const FileId file, co_await environment_.imports.restore_entry(
                                               std::move(request), environment_.io_timeout));
    if (entry.type == FileType::kRegular && is_imported_id(file))
      CO_RETURN_IF_ERROR(co_await add_note(get_target(), get_import_note_name(archive_path), file));
    co_return file;
  }

  /// The earlier results of a directory that the job has removed or renamed do not return.
  Task<Result<bool>> is_first_directory(FileId id) {
    Directory& directory = directories_.at(id);
    if (!directory.is_first) {
      CO_ASSIGN_OR_RETURN(const FileId first, co_await restore_entry(directory.entry));
      directory.is_first = first == id;
    }
    co_return *directory.is_first;
  }

  /// Returns whether the job has listed an ancestor of `entry` within its stage-out.
  Task<Result<bool>> was_listed_without(const EarlierEntry& entry) {
    for (FileId id = entry.name.directory;; id = directories_.at(id).entry.name.directory) {
      const Result<Attributes> note =
          co_await get_target().look_up(kHiddenDirectory, get_listing_note_name(id));
      if (note) co_return true;
      CO_RETURN_IF_ERROR(ignore_error(note.get_error(), ENOENT));
      if (directories_.at(id).entry.path == entry.results->store_path) co_return false;
    }
  }

  Task<Status> note_listing(FileId id) {
    if (!directories_.contains(id) || directories_.at(id).is_listed) co_return {};
    // A store that takes no symlink restores no result either.
    const Status status = co_await add_note(get_target(), get_listing_note_name(id), id);
    directories_.at(id).is_listed = status.is_ok();
    co_return ignore_error(ignore_error(status, EROFS), ENOSPC);
  }

  Task<Result<std::vector<DirectoryEntry>>> note_and_list(DirectoryCursor& cursor) {
    CO_RETURN_IF_ERROR(co_await note_listing(cursor.directory));
    CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                        co_await get_target().read_directory(cursor));
    for (const DirectoryEntry& entry : entries) {
      if (entry.type == FileType::kDirectory)
        add_directory({cursor.directory, entry.name}, entry.id);
    }
    co_return entries;
  }

  Task<Status> start_removal(const EntryName& name, Task<Status> removal) {
    std::optional<EarlierEntry> entry = find_entry(name);
    return entry ? remove_and_record(*std::move(entry), std::move(removal)) : std::move(removal);
  }

  /// Keeps `entry` from returning after `removal`, in this attempt and in later ones.
  Task<Status> remove_and_record(EarlierEntry entry, Task<Status> removal) {
    CO_RETURN_IF_ERROR(co_await restore_entry(entry));
    CO_RETURN_IF_ERROR(co_await std::move(removal));
    const Status status =
        co_await environment_.throttle.run_function({ArchivePriority::kDemand}, [&]() -> Status {
          for (const EarlierResults& results : index_) {
            if (results.has_entry(entry.path, entry.type))
              RETURN_IF_ERROR(results.record_removal(environment_.archive, entry.path, entry.type));
          }
          return {};
        });
    if (status) co_return {};
    co_return make_error(EIO, "cannot record the removal of the earlier result {:?}: {}",
                         entry.path, status.get_error().to_string());
  }

  const StagingEnvironment& environment_;
  MemoryCharge charge_{environment_};
  ResultIndex index_;  ///< It does not change once it has entries.
  LeaseId loaded_lease_ = kFirstLease;
  absl::node_hash_map<FileId, Directory> directories_;
};

Task<Status> load_index_on_members(const StagingEnvironment& environment) {
  const std::vector<NodeId> nodes = environment.membership.get_view().get_members();
  co_return co_await run_concurrently(nodes.size(), 64, [&](size_t index) -> Task<Status> {
    const CallOptions options{.deadline = environment.executor.get_time() + kLoadTimeout};
    CO_RETURN_IF_ERROR(
        co_await environment.endpoint.call(nodes[index], LoadResultIndex{}, options));
    co_return {};
  });
}

Task<Status> try_distribution(DrainContext& context) {
  const StagingEnvironment& environment = context.environment;
  ResultIndex index;
  const JobBody body = [&](Attempt& attempt) -> Task<Result<Totals>> {
    CO_ASSIGN_OR_RETURN(index, co_await attempt.call_archive([&](Archive& archive) {
      return build_result_index(archive, context.plan);
    }));
    co_return Totals();
  };
  const Transfer& checkpoint =
      *std::ranges::find_if(context.plan.transfers, &Transfer::is_checkpoint);
  CO_RETURN_IF_ERROR(co_await context.run_job({.transfer = checkpoint, .mode = JobMode::kPrecopy},
                                              body, [](const Progress&) { return true; }));
  if (index.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await store_result_index(environment.file_system, index));
  co_return co_await load_index_on_members(environment);
}

}  // namespace

std::unique_ptr<FileSystem> create_result_restorer(const StagingEnvironment& environment) {
  return std::make_unique<ResultRestorer>(environment);
}

Task<Status> distribute_result_index(DrainContext& context) {
  if (!may_have_earlier_results(context.plan)) co_return {};
  const StagingEnvironment& environment = context.environment;
  const TimePoint deadline = environment.executor.get_time() + environment.io_timeout;
  while (context.is_active() && context.get_phase() == DrainPhase::kRestored) {
    const Status status = co_await try_distribution(context);
    if (status || environment.executor.get_time() >= deadline) co_return status;
    co_await context.sleep_within_phase(kRetryDelay);
  }
  co_return {};
}

Task<Status> wait_for_restored_data(const StagingEnvironment& environment,
                                    std::string archive_path) {
  FileSystem& file_system = environment.file_system;
  const Result<Attributes> note =
      co_await file_system.look_up(kHiddenDirectory, get_import_note_name(archive_path));
  if (!note) co_return ignore_error(note.get_error(), ENOENT);
  CO_ASSIGN_OR_RETURN(const std::string target, co_await file_system.read_symlink(note->id));
  const Result<Attributes> file = co_await file_system.get_attributes({std::stoull(target)});
  if (!file) co_return ignore_error(file.get_error(), ESTALE);
  if (!file->is_linked) co_return {};
  co_return co_await environment.imports.wait_for_data(file->id, file->size,
                                                       environment.io_timeout);
}

}  // namespace mayfly::staging
