#include "frontend/fuse/operations/namespace_operations.h"

#include <unistd.h>

#include <cstdio>

#include <absl/time/time.h>

#include "frontend/fuse/operations/directory_nodes.h"
#include "frontend/fuse/operations/lock_conversion.h"
#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

constexpr Attributes kPlaceholderAttributes{.id = DirectoryNodes::kPlaceholderFile,
                                            .link_count = 1};

Result<EntryReply> make_entry_reply(const Result<Attributes>& attributes) {
  RETURN_IF_ERROR(attributes);
  return EntryReply{*attributes};
}

/// A directory is empty when it is removed, so ENOENT is a true answer about any name in it.
template <typename T>
Result<T> translate_removed_directory(Result<T> result) {
  if (result.get_code() == ESTALE) return Error{ENOENT};
  return result;
}

/// Returns the error for a call whose name no longer has the kernel's directory `target`, or
/// success if the call may ignore that. After the call, the kernel lists `target` as empty, which
/// is wrong if it has only moved. ESTALE makes the kernel repeat the call once.
Task<Status> check_changed_target(FileSystem& file_system, FileId target, bool is_last_attempt) {
  if (!is_last_attempt) co_return Error{ESTALE};
  const Result<Attributes> attributes = co_await file_system.get_attributes(target);
  if (attributes.get_code() == ESTALE) co_return {};
  CO_RETURN_IF_ERROR(attributes);
  co_return Error{EBUSY};
}

}  // namespace

Task<Result<EntryReply>> NamespaceOperations::look_up(Caller caller, FileId directory,
                                                      std::string name) {
  if (name == kUnlinkProbeName.data()) co_return EntryReply{kPlaceholderAttributes};
  if (name.size() > kMaxNameLength) co_return Error{ENAMETOOLONG};
  AnnouncedCalls& announced = resolver_.get_announced_calls();
  if (const AnnouncedCalls::DeferredCreate* create = announced.find_created_file(caller.thread);
      create != nullptr && create->name == EntryName{directory, name}) {
    co_return co_await look_up_created_name(*create);
  }
  const bool is_skipped = announced.skips_lookup(caller.thread, {directory, name});
  if (const AnnouncedCalls::Removal* removal = announced.find_removal(caller.thread);
      removal != nullptr && removal->name == EntryName{directory, name}) {
    co_return co_await look_up_removed_name(*removal);
  }
  CO_RETURN_IF_ERROR(
      translate_removed_directory(co_await resolver_.check_access(caller, directory, X_OK)));
  if (is_skipped) co_return Error{ENOENT};
  CO_ASSIGN_OR_RETURN(
      const Attributes attributes,
      translate_removed_directory(co_await resolver_.look_up(caller, directory, name)));
  using Answer = MovedFiles::Answer;
  const bool may_repeat_call = caller.thread == 0 || !resolver_.is_retrying(caller);
  const Answer answer = co_await resolver_.get_moved_files().select_answer(
      caller, {directory, name}, attributes, may_repeat_call);
  if (answer == Answer::kStale) co_return Error{ESTALE};
  if (answer == Answer::kAbsent) co_return Error{ENOENT};
  co_return EntryReply{.attributes = attributes, .needs_alias = answer == Answer::kAlias};
}

Task<Result<SymlinkReply>> NamespaceOperations::read_symlink(Caller caller, FileId file) {
  CO_ASSIGN_OR_RETURN(std::string target, co_await resolver_.read_symlink(caller, file));
  co_return SymlinkReply{std::move(target)};
}

