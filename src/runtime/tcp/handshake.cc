#include "runtime/tcp/handshake.h"

#include <sodium.h>

#include "runtime/tcp/socket.h"

namespace mayfly {
namespace {

constexpr std::array kMagic = {'M', 'A', 'Y', 'F', 'L', 'Y'};
constexpr char kClientRole = 'C';
constexpr char kServerRole = 'S';

/// A handshake message always fits into the send buffer of a new socket.
template <typename T>
Status send_object(int socket, T object) {
  const iovec segment{&object, sizeof(object)};
  ASSIGN_OR_RETURN(const size_t byte_count, send_bytes(socket, {&segment, 1}));
  if (byte_count != sizeof(object)) return Error{ENOBUFS};
  return {};
}

Status check_mac(const Secret::Mac& actual, const Secret::Mac& expected) {
  if (crypto_verify_32(actual.data(), expected.data()) == 0) return {};
  return make_error(EACCES, "the job secrets differ");
}

}  // namespace

Handshake::Handshake(const Secret& secret)
    : secret_(secret), step_(Step::kSendGreeting), server_greeting_(make_greeting()) {}

Handshake::Handshake(const Secret& secret, const ConnectionIdentity& identity)
    : secret_(secret), step_(Step::kReceiveGreeting), response_{make_greeting(), identity} {
  input_.append(&server_greeting_, sizeof(server_greeting_));
}

Handshake::Greeting Handshake::make_greeting() {
  Greeting greeting{kMagic, kProtocolVersion};
  randombytes_buf(greeting.nonce.data(), greeting.nonce.size());
  return greeting;
}

Status Handshake::check_greeting(const Greeting& greeting) {
  if (greeting.magic != kMagic) return make_error(EPROTO, "the peer is not a Mayfly node");
  if (greeting.version != kProtocolVersion) {
    return make_error(EPROTONOSUPPORT, "the peer has protocol version {}, but this node has {}",
                      greeting.version.value(), kProtocolVersion);
  }
  return {};
}

Secret::Mac Handshake::compute_mac(char role) const {
  const struct {
    char role;
    Greeting server_greeting;
    Greeting client_greeting;
    ConnectionIdentity identity;
  } transcript{role, server_greeting_, response_.greeting, response_.identity};
  static_assert(sizeof(transcript) == 75);
  return secret_.compute_mac(std::as_bytes(std::span(&transcript, 1)));
}

Result<bool> Handshake::advance(int socket) {
  if (input_.get_remaining_bytes() > 0) {
    ASSIGN_OR_RETURN(const size_t byte_count, receive_bytes(socket, input_.get_segments(1)));
    input_.advance(byte_count);
    if (input_.get_remaining_bytes() > 0) return false;
  }
  return run_step(socket);
}

Result<bool> Handshake::run_step(int socket) {
  switch (step_) {
    case Step::kSendGreeting:
      RETURN_IF_ERROR(send_object(socket, server_greeting_));
      step_ = Step::kReceiveResponse;
      input_.append(&response_, sizeof(response_));
      return false;
    case Step::kReceiveGreeting:
      RETURN_IF_ERROR(check_greeting(server_greeting_));
      response_.mac = compute_mac(kClientRole);
      RETURN_IF_ERROR(send_object(socket, response_));
      step_ = Step::kReceiveProof;
      input_.append(&proof_, sizeof(proof_));
      return false;
    case Step::kReceiveResponse: {
      RETURN_IF_ERROR(check_greeting(response_.greeting));
      // A proof of zeros lets the client tell a wrong secret from a lost connection.
      const Status status = check_mac(response_.mac, compute_mac(kClientRole));
      RETURN_IF_ERROR(send_object(socket, status ? compute_mac(kServerRole) : Secret::Mac{}));
      RETURN_IF_ERROR(status);
      break;
    }
    case Step::kReceiveProof:
      RETURN_IF_ERROR(check_mac(proof_, compute_mac(kServerRole)));
      break;
  }
  return true;
}

}  // namespace mayfly
