#include "frontend/fuse/mount/session.h"

#include <unistd.h>

#include "fs/api/file_system.h"

namespace mayfly {
namespace {

/// The limit on readaheads, writebacks and releases in flight. With the default of 12, a few that
/// wait for a failed node would hold up the rest.
constexpr unsigned kMaxBackgroundRequests = 256;

}  // namespace

Result<FuseSession> create_session(FileDescriptor device, const fuse_lowlevel_ops& callbacks,
                                   void* user_data, ReplyWriter write_reply) {
  const ReplyWriter write_parts = [](int descriptor, iovec* parts, int part_count, void*) {
    return ::writev(descriptor, parts, part_count);
  };
  const fuse_custom_io io = {.writev = write_reply != nullptr ? write_reply : write_parts,
                             .read = [](int descriptor, void* buffer, size_t size, void*) {
                               return ::read(descriptor, buffer, size);
                             }};
  fuse_args arguments = {};
  ::fuse_opt_add_arg(&arguments, "mayfly");
  FuseSession session(::fuse_session_new(&arguments, &callbacks, sizeof(callbacks), user_data));
  ::fuse_opt_free_args(&arguments);
  if (!session || ::fuse_session_custom_io(session.get(), &io, device.get()) != 0)
    return make_error(EIO, "cannot create the FUSE session");
  device.release();
  return session;
}

void process_request(fuse_session& session, std::span<std::byte> message) {
  const fuse_buf buffer = {.size = message.size(), .mem = message.data()};
  ::fuse_session_process_buf(&session, &buffer);
}

void limit_requests(fuse_conn_info& connection) {
  connection.max_write = std::min<unsigned>(connection.max_write, kMaxIoSize);
  connection.max_background = kMaxBackgroundRequests;
}

}  // namespace mayfly