Task<Result<Attributes>> NamespaceOperations::set_attributes(Caller caller, FileId file,
                                                             struct stat values, int fields,
                                                             std::optional<FileHandle> handle) {
  const auto is_set = [fields](int field) { return (fields & field) != 0; };
  if ((is_set(FUSE_SET_ATTR_UID) && values.st_uid != ::geteuid()) ||
      (is_set(FUSE_SET_ATTR_GID) && values.st_gid != ::getegid())) {
    co_return Error{EPERM};
  }
  AttributeChange change;
  if (is_set(FUSE_SET_ATTR_MODE)) change.mode = values.st_mode & ALLPERMS;
  if (is_set(FUSE_SET_ATTR_SIZE)) {
    if (!handle) CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, file, W_OK));
    change.size = values.st_size;
  }
  const int64_t now_ns = executor_.get_wall_time_ns();
  const auto get_time = [&](int field, int now_field, timespec time) -> std::optional<int64_t> {
    if (is_set(now_field)) return now_ns;
    if (!is_set(field)) return std::nullopt;
    return absl::ToUnixNanos(absl::TimeFromTimespec(time));  // Saturates.
  };
  change.mtime_ns = get_time(FUSE_SET_ATTR_MTIME, FUSE_SET_ATTR_MTIME_NOW, values.st_mtim);
  change.atime_ns = get_time(FUSE_SET_ATTR_ATIME, FUSE_SET_ATTR_ATIME_NOW, values.st_atim);
  const bool sets_owner = is_set(FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID);  // It changes the ctime.
  if (!change.mode && !change.size && !change.mtime_ns && !change.atime_ns && !sets_owner) {
    co_return co_await resolver_.get_attributes(caller, file);
  }
  // A later writeback of earlier stores would replace the mtime. A failed one marks the file.
  if (change.mtime_ns && !change.size && !is_set(FUSE_SET_ATTR_MTIME_NOW)) {
    std::ignore = co_await page_cache_.write_back_locked_file(file);
  }
  CO_ASSIGN_OR_RETURN(
      const Attributes attributes,
      co_await (handle ? file_system_.truncate_file(*handle, change)
                       : resolver_.use_pin_if_freed(caller, file,
                                                    file_system_.set_attributes(file, change))));
  if (change.size) CO_RETURN_IF_ERROR(co_await page_cache_.propagate_resize(file, *change.size));
  resolver_.get_retained_attributes().record_attributes(attributes);
  co_return attributes;
}

Task<Result<EntryReply>> NamespaceOperations::make_node(Caller caller, FileId directory,
                                                        std::string name, mode_t mode) {
  if (!S_ISREG(mode) && !S_ISFIFO(mode) && !S_ISSOCK(mode)) co_return Error{EPERM};
  CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, directory, W_OK | X_OK));
  if (!S_ISREG(mode)) {
    const FileType type = S_ISFIFO(mode) ? FileType::kFifo : FileType::kSocket;
    CO_ASSIGN_OR_RETURN(
        const Attributes attributes,
        co_await file_system_.make_special_file(directory, std::move(name), type, mode & ALLPERMS));
    resolver_.get_retained_attributes().record_attributes(attributes);
    co_return EntryReply{attributes};
  }
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await file_system_.create_file(directory, std::move(name), mode & ALLPERMS,
                                                        {.is_exclusive = true}));
  CO_RETURN_IF_ERROR(co_await file_system_.close_file(file.handle));
  co_return EntryReply{file.attributes};
}

Task<Result<EntryReply>> NamespaceOperations::make_directory(Caller caller, FileId directory,
                                                             std::string name, mode_t mode) {
  CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, directory, W_OK | X_OK));
  // Linux leaves the inheritance of this bit to the server.
  CO_ASSIGN_OR_RETURN(const Attributes parent,
                      co_await file_system_.get_attributes_for_opening(directory));
  mode |= parent.mode & S_ISGID;
  co_return make_entry_reply(
      co_await file_system_.make_directory(directory, std::move(name), mode & ALLPERMS));
}

Task<Result<EntryReply>> NamespaceOperations::make_symlink(Caller caller, FileId directory,
                                                           std::string name, std::string target) {
  CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, directory, W_OK | X_OK));
  co_return make_entry_reply(
      co_await file_system_.make_symlink(directory, std::move(name), std::move(target)));
}

Task<Result<EntryReply>> NamespaceOperations::make_link(Caller caller, FileId directory,
                                                        std::string name, FileId file) {
  CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, directory, W_OK | X_OK));
  const Result<Attributes> linked =
      co_await file_system_.make_link(directory, std::move(name), file);
  if (linked.get_code() != ESTALE) resolver_.end_retry(caller);
  co_return make_entry_reply(linked);
}

Task<Status> NamespaceOperations::unlink_file(Caller caller, FileId directory, std::string name) {
  if (name == kUnlinkProbeName.data()) co_return Error{kUnlinkAllowed};
  if (AnnouncedCalls& announced = resolver_.get_announced_calls();
      announced.find_removal(caller.thread) != nullptr) {
    announced.remove_call(caller.thread);
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, directory, W_OK | X_OK));
  co_return co_await file_system_.unlink_file(directory, std::move(name));
}

