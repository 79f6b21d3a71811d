#include "daemon/control_client.h"

#include <numeric>

#include "daemon/system.h"

namespace mayfly {
namespace {

/// Extends the timeouts, since one thread performs all handshakes.
constexpr Duration kTimeoutPerConnection = 2ms;
constexpr int kMaxReconnectionCount = 8;

}  // namespace

ControlConnection::ControlConnection(Address address, ControlService service, const Secret& secret)
    : address_(std::move(address)), service_(service), secret_(&secret), link_(open_link()) {}

Result<std::unique_ptr<RendezvousLink>> ControlConnection::open_link() const {
  if (address_.host.empty()) return Error{ECONNREFUSED};  // An excluded rank has no process.
  ASSIGN_OR_RETURN(FileDescriptor socket, start_connecting(address_));
  const ConnectionIdentity identity{0, 0, static_cast<uint8_t>(service_), 0};
  return std::make_unique<RendezvousLink>(std::move(socket),
                                          std::make_unique<Handshake>(*secret_, identity));
}

/// A server closes connections both when it has too many and when it exits. Only a new connection
/// tells these apart.
Status ControlConnection::advance_handshake() {
  RETURN_IF_ERROR(link_);
  Status status = (*link_)->advance_handshake();
  const bool is_closed = status.get_code() == ECONNRESET || status.get_code() == EPIPE;
  if (!is_closed || ++reconnection_count_ > kMaxReconnectionCount) return status;
  link_ = open_link();
  RETURN_IF_ERROR(link_);
  return {};
}

Result<std::optional<Encoded>> ControlConnection::advance_call(const Encoded& request) {
  RETURN_IF_ERROR(advance_handshake());
  RendezvousLink& link = **link_;
  if (!link.is_authenticated()) return std::nullopt;
  if (!is_awaiting_reply_) link.queue_message(request);
  link.flush_messages();
  ASSIGN_OR_RETURN(std::optional<Encoded> reply, link.receive_message());
  is_awaiting_reply_ = !reply;
  return reply;
}

void ControlConnection::exchange_messages(std::span<ControlConnection> connections,
                                          const Encoded& request, const ControlTimeouts& timeouts,
                                          const ReplyHandler& on_reply) {
  const TimePoint start_time = get_steady_time() + std::ssize(connections) * kTimeoutPerConnection;
  std::vector<size_t> indexes(connections.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::vector<pollfd> entries(connections.size(), {.revents = POLLIN});
  Status wait_status;
  while (!indexes.empty()) {
    const TimePoint now = get_steady_time();
    TimePoint next_deadline = kNoDeadline;
    size_t pending_count = 0;
    for (size_t position = 0; position < indexes.size(); ++position) {
      ControlConnection& connection = connections[indexes[position]];
      Result<std::optional<Encoded>> reply = std::nullopt;
      // After a timeout, a reply may have arrived while this process was paused.
      if (entries[position].revents != 0 || !wait_status) reply = connection.advance_call(request);
      if (reply && !*reply) {
        const RendezvousLink& link = **connection.link_;
        const TimePoint deadline =
            start_time + (link.is_authenticated() ? timeouts.reply : timeouts.connect);
        if (wait_status || (wait_status.get_code() == ETIMEDOUT && now < deadline)) {
          next_deadline = std::min(next_deadline, deadline);
          entries[pending_count] = link.get_poll_entry();
          indexes[pending_count++] = indexes[position];
          continue;
        }
        reply = wait_status.get_error();
      }
      Result<Encoded> result = reply ? Result<Encoded>(**std::move(reply)) : reply.get_error();
      if (on_reply(indexes[position], std::move(result))) return;
    }
    indexes.resize(pending_count);
    entries.resize(pending_count);
    if (pending_count > 0) {
      wait_status = wait_for_events(entries, next_deadline, timeouts.interrupt_descriptor);
    }
  }
}

}  // namespace mayfly
