#include "frontend/fuse/mount/session.h"

#include <unistd.h>

#include "frontend/fuse/mount/message.h"
#include "fs/api/file_system.h"

namespace mayfly {
namespace {

/// The limit on readaheads, writebacks and releases in flight. With the default of 12, a few that
/// wait for a failed node would hold up the rest.
constexpr unsigned kMaxBackgroundRequests = 256;

/// Is set while this thread serves INIT.
thread_local std::optional<uint32_t> added_init_flags2;

ssize_t write_session_reply(int device, iovec* parts, int part_count, void* /*user_data*/) {
  if (added_init_flags2 && part_count == 2 && parts[1].iov_len == sizeof(fuse_init_out)) {
    auto& reply = *static_cast<fuse_init_out*>(parts[1].iov_base);
    // libfuse 3.14 accepts FUSE_CAP_PARALLEL_DIROPS but omits this flag. Without it the kernel
    // sends one LOOKUP or READDIR of a directory at a time.
    reply.flags |= FUSE_PARALLEL_DIROPS;
    reply.flags2 |= *added_init_flags2;
  }
  return ::writev(device, parts, part_count);
}

}  // namespace

Result<FuseSession> create_session(FileDescriptor device, const fuse_lowlevel_ops& callbacks,
                                   void* user_data) {
  const fuse_custom_io io = {.writev = write_session_reply,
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

void process_request(fuse_session& session, std::span<std::byte> message, uint32_t init_flags2) {
  if (parse_message<Empty>(message).header.opcode == FUSE_INIT) added_init_flags2 = init_flags2;
  const fuse_buf buffer = {.size = message.size(), .mem = message.data()};
  ::fuse_session_process_buf(&session, &buffer);
  added_init_flags2.reset();
}

void limit_requests(fuse_conn_info& connection) {
  connection.max_write = std::min<unsigned>(connection.max_write, kMaxIoSize);
  connection.max_background = kMaxBackgroundRequests;
}

}  // namespace mayfly
