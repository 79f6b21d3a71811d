#pragma once

#include "frontend/s3/service.h"
#include "runtime/executor/threaded_executor.h"
#include "runtime/tcp/acceptor.h"

namespace mayfly::s3 {

/// A node's S3 endpoint. It runs on the executor's I/O threads. Create it outside the executor, and
/// destroy it after the executor has stopped.
class Server {
 public:
  static Result<std::unique_ptr<Server>> create(ThreadedExecutor& executor, FileSystem& file_system,
                                                ClientMemory& client_memory,
                                                FileDescriptor listener, Credentials credentials,
                                                uint64_t memory_bytes);

 private:
  Server(ThreadedExecutor& executor, FileSystem& file_system, ClientMemory& client_memory,
         std::unique_ptr<PolledDescriptor> listener, Credentials credentials,
         uint64_t memory_bytes);

  void accept_socket(FileDescriptor socket);
  Task<> serve_stream(std::unique_ptr<Stream> stream);

  ThreadedExecutor& executor_;
  const std::unique_ptr<FileSystem> file_system_;
  Service service_;
  Acceptor acceptor_;
  const size_t max_connection_count_;
  std::atomic<size_t> connection_count_ = 0;
  size_t next_thread_index_ = 0;
};

}  // namespace mayfly::s3
