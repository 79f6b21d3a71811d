#include "staging/checkpoint/watching_file_system.h"

#include "fs/api/forwarding_file_system.h"

namespace mayfly::staging {
namespace {

using Kind = CutTrigger::Kind;

class WatchingFileSystem final : public ForwardingFileSystem {
 public:
  WatchingFileSystem(FileSystem& target, CheckpointWatches& watches,
                     std::function<Task<Status>()> declare_checkpoints)
      : ForwardingFileSystem(target),
        watches_(watches),
        declare_checkpoints_(std::move(declare_checkpoints)) {}

  Task<Result<Attributes>> look_up(FileId directory, std::string name) override {
    return run_lookup(&FileSystem::look_up, directory, std::move(name));
  }

  Task<Result<Attributes>> look_up_for_reading(FileId directory, std::string name) override {
    return run_lookup(&FileSystem::look_up_for_reading, directory, std::move(name));
  }

  Task<Result<Attributes>> look_up_for_opening(FileId directory, std::string name) override {
    return run_lookup(&FileSystem::look_up_for_opening, directory, std::move(name));
  }

  Task<Result<std::vector<DirectoryEntry>>> read_directory(DirectoryCursor& cursor) override {
    CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                        co_await get_target().read_directory(cursor));
    for (const DirectoryEntry& entry : entries)
      add_entry({cursor.directory, entry.name}, entry.id, entry.type);
    co_return entries;
  }

  Task<Result<Attributes>> set_attributes(FileId file, AttributeChange change) override {
    // The mount knows only whether the killed process itself had unsynced writes.
    change.marks_killed_writer |= change.marks_killed_synced_writer && is_watched({file}) &&
                                  open_handles_.has_unsynced_writes(file);
    const bool is_touch = change.mtime_ns && !change.size;
    if (is_touch) co_await start_marker({file});
    Result<Attributes> result =
        co_await run_mutation(WatchedMutation({file}), change.size ? 0 : kNoOffset,
                              [&] { return get_target().set_attributes(file, change); });
    if (is_touch && !result) transfer_marker({file}, std::nullopt);
    if (result && is_touch && result->type != FileType::kDirectory) {
      co_await complete_marker({file, Kind::kMarker});
    }
    co_return result;
  }

  Task<Result<Attributes>> make_directory(FileId directory, std::string name,
                                          uint32_t mode) override {
    const MarkedSerials serials = get_marked_serials();
    Result<Attributes> result =
        co_await run_mutation(WatchedMutation({directory, name}), kNoOffset,
                              [&] { return get_target().make_directory(directory, name, mode); });
    if (!result) co_return result;
    add_entry({directory, name}, result->id, result->type);
    record_new_entry(serials, directory, ResultTracker::make_entry_key(directory, name));
    co_return result;
  }

  Task<Result<Attributes>> make_symlink(FileId directory, std::string name,
                                        std::string target) override {
    co_return co_await set_entry({directory, name}, {}, [&] {
      return get_target().make_symlink(directory, name, std::move(target));
    });
  }

  Task<Result<Attributes>> make_link(FileId directory, std::string name, FileId file) override {
    co_return co_await set_entry({directory, name}, {},
                                 [&] { return get_target().make_link(directory, name, file); });
  }

  Task<Status> create_whole_file(FileId directory, std::string name, WholeFile file) override {
    co_return co_await set_entry({directory, name}, {}, [&] {
      return get_target().create_whole_file(directory, name, file);
    });
  }

  Task<Status> link_file(FileHandle handle, FileId directory, std::string name,
                         std::string annotation, EntryCondition condition,
                         PathLeaseFlag was_path_leased) override {
    co_return co_await set_entry({directory, name}, {}, [&] {
      return get_target().link_file(handle, directory, name, std::move(annotation), condition,
                                    was_path_leased);
    });
  }

  Task<Status> rename_entry(FileId directory, std::string name, FileId new_directory,
                            std::string new_name, bool may_replace) override {
    co_return co_await set_entry({new_directory, new_name}, {directory, name}, [&] {
      return get_target().rename_entry(directory, name, new_directory, new_name, may_replace);
    });
  }

