#include "fs/api/cluster_file_system.h"

#include "fs/api/file_origin.h"
#include "fs/api/open_file.h"
#include "fs/api/posix_attributes.h"
#include "fs/cache/mount_updates.h"
#include "fs/imports/import_waits.h"
#include "fs/io/allocation.h"
#include "fs/io/damage.h"
#include "fs/io/data_search.h"
#include "fs/io/killed_writers.h"
#include "fs/io/writes.h"
#include "fs/locks/lock_fence.h"
#include "fs/namespace/directory_changes.h"
#include "fs/namespace/listing.h"
#include "fs/namespace/names.h"
#include "fs/namespace/sorted_listing.h"
#include "fs/prefetch/prefetcher.h"

namespace mayfly {
namespace {

/// Turns the codes that only the protocol distinguishes into EIO. With `has_handle`, the caller
/// cannot repeat its lookup, so ESTALE is one of them.
template <typename T>
Task<Result<T>> translate_errors(Task<Result<T>> task, bool has_handle = false) {
  Result<T> result = co_await task;
  const int code = result.get_code();
  if (code >= kOutcomeUnknown || code == ETIMEDOUT || code == ENODATA ||
      (has_handle && code == ESTALE)) {
    co_return Error{EIO, result.get_error().to_string()};
  }
  co_return result;
}

Task<Result<Attributes>> get_attributes_of(Task<Result<FileRef>> task) {
  CO_ASSIGN_OR_RETURN(const FileRef file, co_await task);
  co_return file->get_attributes();
}

/// Awaits `condition` and, if that succeeds, `start()`.
template <typename Start>
std::invoke_result_t<Start> run_after(Task<Status> condition, Start start) {
  CO_RETURN_IF_ERROR(co_await condition);
  co_return co_await start();
}

class ClusterFileSystem final : public FileSystem {
 public:
  ClusterFileSystem(Client& client, Duration io_timeout, std::optional<LeaseId> required_lease)
      : client_(client), io_timeout_(io_timeout), required_lease_(required_lease) {}

  Task<Result<Attributes>> look_up(FileId directory, std::string name) override {
    return look_up_entry(directory, std::move(name), LookUpPurpose::kAttributes);
  }

  Task<Result<Attributes>> look_up_for_reading(FileId directory, std::string name) override {
    return look_up_entry(directory, std::move(name), LookUpPurpose::kReading);
  }

  Task<Result<Attributes>> look_up_for_opening(FileId directory, std::string name) override {
    return look_up_entry(directory, std::move(name), LookUpPurpose::kOpening);
  }

  Task<Result<bool>> are_hard_links(FileId directory, std::string name, FileId other_directory,
                                    std::string other_name) override {
    return run_operation(check_hard_links, EntryName{directory, std::move(name)},
                         EntryName{other_directory, std::move(other_name)});
  }

  Task<Result<Attributes>> get_attributes_for_opening(FileId id) override {
    CO_ASSIGN_OR_RETURN(const FileRef file, get_file(id));
    co_return co_await run_operation(get_opening_attributes, std::ref(*file));
  }

  Task<Result<Attributes>> get_attributes(FileId id) override {
    CO_ASSIGN_OR_RETURN(const FileRef file, get_file(id));
    co_return co_await run_operation(get_current_attributes, std::ref(*file));
  }

  Task<Result<AnnotatedAttributes>> get_annotated_attributes(FileId id) override {
    CO_ASSIGN_OR_RETURN(const FileRef file, get_file(id));
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await get_attributes(id));
    co_return AnnotatedAttributes{attributes, file->inode.annotation, file->inode.birth_time_ns};
  }

  Task<Result<Attributes>> measure_attributes(FileId id) override {
    CO_ASSIGN_OR_RETURN(const FileRef file, get_file(id));
    co_return co_await run_operation(get_measured_attributes, std::ref(*file));
  }

  Task<Result<Attributes>> collect_attributes(FileId id) override {
    CO_ASSIGN_OR_RETURN(const FileRef file, get_file(id));
    const auto is_directory = [&] { return file->inode.attributes.type == FileType::kDirectory; };
    if (!is_directory()) {  // The type is unknown before the first request.
      Result<Attributes> attributes =
          co_await run_operation(get_published_attributes, std::ref(*file));
      if (!attributes || (!attributes->has_writer && !is_directory())) co_return attributes;
    }
    CO_RETURN_IF_ERROR(co_await run_operation(fetch_inode, std::ref(*file), SizeSource::kWriters));
    co_return file->get_attributes();
  }

