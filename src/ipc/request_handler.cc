#include "ipc/request_handler.h"

#include <sys/file.h>

#include <cstdio>

#include <spdlog/spdlog.h>

#include "base/task_group.h"
#include "fs/file_cache.h"

namespace mayfly::ipc {
namespace {

constexpr size_t kMarkConcurrency = 64;

bool has_flag(const Request& request, int flag) { return (request.flags & flag) != 0; }

/// Removes `length` bytes from `buffer` and returns a copy of them.
Result<std::string> take_path(std::span<std::byte>& buffer, size_t length) {
  if (length >= PATH_MAX || length > buffer.size()) return Error{EINVAL};
  std::string path(reinterpret_cast<const char*>(buffer.data()), length);
  buffer = buffer.subspan(length);
  if (path.find('\0') != std::string::npos) return Error{EINVAL};
  return path;
}

Result<Reply> make_reply(const Status& status) {
  RETURN_IF_ERROR(status);
  return Reply();
}

Result<Reply> make_reply(const Result<Attributes>& attributes) {
  RETURN_IF_ERROR(attributes);
  return Reply{.attributes = *attributes};
}

}  // namespace

Task<Reply> RequestHandler::handle_request(Request request, std::span<std::byte> buffer) {
  if (request.operation >= Operation::kAddWatch) co_return handle_watch_request(request);
  const bool has_path = request.operation <= Operation::kRename;
  const Result<Reply> reply = co_await (has_path ? handle_path_request(request, buffer)
                                                 : handle_file_request(request, buffer));
  if (reply) co_return *reply;
  const int code = reply.get_error().to_errno();
  // The kernel repeats a lookup after ESTALE, and knows which errors take precedence over EACCES.
  if (has_path && (code == ESTALE || code == EACCES)) co_return Reply{kUseMount};
  co_return Reply{code == ESTALE ? EIO : code};
}

void RequestHandler::record_write(FileHandle handle) {
  const auto own = files_.find(handle);
  if (own == files_.end()) return context_.kernel_files.record_handle_write(handle);
  own->second.is_unsynced = !own->second.is_synchronous;
  own->second.was_synced |= own->second.is_synchronous;
}

void RequestHandler::record_sync(FileHandle handle) {
  const auto own = files_.find(handle);
  if (own == files_.end()) return context_.kernel_files.record_handle_sync(handle);
  own->second.was_synced |= std::exchange(own->second.is_unsynced, false);
}

bool RequestHandler::has_modified_files() const {
  return std::ranges::any_of(
      files_, [](const auto& item) { return item.second.is_unsynced || item.second.was_synced; });
}

Task<> RequestHandler::mark_modified_files(bool was_terminated) {
  std::vector<OwnFile> files;
  for (const auto& [handle, file] : files_) {
    if (file.is_unsynced || file.was_synced) files.push_back(file);
  }
  std::ignore =
      co_await run_concurrently(files.size(), kMarkConcurrency, [&](size_t index) -> Task<Status> {
        const OwnFile& file = files[index];
        const AttributeChange change{.marks_killed_writer = file.is_unsynced,
                                     .marks_killed_synced_writer = !file.is_unsynced,
                                     .was_writer_terminated = was_terminated};
        // The mark outlasts a timeout, and any other failure means that the file is gone.
        std::ignore = co_await context_.file_system.set_attributes(file.id, change);
        co_return {};
      });
}

Task<> RequestHandler::release_resources() {
  watches_.remove_all_watches();
  for (const auto& [handle, file] : std::exchange(files_, {})) {
    if (const Status status = co_await context_.file_system.close_file(handle); !status) {
      spdlog::warn("closing inode {} for a client that has exited failed: {}", file.id,
                   status.get_error().to_string());
    }
  }
}

Reply RequestHandler::handle_watch_request(const Request& request) {
  switch (request.operation) {
    case Operation::kAddWatch:
      watches_.add_watch(request.handle, request.file);
      return {};
    case Operation::kRemoveWatch:
      watches_.remove_watch(request.handle);
      return {};
    case Operation::kKeepWatches:
      watches_.keep_watches();
      return {};
    default:
      return {EINVAL};
  }
}

Task<Result<EntryName>> RequestHandler::resolve_changed_entry(PathWalk& walk) {
  CO_ASSIGN_OR_RETURN(EntryName entry, co_await walk.resolve_writable_entry());
  const WatchTable& watches = watches_.get_table();
  if (watches.is_empty()) co_return entry;
  const Result<Attributes> file =
      co_await context_.file_system.look_up_for_opening(entry.directory, entry.name);
  if (watches.is_watched(entry.directory, file ? file->id : entry.directory))
    co_return Error{kUseMount};
  co_return entry;
}

Task<Result<Reply>> RequestHandler::handle_path_request(const Request& request,
                                                        std::span<std::byte> buffer) {
  CO_ASSIGN_OR_RETURN(std::string path, take_path(buffer, request.paths[0].length));
  PathWalk walk(context_, request.paths[0].directory, std::move(path));
  if (request.operation == Operation::kLookUp) {
    co_return make_reply(co_await walk.resolve_file(!has_flag(request, O_NOFOLLOW)));
  }
  if (request.operation == Operation::kOpen || request.operation == Operation::kOpenForPin) {
    co_return co_await open_path(request, walk);
  }

  FileSystem& file_system = context_.file_system;
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await resolve_changed_entry(walk));
  if (request.operation == Operation::kMakeDirectory) {
    const uint32_t mode = request.mode & (ACCESSPERMS | S_ISVTX);
    co_return make_reply(co_await file_system.make_directory(entry.directory, entry.name, mode));
  }
  if (request.operation == Operation::kRemoveDirectory) {
    co_return make_reply(co_await file_system.remove_directory(entry.directory, entry.name));
  }
  if (request.operation == Operation::kUnlink) {
    co_return make_reply(co_await file_system.unlink_file(entry.directory, entry.name));
  }
  CO_ASSIGN_OR_RETURN(std::string target_path, take_path(buffer, request.paths[1].length));
  PathWalk target_walk(context_, request.paths[1].directory, std::move(target_path));
  CO_ASSIGN_OR_RETURN(const EntryName target, co_await resolve_changed_entry(target_walk));
  // getcwd reports the new path of a directory only if the kernel makes the rename.
  const Status status =
      co_await file_system.rename_file(entry.directory, entry.name, target.directory, target.name,
                                       !has_flag(request, RENAME_NOREPLACE));
  // The kernel has its own precedence among several refusals. Only EIO may have had an effect.
  if (!status && status.get_code() != EIO) co_return Error{kUseMount};
  co_return make_reply(status);
}

