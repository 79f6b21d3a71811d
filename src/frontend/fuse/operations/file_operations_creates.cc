// The part of `FileOperations` that creates files outside the kernel's lock of their directory. See
// journal/directory-locks.md.

#include "frontend/fuse/mount/announced_call.h"
#include "frontend/fuse/operations/file_operations.h"
#include "fs/api/posix_attributes.h"

namespace mayfly {

Task<Result<OpenedFile>> FileOperations::create_or_defer(Caller caller, EntryName name, mode_t mode,
                                                         int flags) {
  AnnouncedCalls& announced = resolver_.get_announced_calls();
  using enum AnnouncedCall::Kind;
  const AnnouncedCall::Kind kind = announced.get_create_kind(caller.thread);
  if (kind == kTruncatingProbe) flags |= O_TRUNC;
  AnnouncedCalls::DeferredCreate create{std::move(name), mode & ALLPERMS, make_open_options(flags)};
  create.options.is_probe = kind == kProbe || kind == kTruncatingProbe;
  // Another node may have created the file since the kernel's lookup.
  create.options.required_access = get_required_access(flags);
  create.options.user = caller.user;
  CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, create.name.directory, W_OK | X_OK));
  if (kind != kNone && create.options.is_exclusive) {
    // The other thread needs the directory's lock, so the library's withdrawal waits for it.
    if (announced.has_early_change(caller.thread, create.name)) co_return Error{EAGAIN};
    if (announced.try_defer_create(caller.thread, create)) co_return Error{kCreateDeferred};
  }
  Result<OpenedFile> opened = co_await create_entry(create);
  if (opened) announced.finish_create(caller.thread, create.name);
  co_return opened;
}

Task<Result<OpenedFile>> FileOperations::create_entry(AnnouncedCalls::DeferredCreate create) {
  const Executor& executor = co_await CurrentExecutor();
  const TimePoint start_time = executor.get_time();
  Result<OpenedFile> opened = co_await file_system_.create_file(
      create.name.directory, std::move(create.name.name), create.mode, create.options);
  resolver_.get_announced_calls().record_create_duration(executor.get_time() - start_time);
  co_return opened;
}

Task<Result<IoctlReply>> FileOperations::create_ahead(Caller caller, uint64_t directory_inode) {
  AnnouncedCalls& announced = resolver_.get_announced_calls();
  AnnouncedCalls::DeferredCreate* pending = announced.find_deferred_create(caller.thread);
  if (pending == nullptr || pending->file ||
      pending->name.directory != decode_inode_number(directory_inode)) {
    co_return Error{EINVAL};
  }
  AnnouncedCalls::DeferredCreate create = *pending;
  CO_ASSIGN_OR_RETURN(create.file, co_await create_entry(create));
  pending = announced.find_deferred_create(caller.thread);
  if (pending == nullptr) {  // The descriptor of the announcement has been closed.
    co_await abandon_create(std::move(create), /*has_process_ended=*/false);
    co_return Error{EIO};
  }
  *pending = std::move(create);
  co_return IoctlReply();
}

Task<Result<OpenedFile>> FileOperations::take_created_file(Caller caller) {
  AnnouncedCalls::DeferredCreate create =
      resolver_.get_announced_calls().take_created_file(caller.thread);
  // The updates of mounts have passed over this file, which the kernel did not have open.
  const Result<Attributes> attributes =
      co_await file_system_.get_attributes(create.file->attributes.id);
  if (attributes) co_return OpenedFile{create.file->handle, *attributes};
  co_await abandon_create(std::move(create), /*has_process_ended=*/false);
  co_return Error{EIO, attributes.get_error().to_string()};
}

Task<> FileOperations::abandon_create(AnnouncedCalls::DeferredCreate create,
                                      bool has_process_ended) {
  const auto [handle, created] = *create.file;
  if (has_process_ended && create.options.is_writable) {
    // No FLUSH has delayed the exit, so a successor of the process may have written the file since.
    const Result<Attributes> current = co_await file_system_.measure_attributes(created.id);
    if (!current || (current->size == 0 && current->truncate_count == created.truncate_count))
      co_await mark_killed_writer({.id = created.id, .handle = handle}, ThreadState::kCrashed);
  }
  std::ignore = co_await file_system_.close_file(handle);  // It has no writes to lose.
}

}  // namespace mayfly