  Task<Status> update_mounts(FileId id, MountAction action) override {
    CO_ASSIGN_OR_RETURN(const FileRef file, get_file(id));
    co_return co_await translate_errors(request_mount_updates(client_, *file, action, io_timeout_));
  }

  Task<Result<Attributes>> set_attributes(FileId id, AttributeChange change) override {
    CO_ASSIGN_OR_RETURN(const FileRef file, get_file(id));
    // A later publication would move the ctime again. Setting the mtime voids it.
    if (file->has_unpublished_entry_changes() && !change.mtime_ns) {
      CO_RETURN_IF_ERROR(co_await run_operation(publish_entry_changes, std::ref(*file)));
    }
    if (change.marks_killed_writer || change.marks_killed_synced_writer) {
      CO_RETURN_IF_ERROR(co_await translate_errors(
          mark_killed_writer(client_, id, std::move(change), make_limits().deadline)));
      co_return file->get_attributes();
    }
    if (change.damage_event != DamageEvent::kNone) {
      CO_RETURN_IF_ERROR(co_await translate_errors(
          report_damage_event(client_, id, change.damage_event, make_limits().deadline)));
      co_return file->get_attributes();
    }
    if (std::exchange(change.marks_damaged, false)) {
      CO_RETURN_IF_ERROR(co_await translate_errors(
          mark_damaged(client_, id, change.keeps_readable, make_limits().deadline)));
      if (!change.mode && !change.size && !change.mtime_ns && !change.annotation) {
        co_return file->get_attributes();
      }
    }
    const Result<Attributes> changed =
        co_await run_mutation(change_attributes, std::ref(*file), change);
    if (change.size) ++file->get_activity().change_count;
    co_return changed;
  }

  Task<Result<Attributes>> make_directory(FileId directory, std::string name,
                                          uint32_t mode) override {
    return get_attributes_of(
        run_in_directory(directory, kChange, create_entry,
                         CreateEntry{{directory, std::move(name)}, FileType::kDirectory, mode}));
  }

  Task<Result<Attributes>> make_symlink(FileId directory, std::string name,
                                        std::string target) override {
    if (target.size() > kMaxSymlinkLength) co_return Error{ENAMETOOLONG};
    const CreateEntry request{
        {directory, std::move(name)}, FileType::kSymlink, 0777, std::move(target)};
    co_return co_await get_attributes_of(
        run_in_directory(directory, kChange, create_entry, request));
  }

  Task<Result<Attributes>> make_special_file(FileId directory, std::string name, FileType type,
                                             uint32_t mode) override {
    MAYFLY_CHECK(type == FileType::kFifo || type == FileType::kSocket);
    return get_attributes_of(run_in_directory(
        directory, kChange, create_entry, CreateEntry{{directory, std::move(name)}, type, mode}));
  }

  Task<Result<Attributes>> make_link(FileId directory, std::string name, FileId id) override {
    CO_ASSIGN_OR_RETURN(const FileRef file, get_file(id));
    co_return co_await run_in_directory(directory, kChange, create_link,
                                        EntryName{directory, std::move(name)}, std::ref(*file));
  }

  Task<Result<std::string>> read_symlink(FileId id) override {
    CO_ASSIGN_OR_RETURN(const FileRef file, get_file(id));
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await get_attributes(id));
    if (attributes.type != FileType::kSymlink) co_return Error{EINVAL};
    co_return file->inode.symlink_target;
  }

  Task<Status> unlink_file(FileId directory, std::string name) override {
    return run_in_directory(directory, kChange, remove_entry,
                            RemoveEntry{{directory, std::move(name)}, false});
  }

  Task<Status> remove_directory(FileId directory, std::string name) override {
    return run_in_directory(directory, kChange, remove_entry,
                            RemoveEntry{{directory, std::move(name)}, true});
  }

  Task<Status> remove_directory_if(FileId directory, std::string name, FileId expected) override {
    return run_in_directory(directory, kChange, remove_entry,
                            RemoveEntry{.name = {directory, std::move(name)},
                                        .is_directory = true,
                                        .condition = {.file = expected}});
  }

  Task<Status> replace_entry(FileId directory, std::string name, FileId new_directory,
                             std::string new_name, FileId expected) override {
    return run_rename({.source = {directory, std::move(name)},
                       .target = {new_directory, std::move(new_name)},
                       .condition = {.file = expected}});
  }