Task<Result<IoctlReply>> NamespaceOperations::announce_call(Caller caller, uint64_t handle,
                                                            AnnouncedCall call) {
  if (caller.thread == 0) co_return Error{EOPNOTSUPP};
  AnnouncedCalls& announced = resolver_.get_announced_calls();
  if (call.kind == AnnouncedCall::Kind::kNone) {
    co_await announced.withdraw_call(caller.thread);
    co_return IoctlReply();
  }
  announced.remove_call(caller.thread);
  call.name.back() = '\0';
  EntryName name = {decode_inode_number(call.directory_inode), call.name.data()};
  if (!name.is_valid()) co_return Error{EINVAL};
  using enum AnnouncedCall::Kind;
  if (call.kind == kCreate || call.kind == kProbe || call.kind == kTruncatingProbe) {
    announced.add_create(caller.thread, handle, std::move(name.name), call.kind);
    co_return IoctlReply();
  }
  if (call.kind != kUnlink) co_return Error{EINVAL};
  const Status status =
      translate_removed_directory(co_await remove_ahead(caller, handle, std::move(name)));
  if (status) co_return IoctlReply();
  announced.remove_call(caller.thread);
  co_return status.get_error();
}

Task<Status> NamespaceOperations::remove_ahead(Caller caller, uint64_t handle, EntryName name) {
  AnnouncedCalls& announced = resolver_.get_announced_calls();
  if (announced.needs_exact_events(caller.thread, name)) {
    co_await announced.wait_for_early_changes(caller.thread, std::move(name));
    co_return Error{EOPNOTSUPP};
  }
  CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, name.directory, W_OK | X_OK));
  std::optional<Attributes> file;
  // Only an inode that the kernel has under this name can have a watch that awaits its removal.
  if (announced.may_be_cached(name)) {
    CO_ASSIGN_OR_RETURN(file, co_await file_system_.look_up_for_opening(name.directory, name.name));
    // The kernel's inode of any other file stays in use, and must not get outdated attributes.
    if (file->type != FileType::kRegular || file->link_count != 1 ||
        page_cache_.is_file_open(file->id)) {
      co_return Error{EOPNOTSUPP};
    }
  }
  // Another call may have begun during the awaits.
  if (announced.needs_exact_events(caller.thread, name)) co_return Error{EOPNOTSUPP};
  announced.add_removal(caller.thread, handle, {name, file});
  co_return co_await file_system_.unlink_file(name.directory, std::move(name.name));
}

/// Gives the kernel the entry that `remove_ahead` has removed, so that it sends its UNLINK.
Task<Result<EntryReply>> NamespaceOperations::look_up_removed_name(
    AnnouncedCalls::Removal removal) {
  if (removal.is_contended) {
    const Result<Attributes> successor =
        co_await file_system_.look_up_for_opening(removal.name.directory, removal.name.name);
    // The kernel must report no removal of a new file. Only this error keeps its entry.
    if (successor.get_code() != ENOENT) co_return Error{EINTR};
  }
  if (removal.file) co_return EntryReply{*removal.file};
  co_return EntryReply{.attributes = kPlaceholderAttributes, .needs_alias = true};
}

/// Makes the kernel send a CREATE, which raises IN_CREATE, for the file that `kCreateAheadCommand`
/// has created. It sends an OPEN instead if an open file needs the entry, or the event is raised.
Task<Result<EntryReply>> NamespaceOperations::look_up_created_name(
    AnnouncedCalls::DeferredCreate create) {
  const FileId file = create.file->attributes.id;
  if (!resolver_.get_announced_calls().may_be_cached(create.name) ||
      !(create.has_raised_event || page_cache_.is_file_open(file))) {
    co_return Error{ENOENT};
  }
  const Result<Attributes> current =
      co_await file_system_.look_up_for_opening(create.name.directory, std::move(create.name.name));
  if (!current || current->id != file) co_return Error{ENOENT};
  co_return EntryReply{*current};
}

