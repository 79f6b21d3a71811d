#pragma once

#include <array>
#include <cstdint>

#include "runtime/tcp/secret.h"
#include "runtime/tcp/segment_list.h"
#include "runtime/tcp/wire_format.h"

namespace mayfly {

/// Nodes with different versions refuse each other. Increase it when any message changes.
inline constexpr uint16_t kProtocolVersion = 8;

/// The value of `ConnectionIdentity::channel` for a connection to the rendezvous.
inline constexpr uint8_t kRendezvousChannel = 255;

/// What the connecting side states about a connection.
struct ConnectionIdentity {
  WireUint32 source_rank;
  WireUint32 destination_rank;
  uint8_t channel;
  uint8_t index;  ///< Among the connections of the channel.
};

/// Mutual challenge-response authentication on a non-blocking socket (docs/wire-format.md).
///
/// The client proves itself first, so one without the secret obtains no MAC against which to test
/// guesses of the secret. Not thread-safe; `secret` must outlive it.
class Handshake {
 public:
  /// The server's side.
  explicit Handshake(const Secret& secret);
  /// The client's side.
  Handshake(const Secret& secret, const ConnectionIdentity& identity);
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;

  /// Returns true once the peer is authenticated, or false if `socket` must become readable first.
  /// Reads no byte past the handshake. Fails with EACCES if the secrets differ, EPROTONOSUPPORT if
  /// the versions do, EPROTO if the peer speaks another protocol, or with the socket's error.
  Result<bool> advance(int socket);

  /// Returns the client's identity. After EACCES it is an unproven claim.
  const ConnectionIdentity& get_identity() const { return response_.identity; }

 private:
  enum class Step : uint8_t { kSendGreeting, kReceiveGreeting, kReceiveResponse, kReceiveProof };

  struct Greeting {
    std::array<char, 6> magic;
    WireUint16 version;
    std::array<unsigned char, 24> nonce;
  };

  struct Response {
    Greeting greeting;
    ConnectionIdentity identity;
    Secret::Mac mac;
  };

  static Greeting make_greeting();
  static Status check_greeting(const Greeting& greeting);
  Secret::Mac compute_mac(char role) const;
  Result<bool> run_step(int socket);

  const Secret& secret_;
  Step step_;
  Greeting server_greeting_{};
  Response response_{};
  Secret::Mac proof_{};
  SegmentList input_;
};

}  // namespace mayfly