  Task<Status> unlink_file_if(FileId directory, std::string name,
                              EntryCondition condition) override {
    return run_in_directory(
        directory, kChange, remove_entry,
        RemoveEntry{.name = {directory, std::move(name)}, .condition = condition});
  }

  Task<Status> remove_unannotated_directory(FileId directory, std::string name) override {
    return run_in_directory(
        directory, kChange, remove_entry,
        RemoveEntry{
            .name = {directory, std::move(name)}, .is_directory = true, .refuses_annotated = true});
  }

  Task<Status> rename_file_if(FileId directory, std::string name, FileId new_directory,
                              std::string new_name, EntryCondition condition,
                              PathLeaseFlag was_path_leased) override {
    return run_rename({.source = {directory, std::move(name)},
                       .target = {new_directory, std::move(new_name)},
                       .refuses_directory = true,
                       .condition = condition},
                      std::move(was_path_leased));
  }

  Task<Status> rename_entry(FileId directory, std::string name, FileId new_directory,
                            std::string new_name, bool may_replace) override {
    return run_rename(
        {{directory, std::move(name)}, {new_directory, std::move(new_name)}, may_replace});
  }

  Task<Status> rename_file(FileId directory, std::string name, FileId new_directory,
                           std::string new_name, bool may_replace) override {
    return run_rename({{directory, std::move(name)},
                       {new_directory, std::move(new_name)},
                       may_replace,
                       /*refuses_directory=*/true});
  }

  Task<Result<std::vector<DirectoryEntry>>> read_directory(DirectoryCursor& cursor) override {
    CO_ASSIGN_OR_RETURN(
        std::vector<DirectoryEntry> entries,
        co_await run_in_directory(cursor.directory, kReadNames, list_entries, std::ref(cursor)));
    client_.prefetcher->record_listing(entries);
    co_return entries;
  }

  Task<Result<DirectoryPage>> read_sorted_entries(FileId directory, std::string after_name,
                                                  uint32_t max_count) override {
    const auto list_page = [=, name = std::move(after_name)](Client& client, RequestScope scope) {
      return list_sorted_entries(client, directory, name, max_count, scope);
    };
    return run_in_directory(directory, kReadNames, list_page);
  }

  Task<Result<OpenedFile>> create_file(FileId directory, std::string name, uint32_t mode,
                                       OpenOptions options) override {
    const CreateEntry request{.name = {directory, std::move(name)},
                              .mode = mode,
                              .origin = get_file_origin(mode, options),
                              .is_write_only = options.required_access == W_OK};
    while (true) {
      Result<FileRef> created =
          co_await run_in_directory(directory, kChange, create_entry, std::cref(request));
      if (created) co_return co_await open_created(*std::move(created), options);
      const int code = created.get_code();
      if (options.is_exclusive || (code != EEXIST && code != ENOSPC && code != EROFS)) {
        co_return created.get_error();
      }
      Result<OpenedFile> opened = co_await open_existing(request.name, options);
      if (opened.get_code() != ENOENT && opened.get_code() != ESTALE) co_return opened;
      if (code != EEXIST) co_return created.get_error();
    }
  }

  Task<Result<OpenedFile>> open_file(FileId id, OpenOptions options) override {
    CO_ASSIGN_OR_RETURN(FileRef file, get_file(id));
    // Closing a writable handle would leave a request that waits for the store to become writable.
    if (options.is_writable && client_.shards.is_store_read_only()) co_return Error{EROFS};
    const FileHandle handle =
        add_handle(std::move(file), options.is_writable, co_await CurrentProcess());
    handles_.at(handle)->add_writable_opener(options);
    const Result<Attributes> attributes =
        co_await translate_errors(handles_.at(handle)->open(options, make_limits()));
    if (attributes) co_return OpenedFile{handle, *attributes};
    std::ignore = co_await close_file(handle);
    co_return attributes.get_error();
  }

  Result<FileHandle> open_directory(FileId id) override {
    ASSIGN_OR_RETURN(FileRef directory, get_file(id));
    return add_handle(std::move(directory), false);
  }

  Task<Status> create_whole_file(FileId directory, std::string name, WholeFile file) override {
    CO_RETURN_IF_ERROR(co_await run_in_directory(directory, kChange, create_closed_file,
                                                 EntryName{directory, std::move(name)}, file));
    count_written_bytes(file.contents.size());
    co_return {};
  }

