#pragma once

#include "frontend/s3/context.h"
#include "frontend/s3/signature.h"
#include "frontend/s3/stream.h"

namespace mayfly::s3 {

/// The S3 protocol over one node's file system (see docs/s3.md). It allocates nothing until it
/// serves a connection, and must outlive the executor's tasks.
class Service {
 public:
  Service(Executor& executor, FileSystem& file_system, ClientMemory& client_memory,
          Credentials credentials, uint64_t memory_bytes)
      : context_{executor, file_system, client_memory, memory_bytes},
        credentials_(std::move(credentials)) {}

  /// Serves requests until the connection ends. Runs on the executor.
  Task<> serve_connection(Stream& stream);

 private:
  Context context_;
  const Credentials credentials_;
};

}  // namespace mayfly::s3
