#include "runtime/rendezvous/rendezvous_link.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/tcp/socket.h"

namespace mayfly {

pollfd RendezvousLink::get_poll_entry() const {
  return {socket_.get(), static_cast<short>(has_unsent_messages() ? POLLIN | POLLOUT : POLLIN)};
}

Status RendezvousLink::advance_handshake() {
  if (is_authenticated_) return {};
  ASSIGN_OR_RETURN(is_authenticated_, handshake_->advance(socket_.get()));
  return {};
}

void RendezvousLink::flush_messages() {
  while (has_unsent_messages()) {
    if (writer_.is_finished()) writer_.start_batch(std::exchange(queued_frames_, {}));
    const SegmentList& source = writer_.get_source();
    const Result<size_t> byte_count = send_bytes(socket_.get(), source.get_segments(UIO_MAXIOV));
    if (byte_count && *byte_count == 0) return;
    writer_.commit(byte_count ? *byte_count : source.get_remaining_bytes());
  }
}

Result<std::optional<Encoded>> RendezvousLink::receive_message() {
  while (parser_.get_state() == FrameParser::State::kNeedsInput) {
    ASSIGN_OR_RETURN(const size_t byte_count,
                     receive_bytes(socket_.get(), parser_.get_destination().get_segments(1)));
    if (byte_count == 0) return std::nullopt;
    parser_.commit(byte_count);
    if (parser_.get_state() == FrameParser::State::kNeedsAdmission && !parser_.has_payload()) {
      parser_.admit_frame(Credit());
    }
  }
  if (parser_.get_state() != FrameParser::State::kHasFrame) return Error{EBADMSG};
  return parser_.take_frame().body;
}

Status wait_for_events(std::vector<pollfd>& entries, TimePoint deadline, int interrupt_descriptor) {
  entries.push_back({interrupt_descriptor, POLLIN});
  const absl::Cleanup remove_interrupt_entry = [&] { entries.pop_back(); };
  while (true) {
    const Duration remaining = deadline - std::chrono::steady_clock::now();
    if (remaining <= 0ns) return Error{ETIMEDOUT};
    const timespec timeout{.tv_sec = remaining / 1s, .tv_nsec = (remaining % 1s).count()};
    const int event_count = ::ppoll(entries.data(), entries.size(), &timeout, nullptr);
    if (event_count < 0 && errno != EINTR) return make_system_error(errno, "cannot poll sockets");
    if (event_count <= 0) continue;
    return entries.back().revents != 0 ? make_error(EINTR, "bring-up was interrupted") : Status();
  }
}

Error make_rank_failure(NodeId rank, const Error& cause) {
  return make_error(cause.code, "rank {}: {}", rank, cause.to_string());
}

}  // namespace mayfly