  Task<Status> replace_entry(FileId directory, std::string name, FileId new_directory,
                             std::string new_name, FileId expected) override {
    co_return co_await set_entry({new_directory, new_name}, {directory, name}, [&] {
      return get_target().replace_entry(directory, name, new_directory, new_name, expected);
    });
  }

  Task<Status> remove_directory_if(FileId directory, std::string name, FileId expected) override {
    co_return co_await remove_entry({directory, name}, [&] {
      return get_target().remove_directory_if(directory, name, expected);
    });
  }

  Task<Status> rename_file_if(FileId directory, std::string name, FileId new_directory,
                              std::string new_name, EntryCondition condition,
                              PathLeaseFlag was_path_leased) override {
    co_return co_await set_entry({new_directory, new_name}, {directory, name}, [&] {
      return get_target().rename_file_if(directory, name, new_directory, new_name, condition,
                                         was_path_leased);
    });
  }

  Task<Status> remove_unannotated_directory(FileId directory, std::string name) override {
    co_return co_await remove_entry({directory, name}, [&] {
      return get_target().remove_unannotated_directory(directory, name);
    });
  }

  Task<Status> unlink_file(FileId directory, std::string name) override {
    co_return co_await remove_entry({directory, name},
                                    [&] { return get_target().unlink_file(directory, name); });
  }

  Task<Status> unlink_file_if(FileId directory, std::string name,
                              EntryCondition condition) override {
    co_return co_await remove_entry(
        {directory, name}, [&] { return get_target().unlink_file_if(directory, name, condition); });
  }

  Task<Status> remove_directory(FileId directory, std::string name) override {
    co_return co_await remove_entry({directory, name},
                                    [&] { return get_target().remove_directory(directory, name); });
  }

  Task<Result<OpenedFile>> create_file(FileId directory, std::string name, uint32_t mode,
                                       OpenOptions options) override {
    const MutationTarget entry{directory, name};
    co_await start_marker(entry);
    // If another file gets the name in between, its `truncate_count` invalidates the cut.
    FileId truncated_file;
    if (options.truncates && !options.is_exclusive && is_watched(entry)) {
      const Result<Attributes> existing =
          co_await get_target().look_up_for_opening(directory, name);
      if (existing) truncated_file = existing->id;
    }
    const MarkedSerials serials = get_marked_serials();
    Result<OpenedFile> opened = co_await run_mutation(
        WatchedMutation({truncated_file}, entry), 0,
        [&] { return get_target().create_file(directory, name, mode, options); });
    transfer_marker(entry, opened ? std::optional(opened->attributes.id) : std::nullopt);
    if (opened) {
      add_entry(entry, opened->attributes.id, FileType::kRegular);
      add_handle(*opened, options, options.truncates || opened->attributes.sync_count == 0);
      if (opened->attributes.sync_count == 0) {
        record_new_entry(serials, directory, ResultTracker::make_entry_key(directory, name));
        handles_[opened->handle].created_entry = {
            directory, ResultTracker::make_entry_key(directory, name, opened->attributes.id)};
      }
      if (!options.is_writable && opened->attributes.size == 0) {
        handles_.erase(opened->handle);  // No write can follow.
        co_await complete_marker({opened->attributes.id, Kind::kMarker});
      } else if (handles_[opened->handle].state == HandleState::kSynced) {
        transfer_marker({opened->attributes.id}, std::nullopt);
      }
    }
    co_return opened;
  }

  Task<Result<OpenedFile>> open_file(FileId file, OpenOptions options) override {
    return options.is_writable || options.truncates || is_watched({file})
               ? open_and_track(file, options)
               : get_target().open_file(file, options);
  }

  Task<Status> write_file(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes,
                          ChainedWrite* link) override {
    return run_write(handle, offset, !bytes.empty(),
                     [=, this] { return get_target().write_file(handle, offset, bytes, link); });
  }

  Task<Status> write_masked_bytes(FileHandle handle, uint64_t offset,
                                  std::span<const std::byte> bytes, const ByteMask& mask) override {
    return run_write(
        handle, offset, true,
        [=, this, &mask] { return get_target().write_masked_bytes(handle, offset, bytes, mask); },
        /*is_writeback=*/true);
  }

  Task<Status> write_file_if(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes,
                             WriteCondition condition) override {
    return run_write(
        handle, offset, !bytes.empty(),
        [=, this] { return get_target().write_file_if(handle, offset, bytes, condition); },
        /*is_writeback=*/condition.mask != nullptr);
  }

