#include "frontend/ipc/server.h"

#include <spdlog/spdlog.h>

#include "frontend/fuse/read_mount/read_mount.h"
#include "frontend/ipc/session.h"
#include "fs/cache/file_cache.h"

namespace mayfly::ipc {
namespace {

/// The part of the memory, as a divisor, that holds the mirror.
constexpr uint64_t kMirrorDivisor = 8;

Result<FileDescriptor> listen_on(std::string_view name) {
  FileDescriptor listener(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_un address = make_socket_address(name);
  if (!listener ||
      ::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    return make_system_error(errno, "cannot listen for clients of the preload library");
  }
  return listener;
}

/// A failure ends the connection, for the client and for its session.
void send_hello(int socket, TimePoint time, std::span<const int> descriptors) {
  HelloMessage message;
  static const uint64_t time_namespace = get_time_namespace();
  message.hello.time = time;
  message.hello.time_namespace = time_namespace;
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  *control = {CMSG_LEN(descriptors.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), descriptors.data(), descriptors.size_bytes());
  message.header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
  if (::sendmsg(socket, &message.header, MSG_NOSIGNAL | MSG_DONTWAIT) < 0) {
    ::shutdown(socket, SHUT_RDWR);
  }
}

}  // namespace

Result<std::unique_ptr<Server>> Server::create(ThreadedExecutor& executor, const Context& context,
                                               std::string_view socket_name,
                                               uint64_t memory_bytes) {
  const uint64_t mirror_bytes = memory_bytes / kMirrorDivisor;
  ASSIGN_OR_RETURN(SharedMemory mirror_memory,
                   SharedMemory::create("mayfly-mirror", mirror_bytes, ClientAccess::kReadOnly));
  ASSIGN_OR_RETURN(FileDescriptor socket, listen_on(socket_name));
  IoThread& thread = executor.get_thread(0);
  ASSIGN_OR_RETURN(auto listener, PolledDescriptor::create(thread, std::move(socket)));
  std::unique_ptr<Server> server(new Server(executor, context, std::move(mirror_memory),
                                            memory_bytes - mirror_bytes, std::move(listener)));
  executor.run_callback([&] { context.cache.set_observer(&server->mirror_); });
  thread.post([&mirror = server->mirror_] { mirror.bind_to_thread(); });
  server->acceptor_.start(std::bind_front(&Server::accept_client, server.get()));
  return server;
}

Server::Server(ThreadedExecutor& executor, const Context& context, SharedMemory mirror_memory,
               uint64_t session_bytes, std::unique_ptr<PolledDescriptor> listener)
    : executor_(executor),
      context_(context),
      mirror_memory_(std::move(mirror_memory)),
      mirror_(mirror_memory_.mapping.get_bytes(), &context.kernel_files),
      budget_(session_bytes),
      acceptor_(executor.get_thread(0), std::move(listener)) {}

Server::~Server() { context_.cache.set_observer(nullptr); }

void Server::accept_client(FileDescriptor socket) {
  if (!is_peer_same_user(socket.get())) return;
  IoThread& thread = executor_.get_thread(++accepted_count_);
  thread.post([this, &thread, socket = std::move(socket)]() mutable {
    const Status status = start_session(thread, std::move(socket));
    if (!status && !has_logged_refusal_.exchange(true)) {
      spdlog::warn("a client of the preload library falls back to FUSE: {}",
                   status.get_error().to_string());
    }
  });
}

Status Server::start_session(IoThread& thread, FileDescriptor socket) {
  SessionBudget::Reservation reservation = budget_.reserve_region();
  if (!reservation) return make_error(ENOMEM, "--memory is too small for more clients");
  ASSIGN_OR_RETURN(
      SharedMemory memory,
      SharedMemory::create("mayfly-session", SessionBudget::get_region_size(reservation),
                           ClientAccess::kReadWrite));
  const int descriptor = socket.get();
  ASSIGN_OR_RETURN(auto polled, PolledDescriptor::create(thread, std::move(socket)));
  const auto session = std::make_shared<Session>(executor_, context_, mirror_,
                                                 remainder_suspension_, std::move(reservation),
                                                 std::move(memory.mapping), std::move(polled));
  session->start_serving();
  std::vector<int> descriptors = {memory.descriptor.get(), mirror_memory_.descriptor.get(),
                                  context_.block_region};
  if (const ReadMount* read_mount = context_.read_mount) {
    descriptors.insert(descriptors.end(), {read_mount->get_root(), read_mount->get_id_directory()});
  }
  send_hello(descriptor, executor_.get_time(), descriptors);
  return {};
}

}  // namespace mayfly::ipc
