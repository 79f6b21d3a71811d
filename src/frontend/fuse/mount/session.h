#pragma once

// The libfuse session of a connection whose requests a `FuseChannel` reads.

#include <fuse_lowlevel.h>
#include <sys/uio.h>

#include <memory>
#include <span>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace mayfly {

/// The coroutine frames and messages of a request, which may wait for a lock or a failed node.
inline constexpr uint64_t kRequestBytes = 5 * kKiB;

struct SessionDestroyer {
  void operator()(fuse_session* session) const { ::fuse_session_destroy(session); }
};
using FuseSession = std::unique_ptr<fuse_session, SessionDestroyer>;

/// The session closes `device`.
Result<FuseSession> create_session(FileDescriptor device, const fuse_lowlevel_ops& callbacks,
                                   void* user_data);

/// Calls the callback for `message`.
/// The reply to an INIT also gets `init_flags2`, which libfuse need not know.
void process_request(fuse_session& session, std::span<std::byte> message, uint32_t init_flags2 = 0);

/// Limits the size of requests to what a `FuseChannel` reads, and the number of background ones.
void limit_requests(fuse_conn_info& connection);

}  // namespace mayfly