  Task<Result<OpenedFile>> create_unnamed_file(FileId directory, std::string name,
                                               uint32_t mode) override {
    CO_ASSIGN_OR_RETURN(FileRef file,
                        co_await run_in_directory(directory, kChange, create_unnamed_inode,
                                                  EntryName{directory, std::move(name)}, mode));
    co_return co_await open_created(std::move(file), {.is_writable = true});
  }

  Task<Status> link_file(FileHandle handle, FileId directory, std::string name,
                         std::string annotation, EntryCondition condition,
                         PathLeaseFlag was_path_leased) override {
    return call_handle<Empty>(
        handle, &OpenFile::link,
        LinkFile{{directory, std::move(name)}, std::move(annotation), condition},
        std::move(was_path_leased));
  }

  Task<Result<ReadResult>> read_file(FileHandle handle, uint64_t offset, uint64_t length) override {
    return call_on_range<ReadResult>(handle, offset, length, &OpenFile::read, offset, length);
  }

  Task<Result<ReadResult>> read_for_comparison(FileHandle handle, uint64_t offset,
                                               uint64_t length) override {
    return call_on_range<ReadResult>(handle, offset, length, &OpenFile::read_for_comparison, offset,
                                     length);
  }

  Task<Result<DataMap>> find_data(FileId id, ByteRange range) override {
    CO_ASSIGN_OR_RETURN(const FileRef file, get_file(id));
    co_return co_await run_operation(search_data, std::ref(*file), range);
  }

  Task<Status> write_file(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes,
                          ChainedWrite* link) override {
    return call_on_range<Empty>(handle, offset, bytes.size(), &OpenFile::write, offset, bytes,
                                WriteFilter{.link = link});
  }

  Task<Status> write_masked_bytes(FileHandle handle, uint64_t offset,
                                  std::span<const std::byte> bytes, const ByteMask& mask) override {
    return call_on_range<Empty>(handle, offset, bytes.size(), &OpenFile::write, offset, bytes,
                                WriteFilter{&mask});
  }

  Task<Status> write_file_if(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes,
                             WriteCondition condition) override {
    return call_on_range<Empty>(handle, offset, bytes.size(), &OpenFile::write, offset, bytes,
                                WriteFilter{condition.mask, condition.expected_bytes});
  }

  Task<Result<uint64_t>> append_file(FileHandle handle, std::span<const std::byte> bytes,
                                     std::optional<ByteRange>* stored_prefix) override {
    Result<uint64_t> result =
        co_await call_handle<uint64_t>(handle, &OpenFile::append, bytes, stored_prefix);
    if (result) count_written_bytes(bytes.size());
    co_return result;
  }

  void set_append_call(FileHandle handle, std::shared_ptr<AppendCall> call) override {
    if (const auto found = handles_.find(handle); found != handles_.end())
      found->second->get_state().get_activity().append_call = std::move(call);
  }

  Task<Status> allocate_range(FileHandle handle, Allocation allocation) override {
    const auto found = handles_.find(handle);
    if (found == handles_.end()) co_return Error{EBADF};
    const Attributes file = found->second->get_state().inode.attributes;
    // The import of a chunk would fill the hole again.
    if (allocation.erases_data && file.is_importing && allocation.offset < file.size) {
      const uint64_t length = std::min(allocation.length, file.size - allocation.offset);
      CO_RETURN_IF_ERROR(
          co_await wait_before_write(client_, file.id, allocation.offset, length, io_timeout_));
    }
    co_return co_await call_handle<Empty>(handle, &OpenFile::allocate, allocation);
  }

  Task<Result<Attributes>> truncate_file(FileHandle handle, AttributeChange change) override {
    return call_handle<Attributes>(handle, &OpenFile::truncate, std::move(change));
  }

  Task<Status> flush_file(FileHandle handle) override {
    return call_handle<Empty>(handle, &OpenFile::flush, CloseState::kUnconfirmed);
  }

  Task<Status> flush_last_descriptor(FileHandle handle) override {
    return call_handle<Empty>(handle, &OpenFile::flush, CloseState::kConfirmed);
  }

  Task<Status> sync_file(FileHandle handle) override {
    return call_handle<Empty>(handle, &OpenFile::sync);
  }

  Task<Status> close_file(FileHandle handle) override {
    const auto removed = handles_.extract(handle);
    if (removed.empty()) co_return Error{EBADF};
    while (removed.mapped().use_count() > 1) co_await handle_released_.wait();
    co_return co_await translate_errors(removed.mapped()->close(make_limits()), true);
  }

