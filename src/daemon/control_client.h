#pragma once

#include <functional>
#include <span>

#include "daemon/control_messages.h"
#include "runtime/rendezvous/rendezvous_link.h"
#include "runtime/tcp/socket.h"

namespace mayfly {

struct ControlTimeouts {
  Duration connect = 1s;          ///< Until the peer is authenticated.
  Duration reply = connect;       ///< Until the reply, also counted from the start of the call.
  int interrupt_descriptor = -1;  ///< The call fails with EINTR once this is readable.
};

/// A connection to a `ControlServer`. It is unusable after a failed call. Not thread-safe.
class ControlConnection {
 public:
  /// Returns whether to abandon the remaining calls.
  using ReplyHandler = std::function<bool(size_t index, Result<Encoded> reply)>;

  /// Starts to connect to the numeric `address`. `secret` must outlive the connection.
  ControlConnection(Address address, ControlService service, const Secret& secret);

  /// Sends `request` on all `connections` at once, and blocks until `on_reply` has had each one's
  /// reply or error. ECONNREFUSED means that no process listens.
  static void exchange_messages(std::span<ControlConnection> connections, const Encoded& request,
                                const ControlTimeouts& timeouts, const ReplyHandler& on_reply);

  template <typename Request>
  Result<typename Request::Reply> call(const Request& request, const ControlTimeouts& timeouts);

 private:
  Result<std::unique_ptr<RendezvousLink>> open_link() const;
  Status advance_handshake();
  Result<std::optional<Encoded>> advance_call(const Encoded& request);

  Address address_;
  ControlService service_;
  const Secret* secret_;
  int reconnection_count_ = 0;
  Result<std::unique_ptr<RendezvousLink>> link_;
  bool is_awaiting_reply_ = false;
};

/// Returns the service that handles `request`, and the request's encoding.
template <typename Request>
std::pair<ControlService, Encoded> encode_control_request(const Request& request) {
  if constexpr (std::is_convertible_v<Request, SupervisorRequest>) {
    return {ControlService::kSupervisor, encode(SupervisorRequest(request))};
  } else if constexpr (std::is_convertible_v<Request, DataProcessRequest>) {
    return {ControlService::kDataProcess, encode(DataProcessRequest(request))};
  } else {
    return {ControlService::kLaunchMonitor, encode(LaunchMonitorRequest(request))};
  }
}

template <typename Reply>
Result<Reply> decode_control_reply(Result<Encoded> message) {
  RETURN_IF_ERROR(message);
  ASSIGN_OR_RETURN(Result<Reply> reply, decode<Result<Reply>>(*std::move(message)));
  return reply;
}

template <typename Request>
Result<typename Request::Reply> ControlConnection::call(const Request& request,
                                                        const ControlTimeouts& timeouts) {
  Result<Encoded> message;
  exchange_messages({this, 1}, encode_control_request(request).second, timeouts,
                    [&](size_t, Result<Encoded> reply) {
                      message = std::move(reply);
                      return true;
                    });
  return decode_control_reply<typename Request::Reply>(std::move(message));
}

/// Calls all `addresses` at once, and returns their results in the same order. A reply for which
/// `is_sufficient` returns true ends the remaining calls with ECANCELED.
template <typename Request, typename Reply = typename Request::Reply>
std::vector<Result<Reply>> call_servers(
    const std::vector<Address>& addresses, const Secret& secret, const Request& request,
    const ControlTimeouts& timeouts,
    const std::function<bool(const typename Request::Reply&)>& is_sufficient = nullptr) {
  // Not at the start of the program: the command of `mayfly run` inherits the original limit.
  std::ignore = raise_descriptor_limit(addresses.size());
  const auto [service, message] = encode_control_request(request);
  std::vector<ControlConnection> connections;
  connections.reserve(addresses.size());
  for (const Address& address : addresses) connections.emplace_back(address, service, secret);
  std::vector<Result<Reply>> results(addresses.size(), Error{ECANCELED});
  ControlConnection::exchange_messages(
      connections, message, timeouts, [&](size_t index, Result<Encoded> reply) {
        results[index] = decode_control_reply<Reply>(std::move(reply));
        return is_sufficient && results[index] && is_sufficient(*results[index]);
      });
  return results;
}

template <typename Request>
Result<typename Request::Reply> call_server(const Address& address, const Secret& secret,
                                            const Request& request,
                                            const ControlTimeouts& timeouts) {
  return std::move(call_servers({address}, secret, request, timeouts).front());
}

}  // namespace mayfly
