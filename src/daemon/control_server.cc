#include "daemon/control_server.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>

#include "daemon/system.h"
#include "runtime/rendezvous/rendezvous_link.h"
#include "runtime/tcp/socket.h"

namespace mayfly {
namespace {

constexpr size_t kMinSpareClientCount = 128;
constexpr size_t kMaxSpareClientCount = 4096;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 10ms;

/// Every node may call one server at once, but must not use up the server's descriptors.
size_t get_spare_client_count() {
  return std::clamp<size_t>(::sysconf(_SC_OPEN_MAX) / 16, kMinSpareClientCount,
                            kMaxSpareClientCount);
}

}  // namespace

struct ControlServer::Link : RendezvousLink {
  using RendezvousLink::RendezvousLink;

  std::mutex mutex;  ///< Guards the whole object.
  bool owes_reply = false;
};

ControlServer::ControlServer(FileDescriptor listener, ControlService service, Secret secret,
                             size_t expected_client_count, std::function<Session()> open_session)
    : listener_(std::move(listener)),
      service_(service),
      secret_(std::move(secret)),
      max_client_count_(expected_client_count + get_spare_client_count()),
      open_session_(std::move(open_session)),
      wakeup_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      thread_([this](const std::stop_token& stop) { serve_clients(stop); }) {
  MAYFLY_CHECK(wakeup_event_.get() >= 0);
}

void ControlServer::stop_listening() {
  thread_.request_stop();
  ::eventfd_write(wakeup_event_.get(), 1);
  thread_ = {};
  listener_.reset();
}

void ControlServer::serve_clients(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::vector<pollfd> entries;
    for (const Client& client : clients_) {
      const std::lock_guard lock(client.link->mutex);
      entries.push_back(client.link->get_poll_entry());
    }
    entries.push_back({listener_.get(), POLLIN});
    // A client is late only if a poll that began after its deadline finds no input.
    const TimePoint start_time = get_steady_time();
    const Status status =
        wait_for_events(entries, start_time + (clients_.empty() ? 1h : 1s), wakeup_event_.get());
    if (!status && status.get_code() != ETIMEDOUT) {
      eventfd_t wakeup_count = 0;
      ::eventfd_read(wakeup_event_.get(), &wakeup_count);
      continue;
    }
    auto entry = entries.begin();
    clients_.remove_if([&](Client& client) {
      if ((entry++)->revents != 0) return !serve_client(client);
      const std::lock_guard lock(client.link->mutex);
      return !client.link->is_authenticated() && client.handshake_deadline < start_time;
    });
    if (entries.back().revents != 0) accept_client();
  }
}

void ControlServer::accept_client() {
  Result<FileDescriptor> socket = accept_connection(listener_.get());
  if (!socket) return std::this_thread::sleep_for(kAcceptRetryDelay);
  if (!*socket) return;
  Client client{std::make_shared<Link>(*std::move(socket), std::make_unique<Handshake>(secret_)),
                get_steady_time() + kHandshakeTimeout};
  if (clients_.size() == max_client_count_) {
    const auto idle = std::ranges::find_if(clients_, [](auto& other) { return !other.session; });
    if (idle == clients_.end()) return;
    clients_.erase(idle);
  }
  if (serve_client(client)) clients_.push_back(std::move(client));
}

Status ControlServer::serve_client(Client& client) {
  ASSIGN_OR_RETURN(std::optional<Encoded> request, receive_request(*client.link));
  if (!request) return {};
  if (!client.session) client.session = open_session_();
  client.session(*std::move(request), [this, weak = std::weak_ptr(client.link)](Encoded reply) {
    if (const std::shared_ptr<Link> link = weak.lock()) send_reply(*link, std::move(reply));
  });
  return {};
}

Result<std::optional<Encoded>> ControlServer::receive_request(Link& link) const {
  const std::lock_guard lock(link.mutex);
  RETURN_IF_ERROR(link.advance_handshake());
  if (!link.is_authenticated()) return std::nullopt;
  link.flush_messages();
  ASSIGN_OR_RETURN(std::optional<Encoded> request, link.receive_message());
  if (!request) return std::nullopt;
  const uint8_t channel = link.get_identity().channel;
  if (channel == kRendezvousChannel) {
    link.queue_message(encode(Status(Error{EALREADY, "the store is already running"})));
    link.flush_messages();
  }
  if (channel != static_cast<uint8_t>(service_) || link.owes_reply) return Error{EPROTO};
  link.owes_reply = true;
  return request;
}

void ControlServer::send_reply(Link& link, Encoded reply) const {
  const std::lock_guard lock(link.mutex);
  link.owes_reply = false;
  link.queue_message(std::move(reply));
  link.flush_messages();
  if (link.has_unsent_messages()) ::eventfd_write(wakeup_event_.get(), 1);
}

}  // namespace mayfly
