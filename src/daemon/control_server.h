#pragma once

#include <functional>
#include <list>
#include <thread>

#include <absl/functional/any_invocable.h>

#include "base/codec.h"
#include "base/file_descriptor.h"
#include "daemon/control_messages.h"
#include "runtime/tcp/secret.h"

namespace mayfly {

/// Serves authenticated control connections on a thread of its own, so that it works in processes
/// without an executor. Unlike `Endpoint`, it has state for each connection, and clients need no
/// rank. A daemon that takes it for the rendezvous gets EALREADY.
class ControlServer {
 public:
  /// Sends an encoded `Result`. Call it at most once, on any thread, while the server exists.
  using Responder = std::function<void(Encoded reply)>;

  /// Handles the requests of one connection, one at a time, and is destroyed when that closes. It
  /// runs on the server's thread.
  using Session = absl::AnyInvocable<void(Encoded request, Responder respond)>;

  /// Above `expected_client_count` and a margin, connections are closed, unauthenticated ones
  /// first. A handshake must end within 10 s.
  ControlServer(FileDescriptor listener, ControlService service, Secret secret,
                size_t expected_client_count, std::function<Session()> open_session);
  ~ControlServer() { stop_listening(); }

  /// Ends the thread and frees the port. Short replies can still be sent.
  void stop_listening();

  /// Returns a session that calls `handler(alternative, respond)` for each request of `Variant`.
  template <typename Variant, typename Handler>
  static Session make_session(Handler handler) {
    return [handler = std::move(handler)](Encoded message, Responder respond) mutable {
      Result<Variant> request = decode<Variant>(std::move(message));
      if (!request) return respond(encode(Status(request.get_error())));
      std::visit([&](auto& alternative) { handler(std::move(alternative), std::move(respond)); },
                 *request);
    };
  }

 private:
  struct Link;
  struct Client {
    std::shared_ptr<Link> link;
    TimePoint handshake_deadline;
    Session session;  ///< Is opened by the first request.
  };

  void serve_clients(const std::stop_token& stop);
  void accept_client();
  Status serve_client(Client& client);
  Result<std::optional<Encoded>> receive_request(Link& link) const;
  void send_reply(Link& link, Encoded reply) const;

  FileDescriptor listener_;
  const ControlService service_;
  const Secret secret_;
  const size_t max_client_count_;
  const std::function<Session()> open_session_;
  const FileDescriptor wakeup_event_;
  std::list<Client> clients_;  ///< Oldest first.
  std::jthread thread_;
};

}  // namespace mayfly