  Task<Status> set_lock(FileHandle handle, FileLock lock, std::stop_token wait) override {
    return call_handle<Empty>(handle, &OpenFile::set_lock, lock, wait);
  }

  Task<Result<std::optional<FileLock>>> test_lock(FileHandle handle, FileLock lock) override {
    return call_handle<std::optional<FileLock>>(handle, &OpenFile::test_lock, lock);
  }

  Task<Result<FileSystemUsage>> get_usage() override {
    std::ignore = co_await client_.space.sample_application_space();
    co_return estimate_usage(client_);
  }

 private:
  using enum ImportAccess;

  RetryLimits make_limits() const {
    return {client_.shards.make_deadline(io_timeout_), required_lease_};
  }

  /// Retries `attempt(client, arguments..., scope)`.
  template <typename Attempt, typename... Arguments>
  std::invoke_result_t<Attempt, Client&, Arguments&..., RequestScope> run_operation(
      Attempt attempt, Arguments... arguments) {
    return translate_errors(
        retry_operation(client_.node, make_limits(),
                        std::bind_front(attempt, std::ref(client_), std::move(arguments)...)));
  }

  /// As `run_operation`, but subject to the fence of a revoked lock.
  template <typename Attempt, typename... Arguments>
  std::invoke_result_t<Attempt, Client&, Arguments&..., RequestScope> run_mutation(
      Attempt attempt, Arguments... arguments) {
    return translate_errors(
        retry_unless_fenced(client_, make_limits(),
                            std::bind_front(attempt, std::ref(client_), std::move(arguments)...)));
  }

  /// As `run_operation` or `run_mutation`, once all entries of `directory` are imported.
  template <typename Attempt, typename... Arguments>
  std::invoke_result_t<Attempt, Client&, Arguments&..., RequestScope> run_in_directory(
      FileId directory, ImportAccess access, Attempt attempt, Arguments... arguments) {
    auto start = [this, access, attempt, ... arguments = std::move(arguments)]() mutable {
      return access == kChange ? run_mutation(attempt, std::move(arguments)...)
                               : run_operation(attempt, std::move(arguments)...);
    };
    if (!may_be_importing(client_, directory)) return start();
    return run_after(wait_for_part(client_, {directory}, access, io_timeout_), std::move(start));
  }

  Task<Result<Attributes>> look_up_entry(FileId directory, std::string name,
                                         LookUpPurpose purpose) {
    if (may_be_importing(client_, directory)) return look_up_or_import(directory, std::move(name));
    return look_up_stored(directory, std::move(name), purpose);
  }

  Task<Result<Attributes>> look_up_stored(FileId directory, std::string name,
                                          LookUpPurpose purpose = LookUpPurpose::kAttributes) {
    return get_attributes_of(
        run_operation(look_up_name, EntryName{directory, std::move(name)}, purpose));
  }

  /// Importing the one name is quick, but only the whole listing proves that it does not exist.
  Task<Result<Attributes>> look_up_or_import(FileId directory, std::string name) {
    const std::array parts{ImportPart{directory, 0, name}, ImportPart{directory}};
    for (const ImportPart& part : parts) {
      Result<Attributes> attributes = co_await look_up_stored(directory, name);
      if (attributes.get_code() != ENOENT) co_return attributes;
      CO_RETURN_IF_ERROR(co_await wait_for_part(client_, part, kReadNames, io_timeout_));
    }
    co_return co_await look_up_stored(directory, std::move(name));
  }

  template <typename T, typename Method, typename... Arguments>
  Task<Result<T>> call_handle(FileHandle handle, Method method, Arguments... arguments) {
    return call_on_range<T>(handle, 0, 0, method, std::move(arguments)...);
  }