Task<Result<Reply>> RequestHandler::open_path(const Request& request, PathWalk& walk) {
  if (files_.size() >= kMaxHandleCount) co_return Error{kUseMount};
  const bool may_create = has_flag(request, O_CREAT);
  Result<OpenedFile> opened =
      co_await (may_create ? create_new_file(request, walk) : open_existing_file(request, walk));
  const int code = opened.get_code();
  const bool has_emptied_file = (may_create && opened) || has_flag(request, O_TRUNC);
  if (may_create && (code == ENOSPC || code == EROFS)) co_return Error{kUseMount};  // It may exist.
  if (may_create && code == EEXIST && !has_flag(request, O_EXCL)) {
    opened = co_await open_existing_file(request, walk);
    // The name is a dangling symlink, or has just been removed.
    if (opened.get_code() == ENOENT) co_return Error{kUseMount};
  }
  CO_RETURN_IF_ERROR(opened);
  if (opened->handle != FileHandle()) {
    files_[opened->handle] = {opened->attributes.id, has_flag(request, O_DSYNC),
                              has_emptied_file && has_flag(request, O_ACCMODE)};
  }
  co_return Reply{.value = opened->handle.value,
                  .attributes = opened->attributes,
                  .directory = walk.get_directory()};
}

Task<Result<OpenedFile>> RequestHandler::create_new_file(const Request& request, PathWalk& walk) {
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await resolve_changed_entry(walk));
  co_return co_await context_.file_system.create_file(entry.directory, entry.name,
                                                      request.mode & kModeMask,
                                                      make_open_options(request.flags | O_EXCL));
}

