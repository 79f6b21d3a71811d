#include "staging/precopy/result_restorer.h"

#include <absl/container/flat_hash_map.h>

#include "base/task_group.h"
#include "fs/api/forwarding_file_system.h"
#include "fs/imports/import_control.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/archive_source.h"
#include "staging/archive/temporary_name.h"
#include "staging/precopy/earlier_results.h"
#include "staging/precopy/restored_files.h"
#include "staging/transfer/memory_charge.h"

namespace mayfly::staging {
namespace {

constexpr Duration kLoadTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;
constexpr LeaseId kFirstLease{1};
/// The cached names of a node without a lease could form a cycle.
constexpr int kMaxPathDepth = 2048;
constexpr size_t kRestorationConcurrency = 32;

struct LoadResultIndex {
  static constexpr std::string_view kName = "staging.LoadResultIndex";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;
};

/// Looks up `store_path` as the job would.
struct RestoreResultPath {
  static constexpr std::string_view kName = "staging.RestoreResultPath";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  std::string store_path;
  /// If set, it also restores everything below, unless that is in this archive directory.
  std::optional<std::string> destination;
};

/// Names the note which says that all earlier entries of `directory` have been restored.
std::string get_listing_note_name(FileId directory) {
  return fmt::format("_listed_{:016x}", directory.value);
}

/// Names the note which says that the job has created or looked up `directory`.
std::string get_claim_note_name(FileId directory) {
  return fmt::format("_claimed_{:016x}", directory.value);
}

class ResultRestorer final : public ForwardingFileSystem {
 public:
  ResultRestorer(const StagingEnvironment& environment, CheckpointWatches& watches)
      : ForwardingFileSystem(environment.file_system),
        environment_(environment),
        watches_(watches) {
    environment.endpoint.handle_calls<LoadResultIndex>(
        [this](CallContext&, LoadResultIndex) -> Task<Result<Empty>> {
          CO_RETURN_IF_ERROR(co_await load_index());
          co_return Empty();
        });
    environment.endpoint.handle_calls<RestoreResultPath>(
        [this](CallContext&, RestoreResultPath request) {
          return restore_path(std::move(request));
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
    if (!is_active()) return get_target().make_directory(directory, std::move(name), mode);
    return make_or_claim_directory({directory, std::move(name)}, mode);
  }

  Task<Result<std::vector<DirectoryEntry>>> read_directory(DirectoryCursor& cursor) override {
    return is_active() ? restore_and_list(cursor) : get_target().read_directory(cursor);
  }

  Task<Result<DirectoryPage>> read_sorted_entries(FileId directory, std::string after_name,
                                                  uint32_t max_count) override {
    CO_RETURN_IF_ERROR(co_await restore_children(directory));
    CO_ASSIGN_OR_RETURN(DirectoryPage page, co_await get_target().read_sorted_entries(
                                                directory, std::move(after_name), max_count));
    add_listed_directories(directory, page.entries);
    co_return page;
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

  Task<Status> remove_unannotated_directory(FileId directory, std::string name) override {
    return start_removal({directory, name},
                         get_target().remove_unannotated_directory(directory, name));
  }

  Task<Status> rename_entry(FileId directory, std::string name, FileId new_directory,
                            std::string new_name, bool may_replace) override {
    return start_rename(
        {directory, name}, {new_directory, new_name}, may_replace,
        get_target().rename_entry(directory, name, new_directory, new_name, may_replace));
  }

  Task<Status> replace_entry(FileId directory, std::string name, FileId new_directory,
                             std::string new_name, FileId expected) override {
    return start_rename(
        {directory, name}, {new_directory, new_name}, /*may_replace=*/true,
        get_target().replace_entry(directory, name, new_directory, new_name, expected));
  }

  Task<Status> rename_file(FileId directory, std::string name, FileId new_directory,
                           std::string new_name, bool may_replace) override {
    return start_rename(
        {directory, name}, {new_directory, new_name}, may_replace,
        get_target().rename_file(directory, name, new_directory, new_name, may_replace));
  }

  Task<Status> rename_file_if(FileId directory, std::string name, FileId new_directory,
                              std::string new_name, EntryCondition condition,
                              PathLeaseFlag was_path_leased) override {
    const bool may_replace = !condition.must_be_absent;
    return start_rename(
        {directory, name}, {new_directory, new_name}, may_replace,
        get_target().rename_file_if(directory, name, new_directory, new_name, std::move(condition),
                                    std::move(was_path_leased)));
  }

 private:
  using LookupMethod = decltype(&FileSystem::look_up);
  struct Directory;
  using DirectoryRef = std::shared_ptr<Directory>;

  /// An earlier result, or an ancestor of one.
  struct EarlierEntry {
    DirectoryRef parent;
    EntryName name;
    std::string path;
    FileType type = FileType::kDirectory;
    const EarlierResults* results = nullptr;

    /// Returns whether this is the directory of a stage-out, or an ancestor of that.
    bool is_stage_out_root() const {
      return type == FileType::kDirectory && path.size() <= results->store_path.size();
    }
  };

  /// A directory that this node has last seen at the path of an earlier one.
  struct Directory {
    FileId id;
    EarlierEntry entry;
    /// No other directory has had the path in this attempt. Empty until a request has shown it.
    std::optional<bool> is_first;
    bool is_listed = false;   ///< See `get_listing_note_name`.
    bool is_claimed = false;  ///< See `get_claim_note_name`.
    CreditPool listing_mutex{1};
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
    set_directory(kRootDirectory, {.path = "/", .results = &index_.front()})->is_first = true;
    co_return {};
  }

  /// Prefers a stage-out that has the path to one that only lies below it.
  std::optional<EarlierEntry> find_entry(const EntryName& name, FileType type) const {
    const DirectoryRef parent = find_directory(name.directory);
    if (!parent) return std::nullopt;
    EarlierEntry entry{parent, name, join_path(parent->entry.path, name.name), type};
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

  DirectoryRef find_directory(FileId id) const {
    const auto found = directories_.find(id);
    return found == directories_.end() ? nullptr : found->second;
  }

  DirectoryRef set_directory(FileId id, EarlierEntry entry) {
    return directories_[id] = std::make_shared<Directory>(id, std::move(entry));
  }

  /// Returns null if no earlier directory had `name`.
  DirectoryRef add_directory(const EntryName& name, FileId id) {
    std::optional<EarlierEntry> entry = find_entry(name, FileType::kDirectory);
    if (!entry) {
      directories_.erase(id);
      return nullptr;
    }
    const DirectoryRef known = find_directory(id);
    const bool is_current = known && known->entry.name == name && known->entry.path == entry->path;
    return is_current ? known : set_directory(id, *std::move(entry));
  }

  void add_listed_directories(FileId parent, const std::vector<DirectoryEntry>& entries) {
    if (!directories_.contains(parent)) return;
    for (const DirectoryEntry& entry : entries) {
      if (entry.type == FileType::kDirectory) add_directory({parent, entry.name}, entry.id);
    }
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
      const DirectoryRef directory = add_directory(name, found->id);
      if (directory && directory->entry.is_stage_out_root() && !directory->is_claimed) {
        if (co_await is_caller_creating(directory->entry) &&
            (co_await find_note(get_target(), get_claim_note_name(found->id))).get_code() == ENOENT)
          co_return Error{ENOENT};
        co_await claim_directory(*directory);
      }
    }
    co_return found;
  }

  Task<Result<Empty>> restore_path(RestoreResultPath request) {
    if (may_lack_index()) CO_RETURN_IF_ERROR(co_await load_index());
    const auto needs_restoration = [&](const EarlierResults& results) {
      const std::string archive_path = results.get_archive_path(request.store_path);
      return are_paths_nested(request.store_path, results.store_path) &&
             (archive_path.empty() || archive_path != request.destination);
    };
    if (std::ranges::none_of(index_, needs_restoration)) co_return Empty();
    const Result<Attributes> entry = co_await look_up_store_path(*this, request.store_path);
    // The stage-out reports a missing path.
    if (entry.get_code() == ENOENT || entry.get_code() == ENOTDIR) co_return Empty();
    CO_RETURN_IF_ERROR(entry);
    if (const DirectoryRef directory = find_directory(entry->id); directory && request.destination)
      CO_RETURN_IF_ERROR(co_await restore_tree(*directory));
    co_return Empty();
  }

  /// A job may create the directory of its stage-out in every attempt. So the first `mkdir`
  /// succeeds if only a listing has restored that, such as Python's of its working directory.
  Task<Result<Attributes>> make_or_claim_directory(EntryName name, uint32_t mode) {
    const Result<Attributes> created =
        co_await get_target().make_directory(name.directory, name.name, mode);
    const std::optional<EarlierEntry> entry = find_entry(name);
    if (!entry) co_return created;
    Result<Attributes> found = created;
    if (created.get_code() == EEXIST && entry->is_stage_out_root())
      found = co_await get_target().look_up(name.directory, name.name);
    const DirectoryRef directory =
        found && found->type == FileType::kDirectory ? add_directory(name, found->id) : nullptr;
    if (!directory || !entry->is_stage_out_root() || !co_await claim_directory(*directory) ||
        created)
      co_return created;
    CO_ASSIGN_OR_RETURN(const RestoreEntry::Reply first, co_await restore_entry(*entry));
    co_return first.is_restored&& first.file == found->id ? found : created;
  }

  /// Returns whether this call has made the first claim.
  Task<bool> claim_directory(Directory& directory) {
    if (std::exchange(directory.is_claimed, true)) co_return false;
    const Status status =
        co_await create_note(get_target(), get_claim_note_name(directory.id), directory.id);
    co_return status.is_ok();
  }

  /// The kernel looks a name up before it creates it, and would then fail with EEXIST.
  Task<bool> is_caller_creating(const EarlierEntry& entry) {
    const CallingProcess caller = co_await CurrentProcess();
    if (!caller.is_application()) co_return false;
    co_return co_await environment_.runner.run_function(
        [&] { return environment_.is_creating_entry(caller.id, entry.path, entry.type); });
  }

  Task<Result<OpenedFile>> restore_and_open(EntryName name, uint32_t mode, OpenOptions options) {
    if (const auto entry = find_entry(name); entry && entry->type == FileType::kRegular)
      CO_RETURN_IF_ERROR(co_await restore_entry(*entry));
    co_return co_await get_target().create_file(name.directory, name.name, mode, options);
  }

  /// Returns the first file that has had the name in this attempt, or 0.
  Task<Result<RestoreEntry::Reply>> restore_entry(const EarlierEntry& entry) {
    CO_ASSIGN_OR_RETURN(const bool is_first, co_await is_first_directory(*entry.parent));
    if (!is_first) co_return RestoreEntry::Reply();
    const std::string archive_path = entry.results->get_archive_path(entry.path);
    RestoreEntry request{hash_name(entry.path), entry.name, entry.type, archive_path,
                         encode_source_filter({.mount = entry.results->mount})};
    if (entry.type == FileType::kDirectory) {
      if (!archive_path.empty()) request.source_path += "/.";  // It may be a symlink.
    } else if (const auto* withheld = entry.results->find_withheld_copy(entry.path)) {
      request.source_path = withheld->copy_path;
      request.has_dead_writer = true;
    } else if (entry.results->has_duplicate(entry.path)) {
      request.origin = FileOrigin::kRestoredDuplicate;
    }
    CO_ASSIGN_OR_RETURN(
        const RestoreEntry::Reply reply,
        co_await environment_.imports.restore_entry(request, environment_.io_timeout));
    if (entry.type == FileType::kRegular && reply.is_restored && !request.has_dead_writer)
      CO_RETURN_IF_ERROR(co_await record_restoration(get_target(), archive_path, reply.file));
    co_return reply;
  }

  /// The earlier results of a directory that the job has removed or renamed do not return.
  Task<Result<bool>> is_first_directory(Directory& directory) {
    if (!directory.is_first) {
      const Result<RestoreEntry::Reply> first = co_await restore_entry(directory.entry);
      if (!is_directory_removed(first.get_code())) CO_RETURN_IF_ERROR(first);
      directory.is_first = first && first->file == directory.id;
    }
    co_return *directory.is_first;
  }

  static bool is_directory_removed(int code) { return code == ENOENT || code == ESTALE; }

  Task<Status> call_archive(const std::function<Status(const EarlierResults&)>& function) {
    co_return co_await environment_.throttle.run_function(
        {ArchivePriority::kDemand}, [&]() -> Status {
          for (const EarlierResults& results : index_) RETURN_IF_ERROR(function(results));
          return {};
        });
  }

  /// Calls `visit` for the earlier entries of `directory`, at most `concurrency` at a time.
  Task<Status> visit_children(const Directory& directory, size_t concurrency,
                              std::function<Task<Status>(const EarlierEntry&)> visit) {
    const std::string& path = directory.entry.path;
    std::vector<std::string> names;
    const Status status = co_await call_archive([&](const EarlierResults& results) -> Status {
      RETURN_IF_ERROR(results.list_names(environment_.archive, path, names));
      // A missing mount looks like an empty directory.
      const bool has_listed = results.mount && !results.get_archive_path(path).empty();
      return has_listed ? environment_.check_mount(*results.mount) : Status();
    });
    if (!status)
      co_return make_error(EIO, "cannot list the earlier results of {:?}: {}", path,
                           status.get_error().to_string());
    co_return co_await run_concurrently(
        names.size(), concurrency, [&](size_t index) -> Task<Status> {
          const std::optional<EarlierEntry> entry = find_entry({directory.id, names[index]});
          if (!entry) co_return {};
          co_return co_await visit(*entry);
        });
  }

  /// Gives the directory `id` all names that a lookup would restore.
  Task<Status> restore_children(FileId id) {
    if (may_lack_index()) std::ignore = co_await load_index();
    add_cached_directory(id);
    const DirectoryRef directory = find_directory(id);
    if (!directory || directory->is_listed) co_return {};
    const Credit lock = co_await directory->listing_mutex.acquire(1);
    if (directory->is_listed) co_return {};
    const Result<FileId> note = co_await find_note(get_target(), get_listing_note_name(id));
    if (!note) {
      CO_RETURN_IF_ERROR(ignore_error(note.get_error(), ENOENT));
      CO_ASSIGN_OR_RETURN(const bool is_first, co_await is_first_directory(*directory));
      if (!is_first) co_return {};
      const auto restore = [&](const EarlierEntry& entry) -> Task<Status> {
        const Result<RestoreEntry::Reply> reply = co_await restore_entry(entry);
        co_return reply || is_directory_removed(reply.get_code()) ? Status() : reply.get_error();
      };
      CO_RETURN_IF_ERROR(co_await visit_children(*directory, kRestorationConcurrency, restore));
      // Without the note, other nodes only repeat the requests.
      std::ignore = co_await create_note(get_target(), get_listing_note_name(id), id);
    }
    directory->is_listed = true;
    co_return {};
  }

  /// Returns the directory that has the name of `entry` now, or null.
  Task<Result<DirectoryRef>> look_up_directory(const EarlierEntry& entry) {
    if (entry.type != FileType::kDirectory) co_return DirectoryRef();
    const Result<Attributes> found =
        co_await get_target().look_up_for_opening(entry.name.directory, entry.name.name);
    if (!is_directory_removed(found.get_code())) CO_RETURN_IF_ERROR(found);
    if (!found || found->type != FileType::kDirectory) co_return DirectoryRef();
    co_return add_directory(entry.name, found->id);
  }

  /// Restores the entries of the directory that has the name of `entry`, if any.
  Task<Status> restore_descendants(const EarlierEntry& entry, bool is_recursive) {
    CO_ASSIGN_OR_RETURN(const DirectoryRef directory, co_await look_up_directory(entry));
    if (!directory) co_return {};
    co_return co_await (is_recursive ? restore_tree(*directory) : restore_children(directory->id));
  }

  Task<Status> restore_tree(const Directory& directory) {
    CO_RETURN_IF_ERROR(co_await restore_children(directory.id));
    co_return co_await visit_children(directory, 1, [this](const EarlierEntry& child) {
      return restore_descendants(child, true);
    });
  }

  Task<Result<std::vector<DirectoryEntry>>> restore_and_list(DirectoryCursor& cursor) {
    CO_RETURN_IF_ERROR(co_await restore_children(cursor.directory));
    CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                        co_await get_target().read_directory(cursor));
    add_listed_directories(cursor.directory, entries);
    co_return entries;
  }

  Task<Status> start_removal(const EntryName& name, Task<Status> removal) {
    std::optional<EarlierEntry> entry = find_entry(name);
    if (!entry) return removal;
    return remove_and_record(*std::move(entry), false, std::move(removal));
  }

  Task<Status> start_rename(const EntryName& source_name, const EntryName& target_name,
                            bool may_replace, Task<Status> rename) {
    if (std::optional<EarlierEntry> source = find_entry(source_name))
      rename = remove_and_record(*std::move(source), true, std::move(rename));
    if (std::optional<EarlierEntry> target = find_entry(target_name))
      rename =
          rename_to_earlier_name(source_name, *std::move(target), may_replace, std::move(rename));
    return rename;
  }

  /// Keeps `entry` from returning after `removal`, in this attempt and after its next commit.
  Task<Status> remove_and_record(EarlierEntry entry, bool is_rename, Task<Status> removal) {
    CO_RETURN_IF_ERROR(co_await restore_entry(entry));
    CO_RETURN_IF_ERROR(co_await restore_descendants(entry, is_rename));
    CO_RETURN_IF_ERROR(co_await std::move(removal));
    const uint64_t serial = watches_.get_watch(entry.results->checkpoint_path).get_last_serial();
    const Status status = co_await call_archive([&](const EarlierResults& results) {
      return results.record_removal(environment_.archive, entry.path, entry.type, serial);
    });
    if (status) co_return {};
    co_return make_error(EIO, "cannot record the removal of the earlier result {:?}: {}",
                         entry.path, status.get_error().to_string());
  }

  /// Returns whether the directory `source` looks like a repetition of the earlier directory
  /// `target`: it has the same name, or an entry with the name of one of its results.
  Task<Result<bool>> is_repeated_directory(const EntryName& source_name, FileId source,
                                           const EarlierEntry& target) {
    if (source_name.name == target.name.name) co_return true;
    for (DirectoryCursor cursor{source};;) {
      CO_ASSIGN_OR_RETURN(const auto entries, co_await get_target().read_directory(cursor));
      if (entries.empty()) co_return false;
      for (const DirectoryEntry& entry : entries) {
        if (target.results->has_entry(join_path(target.path, entry.name), entry.type))
          co_return true;
      }
    }
  }

  /// `mv` tries RENAME_NOREPLACE first, and learns from EEXIST that it must move its source into
  /// `target`, skip it or make a backup.
  Task<Status> prepare_rename_target(EntryName source_name, EarlierEntry target, bool may_replace) {
    CO_ASSIGN_OR_RETURN(const Attributes source, co_await get_target().look_up_for_opening(
                                                     source_name.directory, source_name.name));
    bool replaces = may_replace;
    if (target.type == FileType::kDirectory && source.type != FileType::kDirectory) {
      replaces = false;
    } else if (target.type == FileType::kDirectory && !may_replace) {
      CO_ASSIGN_OR_RETURN(replaces, co_await is_repeated_directory(source_name, source.id, target));
    }
    if (!replaces) {
      CO_RETURN_IF_ERROR(co_await restore_entry(target));
      co_return {};
    }
    // The job has had an existing target, whose rename may also fail.
    const Result<Attributes> existing =
        co_await get_target().look_up_for_opening(target.name.directory, target.name.name);
    const std::string archive_path = target.results->get_archive_path(target.path);
    if (existing || archive_path.empty()) co_return {};
    co_return co_await record_replacement(get_target(), archive_path, source.id);
  }

  Task<Status> rename_to_earlier_name(EntryName source_name, EarlierEntry target, bool may_replace,
                                      Task<Status> rename) {
    if (const std::optional<EarlierEntry> source = find_entry(source_name))
      CO_RETURN_IF_ERROR(co_await restore_entry(*source));
    CO_RETURN_IF_ERROR(co_await prepare_rename_target(source_name, target, may_replace));
    CO_RETURN_IF_ERROR(co_await restore_descendants(target, false));
    CO_RETURN_IF_ERROR(co_await std::move(rename));
    co_return co_await erase_removals(target);
  }

  /// Lets later attempts restore the results at and below `entry` that have their names again.
  Task<Status> erase_removals(const EarlierEntry& entry) {
    CO_ASSIGN_OR_RETURN(const DirectoryRef directory, co_await look_up_directory(entry));
    if (directory) {
      co_return co_await visit_children(
          *directory, kRestorationConcurrency,
          [this](const EarlierEntry& child) { return erase_removals(child); });
    }
    const Result<Attributes> found =
        co_await get_target().look_up_for_opening(entry.name.directory, entry.name.name);
    if (!is_directory_removed(found.get_code())) CO_RETURN_IF_ERROR(found);
    if (!found || !is_imported_id(found->id)) co_return {};
    const Result<FileId> restored =
        co_await find_restored_file(get_target(), entry.results->get_archive_path(entry.path));
    if (!restored) co_return ignore_error(restored.get_error(), ENOENT);
    if (*restored != found->id) co_return {};
    const Status status = co_await call_archive([&](const EarlierResults& results) -> Status {
      if (!results.has_entry(entry.path, entry.type)) return {};
      return results.erase_removal(environment_.archive, entry.path);
    });
    if (status) co_return {};
    co_return make_error(EIO, "cannot record the return of the earlier result {:?}: {}", entry.path,
                         status.get_error().to_string());
  }

  const StagingEnvironment& environment_;
  CheckpointWatches& watches_;
  MemoryCharge charge_{environment_};
  ResultIndex index_;  ///< It does not change once it has entries.
  LeaseId loaded_lease_ = kFirstLease;
  absl::flat_hash_map<FileId, DirectoryRef> directories_;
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

std::unique_ptr<FileSystem> create_result_restorer(const StagingEnvironment& environment,
                                                   CheckpointWatches& watches) {
  return std::make_unique<ResultRestorer>(environment, watches);
}

Task<> restore_stage_out_path(DrainContext& context, const Transfer& stage_out) {
  if (stage_out.replaced_directory.empty()) co_return;
  const StagingEnvironment& environment = context.environment;
  // The final stage-out reports a path that is still missing.
  std::ignore = co_await environment.endpoint.call(
      environment.endpoint.get_self(), RestoreResultPath{stage_out.store_path},
      {.deadline = environment.executor.get_time() + environment.io_timeout});
}

Task<Status> restore_stage_out_source(const StagingEnvironment& environment,
                                      const Transfer& stage_out) {
  const RestoreResultPath request{stage_out.store_path, stage_out.result_directory};
  CO_RETURN_IF_ERROR(co_await environment.endpoint.call(environment.endpoint.get_self(), request));
  co_return {};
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

}  // namespace mayfly::staging