  /// Calls `method` of the handle's `OpenFile` once `length` bytes at `offset` are imported.
  template <typename T, typename Method, typename... Arguments>
  Task<Result<T>> call_on_range(FileHandle handle, uint64_t offset, uint64_t length, Method method,
                                Arguments... arguments) {
    const auto found = handles_.find(handle);
    if (found == handles_.end()) co_return Error{EBADF};
    if (!required_lease_) ++client_.node.counters.application_io_count;
    const std::shared_ptr<OpenFile> file = found->second;
    const auto start = [&] {
      return translate_errors(std::invoke(method, *file, arguments..., make_limits()), true);
    };
    const auto start_during_import = [&](FileId id) {
      if constexpr (std::same_as<T, ReadResult>) {
        return read_importing_file(client_, id, offset, length, io_timeout_, start);
      } else {
        return run_after(wait_before_write(client_, id, offset, length, io_timeout_), start);
      }
    };
    const Attributes& attributes = file->get_state().inode.attributes;
    const bool may_prefetch = is_imported_id(attributes.id) && !required_lease_;
    const TimePoint start_time = may_prefetch ? client_.node.executor.get_time() : TimePoint();
    Task<Result<T>> task = attributes.is_importing ? start_during_import(attributes.id) : start();
    Result<T> result = co_await task;
    handle_released_.notify_all();
    if constexpr (std::same_as<T, ReadResult>) {
      if (result) count_read_bytes(result->length);
      if (result && may_prefetch) {
        client_.import_prefetcher.record_read(client_, file->get_state(), offset, result->length,
                                              client_.node.executor.get_time() - start_time);
      }
    } else {
      if (result) count_written_bytes(length);
    }
    co_return result;
  }

  /// Only staging uses a file system with a `required_lease_`.
  void count_read_bytes(uint64_t byte_count) {
    TrafficCounters& counters = client_.node.counters;
    (required_lease_ ? counters.staged_out_bytes : counters.read_bytes) += byte_count;
  }

  void count_written_bytes(uint64_t byte_count) {
    TrafficCounters& counters = client_.node.counters;
    (required_lease_ ? counters.staged_in_bytes : counters.written_bytes) += byte_count;
  }

  Task<Status> run_rename(RenameEntry rename, PathLeaseFlag was_path_leased = nullptr) {
    const auto attempt = [was_path_leased](Client& client, const RenameEntry& request,
                                           RequestScope scope) {
      return run_awaited_change(client, move_entry, request, was_path_leased, scope);
    };
    if (may_be_importing(client_, rename.target.directory)) {
      CO_RETURN_IF_ERROR(
          co_await wait_for_part(client_, {rename.target.directory}, kChange, io_timeout_));
    }
    co_return co_await run_in_directory(rename.source.directory, kChange, attempt, rename);
  }

  Result<FileRef> get_file(FileId id) {
    if (get_inode_shard(id).value >= client_.node.layout.shard_count) return Error{ESTALE};
    return client_.cache.get_file(id);
  }

  FileHandle add_handle(FileRef file, bool is_writable, CallingProcess opener = {}) {
    const FileHandle handle{++client_.handle_count};
    handles_[handle] =
        std::make_shared<OpenFile>(client_, handle, std::move(file), is_writable, opener);
    return handle;
  }

  Task<Result<OpenedFile>> open_created(FileRef file, OpenOptions options) {
    const Attributes attributes = file->get_attributes();
    const FileHandle writer = add_handle(std::move(file), true, co_await CurrentProcess());
    handles_.at(writer)->add_writable_opener(options);
    handles_.at(writer)->record_creation();
    if (options.is_writable) co_return OpenedFile{writer, attributes};
    const Result<OpenedFile> reader = co_await open_file(attributes.id, {});
    std::ignore = co_await close_file(writer);
    if (reader.get_code() != ESTALE) co_return reader;
    // The create took effect, and the file was freed during an eviction. Reads will report that.
    co_return OpenedFile{add_handle(client_.cache.get_file(attributes.id), false), attributes};
  }

  Task<Result<OpenedFile>> open_existing(const EntryName& name, OpenOptions options) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await look_up_for_opening(name.directory, name.name));
    if (attributes.type != FileType::kRegular && attributes.type != FileType::kDirectory) {
      co_return Error{EEXIST};
    }
    if (attributes.type == FileType::kRegular &&
        !is_access_granted(options.user, attributes, options.required_access)) {
      co_return Error{EACCES};
    }
    co_return co_await open_file(attributes.id, options);
  }

  Client& client_;
  const Duration io_timeout_;
  const std::optional<LeaseId> required_lease_;
  absl::flat_hash_map<FileHandle, std::shared_ptr<OpenFile>> handles_;
  Condition handle_released_;
};

}  // namespace

std::unique_ptr<FileSystem> create_cluster_file_system(Client& client, Duration io_timeout,
                                                       std::optional<LeaseId> required_lease) {
  return std::make_unique<ClusterFileSystem>(client, io_timeout, required_lease);
}

}  // namespace mayfly