Task<Result<OpenedFile>> RequestHandler::open_existing_file(const Request& request,
                                                            PathWalk& walk) {
  // The client asks for the size whenever it needs it.
  OpenOptions options = make_open_options(request.flags);
  options.ignores_size = options.is_writable;
  if (options.ignores_size) walk.set_look_up_method(&FileSystem::look_up_for_opening);
  if (request.operation == Operation::kOpenForPin) {
    walk.set_look_up_method(&FileSystem::look_up_for_reading);
  }
  CO_ASSIGN_OR_RETURN(const Attributes file,
                      co_await walk.resolve_file(!has_flag(request, O_NOFOLLOW)));
  // Only the kernel's own truncate discards dirty pages and faults accesses past the new end.
  if (file.type != FileType::kRegular ||
      (options.truncates && context_.kernel_files.is_file_open(file.id))) {
    co_return Error{kUseMount};
  }
  if ((options.is_writable || options.truncates) &&
      watches_.get_table().is_watched(walk.get_directory(), file.id)) {
    co_return Error{kUseMount};
  }
  const int access = get_required_access(request.flags & (O_ACCMODE | O_TRUNC));
  CO_RETURN_IF_ERROR(check_permission(context_.caller, file, access));
  if (request.operation == Operation::kOpenForPin && context_.cache.export_file(file.id)) {
    co_return OpenedFile{.attributes = file};
  }
  co_return co_await context_.file_system.open_file(file.id, options);
}

Task<Result<Reply>> RequestHandler::handle_file_request(const Request& request,
                                                        std::span<std::byte> buffer) {
  FileSystem& file_system = context_.file_system;
  KernelFiles& kernel_files = context_.kernel_files;
  if (request.operation == Operation::kGetAttributes) {
    if (kernel_files.has_readers(request.file)) {
      CO_RETURN_IF_ERROR(co_await kernel_files.revalidate_pages(request.file));
    }
    const Result<Attributes> attributes = co_await file_system.get_attributes(request.file);
    context_.cache.export_file(request.file);
    co_return make_reply(attributes);
  }
  if (request.operation == Operation::kMeasureSize) {
    co_return make_reply(co_await file_system.measure_attributes(request.file));
  }
  const uint64_t max_length = request.operation == Operation::kTruncate
                                  ? kMaxFileSize
                                  : std::min<uint64_t>(buffer.size(), kMaxIoSize);
  if (request.length > max_length || request.offset > kMaxFileSize) co_return Error{EINVAL};
  const FileHandle handle{request.handle};
  if (request.operation == Operation::kRead && handle == FileHandle()) {
    co_return co_await read_pinned_file(request, buffer.first(request.length));
  }
  const auto own = files_.find(handle);
  const bool is_own = own != files_.end() && own->second.id == request.file;
  if (!is_own && !kernel_files.has_handle(request.file, handle)) co_return Error{EBADF};

  switch (request.operation) {
    case Operation::kRead:
      co_return co_await read_file(request, handle, buffer.first(request.length));
    case Operation::kWrite:
    case Operation::kAppend:
      co_return co_await write_file(request, buffer.first(request.length));
    case Operation::kTruncate:
      if (kernel_files.is_file_open(request.file)) co_return Error{kUseMount};
      co_return make_reply(
          co_await file_system.set_attributes(request.file, {.size = request.length}));
    case Operation::kFlush:
      // fsync covers the file's mappings, which only the kernel can write back without dropping.
      if (request.flags == O_SYNC && kernel_files.may_be_mapped(request.file)) {
        co_return Error{kUseMount};
      }
      if (!has_flag(request, O_SYNC)) co_return make_reply(co_await file_system.flush_file(handle));
      record_sync(handle);
      co_return make_reply(co_await file_system.sync_file(handle));
    case Operation::kSetSharedLock: {
      const LockType type = request.flags == LOCK_SH ? LockType::kShared : LockType::kUnlocked;
      const FileLock lock{{LockKind::kFlock, handle.value}, {type}};
      CO_RETURN_IF_ERROR(co_await file_system.set_lock(handle, lock, {}));
      if (type == LockType::kUnlocked || !kernel_files.has_readers(request.file)) co_return Reply();
      co_return make_reply(co_await kernel_files.revalidate_pages(request.file));
    }
    case Operation::kAdoptChanges:
      record_write(handle);
      if (has_flag(request, O_TRUNC)) kernel_files.record_handle_emptying(handle);
      // The close of the client's own handle has counted as a sync.
      CO_RETURN_IF_ERROR(co_await file_system.write_file(handle, 0, {}));
      if (!has_flag(request, O_SYNC)) co_return Reply();
      record_sync(handle);
      co_return make_reply(co_await file_system.sync_file(handle));
    case Operation::kClose:
      if (!is_own) co_return Error{EBADF};
      files_.erase(own);
      co_return make_reply(co_await file_system.close_file(handle));
    default:
      co_return Error{EINVAL};
  }
}

