#include "frontend/fuse/operations/read_guard.h"

namespace mayfly {

Task<Result<ReadReply>> ReadGuard::read_file(Caller caller, uint64_t request_id,
                                             fuse_file_info info, uint64_t offset,
                                             uint64_t length) {
  // Only a read into a process's own buffer names a lock owner.
  const ReadRequest request{{info.fh}, caller.thread, offset, length, info.lock_owner != 0};
  Task<Result<ReadReply>> read =
      request.is_direct ? direct_reads_.read_file(caller, request_id, info, offset, length)
                        : files_.read_pages(info, caller.thread, offset, length);
  Result<ReadReply> reply = co_await std::move(read);
  const int code = reply ? reply->sent_error_code : reply.get_error().to_errno();
  if (code == 0) errors_.record_success(request, reply->is_sent ? length : reply->data.length);
  // The dispatcher turns ESTALE into EIO.
  if (code == EIO || code == ESTALE) errors_.record_failure(request);
  co_return reply;
}

Task<Result<IoctlReply>> ReadGuard::take_read_error(fuse_file_info info, pid_t thread) {
  CO_RETURN_IF_ERROR(errors_.take_close_error({info.fh}, thread));
  co_return IoctlReply();
}

Task<Status> ReadGuard::flush_file(fuse_file_info info, pid_t thread) {
  const Status read_status = errors_.take_close_error({info.fh}, thread);
  CO_RETURN_IF_ERROR(co_await write_guard_.flush_file(info, thread));
  co_return read_status;
}

Task<Status> ReadGuard::release_file(fuse_file_info info) {
  errors_.remove_handle({info.fh});
  return write_guard_.release_file(info);
}

}  // namespace mayfly
