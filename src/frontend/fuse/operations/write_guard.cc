#include "frontend/fuse/operations/write_guard.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>

#include "fs/api/client.h"

namespace mayfly {
namespace {

/// The numbers in i386 programs. No x86-64 call with these numbers writes or truncates.
constexpr long kI386Ftruncate = 93;
constexpr long kI386Ftruncate64 = 194;

}  // namespace

Task<Result<size_t>> WriteGuard::write_file(fuse_file_info info, pid_t thread, uint64_t offset,
                                            FuseChannel::Payload payload) {
  const FileHandle handle = {info.fh};
  const uint64_t end = offset + payload.bytes.size();
  WriteAttempt attempt = {thread, offset, payload.bytes.size()};
  Task<Result<size_t>> write = files_.write_file(info, attempt, std::move(payload));
  if (info.writepage) co_return co_await write;
  HiddenWriteErrors& errors = hidden_errors_[handle];
  attempt.refusal = errors.take_append_error(thread);
  if ((info.flags & O_APPEND) != 0)
    write = append_in_order(handle, attempt.length, std::move(write));
  const Result<size_t> size = co_await write;
  if ((!size || *size < attempt.length) &&
      (files_.uses_direct_reads() || (info.flags & O_DIRECT) != 0))
    failed_write_ends_[handle] = std::max(failed_write_ends_[handle], end);
  if (size) {
    errors.record_success(attempt, *size);
    co_return size;
  }
  shared_writes_.exclude_handle(handle);  // `errors` must see the writes that replace this one.
  bool may_be_hidden = errors.may_continue_call(attempt);
  // `fuse_direct_IO` returns the error of any request.
  if (may_be_hidden && !attempt.call_length && (info.flags & O_DIRECT) != 0)
    may_be_hidden = !co_await is_in_asynchronous_call(thread);
  errors.record_failure(attempt, size.get_error(), may_be_hidden);
  co_return size;
}

Task<bool> WriteGuard::is_in_asynchronous_call(pid_t thread) {
  const auto query = [thread] { return wait_for_system_call(thread); };
  const std::optional<SystemCall> call = co_await inspector_.try_query(query);
  co_return call && (call->number == SYS_io_submit || call->number == SYS_io_getevents ||
                     call->number == SYS_io_pgetevents || call->number == SYS_io_uring_enter);
}

Task<Status> WriteGuard::flush_file(fuse_file_info info, pid_t thread) {
  co_await shared_writes_.run_barrier({info.fh});
  const Status flushed = co_await files_.flush_file(info, thread);
  if (const auto errors = hidden_errors_.find({info.fh}); errors != hidden_errors_.end())
    CO_RETURN_IF_ERROR(errors->second.take_close_error(thread));
  co_return flushed;
}

Task<Result<IoctlReply>> WriteGuard::cancel_writes(fuse_file_info info) {
  co_await shared_writes_.run_barrier({info.fh});
  co_return IoctlReply();
}

Task<Result<IoctlReply>> WriteGuard::announce_watch() {
  shared_writes_.disable_writes();
  names_.record_watch();
  co_return IoctlReply();
}

Task<Status> WriteGuard::release_file(fuse_file_info info) {
  co_await shared_writes_.remove_handle({info.fh});
  hidden_errors_.erase({info.fh});
  failed_write_ends_.erase({info.fh});
  co_return co_await files_.release_file(info);
}

Task<Status> WriteGuard::sync_file(fuse_file_info info) {
  calls_.end_call(files_.get_file(info).id);
  const Status synced = co_await files_.sync_file(info);
  if (const auto errors = hidden_errors_.find({info.fh}); errors != hidden_errors_.end())
    CO_RETURN_IF_ERROR(errors->second.take_sync_error());
  co_return synced;
}

Task<Result<size_t>> WriteGuard::append_in_order(FileHandle handle, size_t length,
                                                 Task<Result<size_t>> append) {
  AppendQueue& queue = append_queues_[handle];
  ++queue.request_count;
  Credit lock = co_await queue.mutex.acquire(1);
  // No part of a call may follow one that has failed.
  Result<size_t> size = size_t{0};
  if (queue.status) {
    size = co_await append;
    if (!size) queue.status = size.get_error();
    if (size && *size < length) queue.status = Error{ENOSPC};
  } else {
    size = queue.status.get_error();
  }
  lock = {};
  if (--queue.request_count == 0) append_queues_.erase(handle);
  co_return size;
}

Task<Result<Attributes>> WriteGuard::set_attributes(Caller caller, FileId file, struct stat values,
                                                    int fields, std::optional<FileHandle> handle) {
  const bool is_truncate = (fields & FUSE_SET_ATTR_SIZE) != 0;
  if (is_truncate) shared_writes_.begin_truncate(file);
  Result<Attributes> attributes = co_await change_attributes(caller, file, values, fields, handle);
  if (is_truncate && !attributes) shared_writes_.end_truncate(file);
  co_return attributes;
}

Task<Result<Attributes>> WriteGuard::change_attributes(Caller caller, FileId file,
                                                       struct stat values, int fields,
                                                       std::optional<FileHandle> handle) {
  calls_.end_call(file);
  const bool is_truncate = (fields & FUSE_SET_ATTR_SIZE) != 0;
  if (handle) {
    const auto size = static_cast<uint64_t>(values.st_size);
    CO_ASSIGN_OR_RETURN(const bool is_skipped,
                        co_await may_be_rollback(caller.thread, file, *handle, size));
    if (is_skipped) {
      CO_ASSIGN_OR_RETURN(const Attributes attributes,
                          co_await file_system_.measure_attributes(file));
      if (attributes.size != size) {
        // Once the kernel has the file's size, a repeated truncate no longer looks like a rollback.
        (co_await CurrentExecutor()).spawn(page_cache_.revalidate_with_inode_lock(attributes));
        co_return Error{EINTR};
      }
      fields = (fields & ~FUSE_SET_ATTR_SIZE) | FUSE_SET_ATTR_MTIME_NOW;
      handle.reset();
    }
  }
  const Result<Attributes> attributes =
      co_await names_.set_attributes(caller, file, values, fields, handle);
  if (attributes && is_truncate) calls_.record_truncate(file, attributes->size);
  co_return attributes;
}

Task<Result<bool>> WriteGuard::may_be_rollback(pid_t thread, FileId file, FileHandle handle,
                                               uint64_t size) {
  const auto failed_write = failed_write_ends_.extract(handle);
  const auto query = [thread] { return find_system_call(thread, kSynchronousAttemptCount); };
  const std::optional<SystemCall> call = co_await inspector_.try_query(query);
  switch (call ? call->number : -1) {
    case SYS_ftruncate:
    case kI386Ftruncate:
    case kI386Ftruncate64:
      co_return false;
    // An invalid buffer fails these calls without a WRITE request.
    case SYS_write:
    case SYS_pwrite64:
    case SYS_writev:
    case SYS_pwritev:
    case SYS_pwritev2:
    case SYS_io_submit:
      co_return true;
    default:
      break;
  }
  if (!failed_write.empty() && size < failed_write.mapped()) co_return true;
  // The call is hidden, or of a thread of io_uring, which may show any call and can also truncate.
  CO_ASSIGN_OR_RETURN(const KernelAttributes kernel, co_await descriptors_.get_attributes(file));
  co_return kernel.size == size;
}

}  // namespace mayfly