Task<Result<Reply>> RequestHandler::read_pinned_file(const Request& request,
                                                     std::span<std::byte> output) {
  CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await context_.file_system.open_file(
                                                 request.file, {.is_transient = true}));
  Result<Reply> reply = co_await read_file(request, file.handle, output);
  std::ignore = co_await context_.file_system.close_file(file.handle);  // It has no writes to lose.
  co_return reply;
}

Task<Result<Reply>> RequestHandler::read_file(const Request& request, FileHandle handle,
                                              std::span<std::byte> output) {
  const uint64_t offset = request.offset;
  if (!output.empty() && context_.kernel_files.may_be_mapped(request.file)) {
    co_return Error{kUseMount};
  }
  CO_ASSIGN_OR_RETURN(ReadResult data,
                      co_await context_.file_system.read_file(handle, offset, output.size()));
  // Clients answer `stat` of an exported file themselves, which would leave its mappings outdated.
  if (!context_.kernel_files.has_readers(request.file)) context_.cache.export_file(request.file);
  co_await RunUnlocked(
      [&] { copy_blocks(std::exchange(data.blocks, {}), offset, output.first(data.length)); },
      data.length >= kMinBulkBytes);
  co_return Reply{.value = data.length};
}

Task<Result<Reply>> RequestHandler::write_file(const Request& request,
                                               std::span<const std::byte> bytes) {
  record_write({request.handle});
  uint64_t offset = request.offset;
  if (request.operation == Operation::kAppend) {
    CO_ASSIGN_OR_RETURN(offset, co_await context_.file_system.append_file({request.handle}, bytes));
  } else {
    CO_RETURN_IF_ERROR(co_await context_.kernel_files.write_back_pages(
        {request.file, offset, offset + bytes.size()}));
    CO_RETURN_IF_ERROR(co_await context_.file_system.write_file({request.handle}, offset, bytes));
  }
  CO_RETURN_IF_ERROR(
      co_await context_.kernel_files.report_write({request.file, offset, offset + bytes.size()}));
  co_return Reply{.has_unpublished_writes = context_.uses_write_behind ||
                                            context_.cache.has_unpublished_writes(request.file),
                  .value = offset};
}

}  // namespace mayfly::ipc