  Task<Result<uint64_t>> append_file(FileHandle handle, std::span<const std::byte> bytes,
                                     std::optional<ByteRange>* stored_prefix) override {
    return run_write(handle, kNoOffset, true,
                     [=, this] { return get_target().append_file(handle, bytes, stored_prefix); });
  }

  Task<Status> allocate_range(FileHandle handle, Allocation allocation) override {
    return run_write(handle, allocation.erases_data ? allocation.offset : kNoOffset, true,
                     [=, this] { return get_target().allocate_range(handle, allocation); });
  }

  Task<Result<Attributes>> truncate_file(FileHandle handle, AttributeChange change) override {
    return run_write(handle, 0, change.size != 0,
                     [=, this] { return get_target().truncate_file(handle, change); });
  }

  Task<Status> flush_file(FileHandle handle) override {
    open_handles_.record_flush(handle);
    return run_sync(&FileSystem::flush_file, handle, SyncKind::kFlush);
  }

  Task<Status> flush_last_descriptor(FileHandle handle) override {
    open_handles_.record_last_close(handle);
    return run_sync(&FileSystem::flush_last_descriptor, handle, SyncKind::kComplete);
  }

  Task<Status> sync_file(FileHandle handle) override {
    if (const auto found = handles_.find(handle); found != handles_.end())
      adopt_writes(found->second);
    open_handles_.record_sync(handle);
    return run_sync(&FileSystem::sync_file, handle, SyncKind::kComplete);
  }

  Task<Status> close_file(FileHandle handle) override {
    open_handles_.remove_handle(handle);
    return run_sync(&FileSystem::close_file, handle, SyncKind::kRelease);
  }

  Task<Status> declare_checkpoint() override { return declare_checkpoints_(); }

 private:
  static constexpr uint64_t kNoOffset = UINT64_MAX;

  using LookupMethod = decltype(&FileSystem::look_up);
  using SyncMethod = decltype(&FileSystem::sync_file);

  enum class SyncKind : uint8_t {
    kFlush,     ///< The close of a descriptor that may have a duplicate.
    kComplete,  ///< An fsync, or the close of the last descriptor.
    kRelease,
  };
  enum class HandleState : uint8_t {
    kSynced,
    kEmptied,      ///< It has created or truncated the file, and has not written since.
    kSyncedEmpty,  ///< A close or sync has followed `kEmptied`.
    kWritten,
  };
  struct TrackedHandle {
    FileId file;
    HandleState state = HandleState::kSynced;
    bool is_writer = false;
    /// The directory and the entry's key, if it has created the file.
    std::optional<std::pair<FileId, uint64_t>> created_entry;
  };
  using MarkedSerials = std::vector<std::pair<CheckpointWatch*, uint64_t>>;

  bool has_watches() const { return !watches_.get_watches().empty(); }

  bool is_watched(MutationTarget target) const {
    return std::ranges::any_of(watches_.get_watches(),
                               [&](const auto& item) { return item.second.covers_target(target); });
  }

  void add_entry(MutationTarget entry, FileId file, FileType type) {
    for (auto& [path, watch] : watches_.get_watches()) watch.add_entry(entry, file, type);
  }

  void add_handle(const OpenedFile& opened, OpenOptions options, bool is_emptied) {
    handles_[opened.handle] = {opened.attributes.id,
                               is_emptied ? HandleState::kEmptied : HandleState::kSynced,
                               options.is_writable || is_emptied};
    if (options.is_writable) open_handles_.add_handle(opened.handle, opened.attributes.id);
  }

  /// Returns the watches whose removals may wait for results, with their latest rounds.
  MarkedSerials get_marked_serials() {
    MarkedSerials serials;
    for (auto& [path, watch] : watches_.get_watches()) {
      if (const uint64_t serial = watch.get_marked_serial()) serials.emplace_back(&watch, serial);
    }
    return serials;
  }

  /// The entry `key` had no closed file at some time after `get_marked_serials` returned `serials`.
  static void record_new_entry(const MarkedSerials& serials, FileId directory, uint64_t key) {
    for (const auto& [watch, serial] : serials)
      watch->get_results().record_new_entry(directory, key, serial);
  }

