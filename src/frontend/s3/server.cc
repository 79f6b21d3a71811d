#include "frontend/s3/server.h"

#include <unistd.h>

#include "frontend/s3/permissions.h"
#include "frontend/s3/socket_stream.h"
#include "runtime/tcp/socket.h"

namespace mayfly::s3 {
namespace {

/// The headers and coroutine frames of a typical request. An idle connection takes less.
constexpr uint64_t kBytesPerConnection = 8 * kKiB;
constexpr uint64_t kMinConnectionLimit = 256;
constexpr uint64_t kMaxConnectionLimit = 8192;

/// Leaves most descriptors to the connections between nodes.
size_t compute_connection_limit(uint64_t memory_bytes) {
  const uint64_t limit =
      std::clamp(memory_bytes / kBytesPerConnection, kMinConnectionLimit, kMaxConnectionLimit);
  return std::min<uint64_t>(limit, ::sysconf(_SC_OPEN_MAX) / 4);
}

/// Clients retry after this response, and also if the reset of the connection overtakes it.
void refuse_connection(const FileDescriptor& socket) {
  std::string text = "HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
  const iovec segment{text.data(), text.size()};
  std::ignore = send_bytes(socket.get(), {&segment, 1});
}

}  // namespace

Result<std::unique_ptr<Server>> Server::create(ThreadedExecutor& executor, FileSystem& file_system,
                                               ClientMemory& client_memory, FileDescriptor listener,
                                               Credentials credentials, uint64_t memory_bytes) {
  ASSIGN_OR_RETURN(auto polled,
                   PolledDescriptor::create(executor.get_thread(0), std::move(listener)));
  std::unique_ptr<Server> server(new Server(executor, file_system, client_memory, std::move(polled),
                                            std::move(credentials), memory_bytes));
  server->acceptor_.start(std::bind_front(&Server::accept_socket, server.get()));
  return server;
}

Server::Server(ThreadedExecutor& executor, FileSystem& file_system, ClientMemory& client_memory,
               std::unique_ptr<PolledDescriptor> listener, Credentials credentials,
               uint64_t memory_bytes)
    : executor_(executor),
      file_system_(create_permission_checking_file_system(file_system, ::geteuid())),
      service_(executor, *file_system_, client_memory, std::move(credentials), memory_bytes),
      acceptor_(executor.get_thread(0), std::move(listener)),
      max_connection_count_(compute_connection_limit(memory_bytes)) {}

void Server::accept_socket(FileDescriptor socket) {
  if (connection_count_ >= max_connection_count_) return refuse_connection(socket);
  IoThread& thread = executor_.get_thread(next_thread_index_++);
  auto stream = create_socket_stream(executor_, thread, std::move(socket));
  if (!stream) return;  // The client sees a closed connection, and retries.
  ++connection_count_;
  executor_.post([this, stream = *std::move(stream)]() mutable {
    executor_.spawn(serve_stream(std::move(stream)));
  });
}

Task<> Server::serve_stream(std::unique_ptr<Stream> stream) {
  co_await service_.serve_connection(*stream);
  --connection_count_;
}

}  // namespace mayfly::s3
