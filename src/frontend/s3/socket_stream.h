#pragma once

#include "frontend/s3/stream.h"
#include "runtime/executor/io_thread.h"

namespace mayfly::s3 {

/// `thread` waits for the non-blocking `socket`.
Result<std::unique_ptr<Stream>> create_socket_stream(Executor& executor, IoThread& thread,
                                                     FileDescriptor socket);

}  // namespace mayfly::s3
