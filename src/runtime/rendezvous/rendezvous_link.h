#pragma once

// The messages and the connection that the two sides of the rendezvous share.

#include <poll.h>

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "runtime/rendezvous/rendezvous.h"
#include "runtime/tcp/frame_parser.h"
#include "runtime/tcp/frame_writer.h"
#include "runtime/tcp/handshake.h"

namespace mayfly {

struct RegistrationReport {
  uint32_t node_count = 0;
  uint32_t remaining_ms = 0;  ///< Until the sender's deadline.
  Registration registration;
};

struct StartedReport {
  std::string details;
};

struct ReadyReport {};

/// From a rank to rank 0, which answers with the result of the `Rendezvous` method. An error is
/// encoded alike in all answers.
using RankReport = std::variant<RegistrationReport, ReadyReport, Error, StartedReport>;

/// An authenticated, non-blocking connection that its owner drives with `wait_for_events`.
/// Not thread-safe.
class RendezvousLink {
 public:
  RendezvousLink(FileDescriptor socket, std::unique_ptr<Handshake> handshake)
      : socket_(std::move(socket)), handshake_(std::move(handshake)) {}

  pollfd get_poll_entry() const;
  bool is_authenticated() const { return is_authenticated_; }
  const ConnectionIdentity& get_identity() const { return handshake_->get_identity(); }
  bool has_unsent_messages() const { return !writer_.is_finished() || !queued_frames_.empty(); }

  /// Continues the handshake, if it is not complete. Fails as `Handshake::advance` does.
  Status advance_handshake();

  // The methods below need an authenticated link.

  void queue_message(Encoded message) { queued_frames_.push_back({.body = std::move(message)}); }

  /// Sends as much as the socket accepts. After an error it drops the messages, and
  /// `receive_message` reports the failure once it has returned what the peer sent before it.
  void flush_messages();

  /// Returns the next message, or nothing if it has not arrived completely.
  Result<std::optional<Encoded>> receive_message();

 private:
  FileDescriptor socket_;
  std::unique_ptr<Handshake> handshake_;
  bool is_authenticated_ = false;
  std::vector<Frame> queued_frames_;
  FrameWriter writer_;
  FrameParser parser_;
};

/// Waits for an event of `entries`, and sets their `revents`. Fails with ETIMEDOUT from `deadline`
/// (of `std::chrono::steady_clock`), and with EINTR if `interrupt_descriptor` is readable.
Status wait_for_events(std::vector<pollfd>& entries, TimePoint deadline, int interrupt_descriptor);

/// Returns the verdict for a failure that `rank` has reported.
Error make_rank_failure(NodeId rank, const Error& cause);

}  // namespace mayfly