Task<Status> NamespaceOperations::remove_directory(Caller caller, FileId directory,
                                                   std::string name, std::optional<FileId> target) {
  CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, directory, W_OK | X_OK));
  if (target) {
    const bool is_last_attempt = resolver_.is_last_attempt(caller);
    const Status status = co_await file_system_.remove_directory_if(directory, name, *target);
    if (status.get_code() != ECANCELED) co_return status;
    CO_RETURN_IF_ERROR(co_await check_changed_target(file_system_, *target, is_last_attempt));
  }
  co_return co_await file_system_.remove_directory(directory, std::move(name));
}

Task<Status> NamespaceOperations::rename_entry(Caller caller, FileId directory, std::string name,
                                               FileId new_directory, std::string new_name,
                                               unsigned flags, std::optional<FileId> target) {
  resolver_.get_moved_files().record_rename({directory, name});
  if ((flags & ~RENAME_NOREPLACE) != 0) co_return Error{EINVAL};
  for (const FileId parent : {directory, new_directory}) {
    CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, parent, W_OK | X_OK));
  }
  // The kernel looks the new name up last, and drops its directory if that finds nothing.
  const bool is_target_outdated = resolver_.has_retry_found_no_entry(caller) ||
                                  (caller.thread == 0 && resolver_.is_retrying(caller));
  if (target && flags == 0 && !is_target_outdated) {
    const bool is_last_attempt = resolver_.is_last_attempt(caller);
    const Status status =
        co_await file_system_.replace_entry(directory, name, new_directory, new_name, *target);
    if (status.get_code() != ECANCELED) co_return status;
    CO_RETURN_IF_ERROR(co_await check_changed_target(file_system_, *target, is_last_attempt));
  }
  co_return co_await file_system_.rename_entry(directory, std::move(name), new_directory,
                                               std::move(new_name), /*may_replace=*/flags == 0);
}

Task<Result<OpenReply>> NamespaceOperations::open_directory(Caller caller, FileId directory,
                                                            FileId parent, int flags) {
  if ((flags & kCommandDirectoryFlags) == kCommandDirectoryFlags)
    co_return OpenReply{next_stream_handle_++};
  // tar fails if the ctime moves while it reads a directory, so earlier changes must show now.
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await resolver_.use_pin_if_freed(
                          caller, directory, file_system_.collect_attributes(directory)));
  CO_RETURN_IF_ERROR(check_permission(caller, attributes, R_OK));
  CO_ASSIGN_OR_RETURN(
      ClientCharge charge,
      client_memory_.try_charge(DirectoryStream::kMinChargeBytes, ENFILE, "opening a directory"));
  resolver_.get_retained_attributes().add_open_directory(attributes);
  const uint64_t handle = next_stream_handle_++;
  streams_.try_emplace(handle, file_system_, directory, parent, std::move(charge));
  co_return OpenReply{handle};
}

Task<Result<ListingReply>> NamespaceOperations::read_directory(uint64_t handle, uint64_t offset,
                                                               size_t max_size) {
  if (!streams_.contains(handle)) co_return Error{EBADF};
  co_return translate_removed_directory(
      co_await streams_.at(handle).read_entries(offset, max_size));
}

Task<Status> NamespaceOperations::release_directory(uint64_t handle) {
  if (const auto stream = streams_.extract(handle))
    resolver_.get_retained_attributes().remove_open_directory(stream.mapped().get_directory());
  resolver_.get_announced_calls().remove_handle(handle);
  const auto lock_handle = lock_handles_.extract(handle);
  if (!lock_handle) co_return {};
  co_return co_await file_system_.close_file(lock_handle.mapped());
}

Task<Result<IoctlReply>> NamespaceOperations::declare_checkpoint() {
  CO_RETURN_IF_ERROR(co_await file_system_.declare_checkpoint());
  co_return IoctlReply();
}

Task<Result<IoctlReply>> NamespaceOperations::lock_directory(FileId directory, uint64_t handle,
                                                             int operation,
                                                             std::stop_token interruption) {
  if (!lock_handles_.contains(handle)) {
    CO_ASSIGN_OR_RETURN(const FileHandle opened, file_system_.open_directory(directory));
    lock_handles_.emplace(handle, opened);
  }
  if ((operation & LOCK_NB) != 0) interruption = {};
  CO_RETURN_IF_ERROR(co_await file_system_.set_lock(lock_handles_.at(handle),
                                                    decode_flock(handle, operation), interruption));
  co_await page_cache_.catch_up();
  co_return IoctlReply();
}

}  // namespace mayfly