  Task<> record_entry_if_free(MutationTarget entry) {
    const MarkedSerials serials = get_marked_serials();
    if (serials.empty()) co_return;
    const Result<Attributes> existing =
        co_await get_target().look_up_for_opening(entry.inode, std::string(entry.name));
    if (existing.get_code() == ENOENT)
      record_new_entry(serials, entry.inode,
                       ResultTracker::make_entry_key(entry.inode, entry.name));
  }

  Task<> start_marker(MutationTarget target, bool is_directory = false) {
    for (auto& [path, watch] : watches_.get_watches())
      co_await watch.start_marker(target, is_directory);
  }

  void transfer_marker(MutationTarget target, std::optional<FileId> file) {
    for (auto& [path, watch] : watches_.get_watches()) watch.transfer_marker(target, file);
  }

  Task<Status> wait_for_saved_results(MutationTarget entry) {
    for (auto& [path, watch] : watches_.get_watches())
      CO_RETURN_IF_ERROR(co_await watch.wait_for_saved_results(entry));
    co_return {};
  }

  /// An unclosed file is no later version of the result that it replaces.
  Task<Status> wait_before_rename(MutationTarget source, MutationTarget entry) {
    CO_RETURN_IF_ERROR(co_await wait_for_saved_results(source));
    if (get_marked_serials().empty()) co_return {};
    Result<Attributes> moved =
        co_await get_target().look_up_for_opening(source.inode, std::string(source.name));
    if (moved && moved->has_writer) moved = co_await get_target().collect_attributes(moved->id);
    if (moved && !moved->has_unsynced_writes && !moved->has_dead_writer()) co_return {};
    const Status status = co_await wait_for_saved_results(entry);
    co_return status.get_code() == ENOENT ? Status() : status;
  }

  Task<> complete_marker(CutTrigger trigger) {
    for (auto& [path, watch] : watches_.get_watches()) co_await watch.complete_marker(trigger);
  }

  Task<Result<Attributes>> run_lookup(LookupMethod method, FileId directory, std::string name) {
    return has_watches() ? look_up_and_watch(method, directory, std::move(name))
                         : (get_target().*method)(directory, std::move(name));
  }

  Task<Result<Attributes>> look_up_and_watch(LookupMethod method, FileId directory,
                                             std::string name) {
    Result<Attributes> attributes = co_await (get_target().*method)(directory, name);
    if (attributes) add_entry({directory, name}, attributes->id, attributes->type);
    co_return attributes;
  }

  /// `call` changes no byte before `offset`.
  template <typename Call>
  std::invoke_result_t<Call> run_mutation(WatchedMutation targets, uint64_t offset, Call call) {
    WatchedMutation mutation = targets;  // A parameter would outlive the coroutine's body.
    CO_RETURN_IF_ERROR(co_await watches_.admit_mutation(mutation, offset));
    co_return co_await call();
  }

  /// `call` gives `entry` a complete file or directory.
  template <typename Call>
  std::invoke_result_t<Call> set_entry(MutationTarget entry, MutationTarget source, Call call) {
    if (!source.name.empty()) CO_RETURN_IF_ERROR(co_await wait_before_rename(source, entry));
    co_await record_entry_if_free(entry);
    bool is_directory = false;
    if (!source.name.empty() && is_watched(entry)) {
      const Result<Attributes> moved =
          co_await get_target().look_up_for_opening(source.inode, std::string(source.name));
      is_directory = moved && moved->type == FileType::kDirectory;
    }
    co_await start_marker(entry, is_directory);
    auto result = co_await run_mutation(WatchedMutation(entry, source), kNoOffset, call);
    if (!result || !is_watched(entry)) {
      transfer_marker(entry, std::nullopt);
      co_return result;
    }
    const Result<Attributes> file =
        co_await look_up_for_opening(entry.inode, std::string(entry.name));
    transfer_marker(entry, file ? std::optional(file->id) : std::nullopt);
    if (file) co_await complete_marker({file->id, Kind::kMarker});
    co_return result;
  }

  template <typename Call>
  Task<Status> remove_entry(MutationTarget entry, Call call) {
    CO_RETURN_IF_ERROR(co_await wait_for_saved_results(entry));
    co_return co_await run_mutation(WatchedMutation(entry), kNoOffset, call);
  }

  Task<Result<OpenedFile>> open_and_track(FileId file, OpenOptions options) {
    const FileId changed_file = options.is_writable || options.truncates ? file : FileId();
    if (options.truncates) co_await start_marker({file});
    Result<OpenedFile> opened =
        co_await run_mutation(WatchedMutation({changed_file}), options.truncates ? 0 : kNoOffset,
                              [&] { return get_target().open_file(file, options); });
    if (!opened && options.truncates) transfer_marker({file}, std::nullopt);
    CO_RETURN_IF_ERROR(opened);
    add_handle(*opened, options, options.truncates);
    if (!options.is_writable && opened->attributes.has_unsynced_writes &&
        opened->attributes.size != 0) {
      for (auto& [path, watch] : watches_.get_watches()) watch.record_early_read(file);
    }
    co_return opened;
  }

  template <typename Call>
  std::invoke_result_t<Call> run_write(FileHandle handle, uint64_t offset, bool has_data, Call call,
                                       bool is_writeback = false) {
    return has_watches() ? watch_write(handle, offset, has_data, is_writeback, std::move(call))
                         : call();
  }

  template <typename Call>
  std::invoke_result_t<Call> watch_write(FileHandle handle, uint64_t offset, bool has_data,
                                         bool is_writeback, Call call) {
    const auto found = handles_.find(handle);
    if (found == handles_.end()) co_return co_await call();
    const FileId file = found->second.file;
    open_handles_.begin_write(handle, is_writeback);
    if (found->second.state != HandleState::kWritten) {
      found->second.state = has_data ? HandleState::kWritten : HandleState::kEmptied;
      co_await start_marker({file});
    }
    auto result = co_await run_mutation(WatchedMutation({file}), offset, std::move(call));
    open_handles_.end_write(handle, is_writeback, result && has_data);
    co_return result;
  }

  /// An fsync covers the writes of all handles of its file.
  void adopt_writes(TrackedHandle& synced) {
    if (!is_watched({synced.file})) return;
    open_handles_.record_file_sync(synced.file);
    if (synced.state == HandleState::kWritten) return;
    for (auto& [handle, other] : handles_) {
      if (&other == &synced || other.file != synced.file || other.state != HandleState::kWritten)
        continue;
      other.state = HandleState::kSynced;
      synced.state = HandleState::kWritten;
    }
  }

  Task<Status> run_sync(SyncMethod method, FileHandle handle, SyncKind kind) {
    const bool releases_handle = kind == SyncKind::kRelease;
    using enum HandleState;
    const auto call = [&] { return (get_target().*method)(handle); };
    const auto found = handles_.find(handle);
    if (found == handles_.end()) co_return co_await call();
    const auto [file, state, is_writer, created_entry] = found->second;
    found->second.state = state == kEmptied || state == kSyncedEmpty ? kSyncedEmpty : kSynced;
    if (releases_handle) handles_.erase(found);
    if (created_entry && (state == kWritten || state == kEmptied))
      record_new_entry(get_marked_serials(), created_entry->first, created_entry->second);
    CO_RETURN_IF_ERROR(co_await run_mutation(WatchedMutation({file}), kNoOffset, call));
    if (state == kWritten || state == kEmptied) {
      const bool is_complete = state == kWritten ? kind != SyncKind::kFlush : releases_handle;
      // The release follows only after this call, so the lock must outlast it.
      if (state == kWritten && !is_complete) co_await start_marker({file});
      co_await complete_marker({file, is_complete ? Kind::kMarker : Kind::kFlushedMarker});
    } else if (releases_handle && is_writer) {
      co_await complete_marker({file, Kind::kRelease});
    }
    co_return {};
  }

  CheckpointWatches& watches_;
  OpenHandles& open_handles_ = watches_.get_open_handles();
  const std::function<Task<Status>()> declare_checkpoints_;
  absl::flat_hash_map<FileHandle, TrackedHandle> handles_;
};

}  // namespace

std::unique_ptr<FileSystem> create_watching_file_system(
    FileSystem& file_system, CheckpointWatches& watches,
    std::function<Task<Status>()> declare_checkpoints) {
  return std::make_unique<WatchingFileSystem>(file_system, watches, std::move(declare_checkpoints));
}

}  // namespace mayfly::staging
