#include "runtime/tcp/connection.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>

#include <spdlog/spdlog.h>

#include "runtime/tcp/socket.h"

namespace mayfly {
namespace {

// One turn of a connection copies at most 4 x 64 blocks in each direction, about a millisecond's
// work, before the other connections of its thread are served.
constexpr size_t kMaxSegmentsPerCall = 64 + 2;
constexpr int kMaxCallsPerTurn = 4;

constexpr size_t kReadAheadBytes = 32 * kKiB;
constexpr size_t kMaxQueuedFrames = 128 * kKiB;

// A stall is counted in ticks, so that a node that resumes from a pause does not blame its peers.
constexpr uint32_t kStallTickCount = 5;

// A failed member of a bond or an ECMP group drops the packets of only some connections, which TCP
// would retry for 15 minutes. A new connection has another port, and so can take another path.
// TCP_USER_TIMEOUT does not fit: it also closes a connection that waits for the peer's credit.
constexpr Duration kDeliveryCheckInterval = 1s;
constexpr uint32_t kMaxUnansweredCheckCount = 4;

}  // namespace

Callback Connection::bind_method(Status (Connection::*method)()) {
  return [self = shared_from_this(), method] {
    if (!self->is_closed_) self->close_on_error((self.get()->*method)());
  };
}

void Connection::close_on_error(const Status& status) {
  if (status) return;
  // Only an authenticated peer can cause EBADMSG, so no other client can fill the log.
  spdlog::log(status.get_code() == EBADMSG ? spdlog::level::warn : spdlog::level::debug,
              "Closing connection {}: {}", id_, status.get_error().to_string());
  close();
}

void Connection::close() {
  std::unique_lock lock(mutex_);
  if (is_closed_.exchange(true)) return;
  const std::vector<Frame> dropped_frames = std::exchange(queued_frames_, {});
  if (const PolledDescriptor* socket = socket_.get()) {
    const linger discard_unsent{.l_onoff = 1, .l_linger = 0};
    ::setsockopt(socket->get(), SOL_SOCKET, SO_LINGER, &discard_unsent, sizeof(discard_unsent));
    ::shutdown(socket->get(), SHUT_RDWR);  // Completes the waits, which hold references.
  }
  lock.unlock();
  owner_.get_executor().post([self = shared_from_this()] { self->owner_.handle_closed(*self); });
}

uint64_t Connection::take_acknowledged_bytes() {
  // A concurrent send can only lower the difference. The socket is final once frames are sent.
  const uint64_t sent_bytes = sent_bytes_;
  const uint64_t uncounted_bytes = sent_bytes - acknowledged_bytes_;
  const uint64_t byte_count =
      uncounted_bytes - std::min(uncounted_bytes, count_unacknowledged_bytes(socket_->get()));
  acknowledged_bytes_ += byte_count;
  return byte_count;
}

RetransmissionCounts Connection::take_retransmission_counts() {
  const uint64_t sent_bytes = sent_bytes_;
  if (sent_bytes == 0) return {};  // The socket is final once frames are sent.
  const uint64_t lost_bytes = loss_counter_.take_lost_bytes(
      owner_.get_executor().get_time(), count_retransmitted_bytes(socket_->get()));
  return {sent_bytes - std::exchange(taken_sent_bytes_, sent_bytes), lost_bytes};
}

void Connection::start_outgoing(ConnectionKey key, std::string address, Duration delay) {
  key_ = key;
  thread_->post_after(delay, [self = shared_from_this(), address = std::move(address)] {
    if (!self->is_closed_) self->close_on_error(self->connect_socket(address));
  });
}

void Connection::start_incoming(FileDescriptor socket) {
  is_incoming_ = true;
  thread_->post([self = shared_from_this(), socket = std::move(socket)]() mutable {
    self->close_on_error(self->start_handshake(
        std::move(socket), std::make_unique<Handshake>(self->owner_.get_secret())));
  });
}

Status Connection::connect_socket(const std::string& address) {
  ASSIGN_OR_RETURN(const Address parsed_address, parse_address(address));
  ASSIGN_OR_RETURN(FileDescriptor socket, start_connecting(parsed_address));
  const ConnectionIdentity identity{owner_.get_options().self.value, key_.peer.value,
                                    static_cast<uint8_t>(key_.channel), key_.index};
  return start_handshake(std::move(socket),
                         std::make_unique<Handshake>(owner_.get_secret(), identity));
}

Status Connection::start_handshake(FileDescriptor socket, std::unique_ptr<Handshake> handshake) {
  ASSIGN_OR_RETURN(auto polled_socket, PolledDescriptor::create(*thread_, std::move(socket)));
  {
    const std::lock_guard lock(mutex_);
    if (is_closed_) return {};
    socket_ = std::move(polled_socket);
  }
  handshake_ = std::move(handshake);
  schedule_check(owner_.get_options().handshake_timeout, &Connection::check_handshake_finished);
  return continue_handshake();
}

Status Connection::continue_handshake() {
  ASSIGN_OR_RETURN(const bool is_authenticated, handshake_->advance(socket_->get()));
  if (!is_authenticated) {
    socket_->wait_readable(bind_method(&Connection::continue_handshake));
    return {};
  }
  if (is_incoming_) RETURN_IF_ERROR(accept_identity(handshake_->get_identity()));
  handshake_ = nullptr;
  return key_.index >= kFirstBulkIndex ? move_to_bulk_thread() : start_frames();
}

Status Connection::move_to_bulk_thread() {
  // Both directions of each peer and channel get different threads.
  thread_ = &owner_.get_executor().get_bulk_thread(
      key_.peer.value + key_.index + static_cast<size_t>(key_.channel) + (is_incoming_ ? 2 : 0));
  FileDescriptor duplicate(::fcntl(socket_->get(), F_DUPFD_CLOEXEC, 0));
  ASSIGN_OR_RETURN(auto socket, PolledDescriptor::create(*thread_, std::move(duplicate)));
  {
    const std::lock_guard lock(mutex_);
    socket_.swap(socket);
  }
  thread_->post(bind_method(&Connection::start_frames));
  return {};
}

Status Connection::start_frames() {
  owner_.get_executor().post(
      [self = shared_from_this()] { self->owner_.handle_authenticated(self); });
  socket_->wait_readable(bind_method(&Connection::receive_frames));
  return flush_frames();
}

Status Connection::accept_identity(const ConnectionIdentity& identity) {
  const TcpTransportOptions& options = owner_.get_options();
  if (identity.destination_rank != options.self.value ||
      identity.source_rank == options.self.value ||
      identity.source_rank >= options.addresses.size() || identity.channel >= kChannelCount ||
      identity.index % kFirstBulkIndex >= kMaxConnectionsPerChannel) {
    return make_error(EPROTO, "invalid identity: from rank {} to rank {}, channel {}, index {}",
                      identity.source_rank.value(), identity.destination_rank.value(),
                      identity.channel, identity.index);
  }
  key_ = {NodeId{identity.source_rank}, static_cast<Channel>(identity.channel), identity.index};
  credit_pool_ = owner_.find_credit_pool(key_.channel);
  return {};
}

void Connection::send_frame(Frame frame) {
  const std::lock_guard lock(mutex_);
  if (is_closed_ || queued_frames_.size() == kMaxQueuedFrames) return;
  queued_frames_.push_back(std::move(frame));
  if (!std::exchange(is_flushing_, true)) {
    owner_.get_executor().post_unlocked(bind_method(&Connection::flush_frames));
  }
}

Status Connection::flush_frames() {
  for (int call_count = 0; !writer_.is_finished() || start_next_batch(); ++call_count) {
    size_t byte_count = 0;
    if (call_count < kMaxCallsPerTurn) {
      const auto segments = writer_.get_source().get_segments(kMaxSegmentsPerCall);
      ASSIGN_OR_RETURN(byte_count, send_bytes(socket_->get(), segments));
      schedule_delivery_check();
    }
    if (byte_count == 0) {
      thread_->post(bind_method(&Connection::wait_writable));
      break;
    }
    writer_.commit(byte_count);
    sent_bytes_ += byte_count;
  }
  return {};
}

bool Connection::start_next_batch() {
  std::unique_lock lock(mutex_);
  is_flushing_ = !queued_frames_.empty();
  if (!is_flushing_) return false;
  std::vector<Frame> frames = std::exchange(queued_frames_, {});
  lock.unlock();
  writer_.start_batch(std::move(frames));
  return true;
}

Status Connection::wait_writable() {
  is_waiting_writable_ = true;
  socket_->wait_writable(bind_method(&Connection::resume_flushing));
  schedule_stall_check();
  return {};
}

Status Connection::resume_flushing() {
  is_waiting_writable_ = false;
  stalled_tick_count_ = 0;
  return flush_frames();
}

Status Connection::receive_frames() {
  bool may_have_input = true;
  for (int call_count = 0; may_have_input && call_count < kMaxCallsPerTurn; ++call_count) {
    ASSIGN_OR_RETURN(may_have_input, read_socket());
    if (is_waiting_for_credit()) return {};
  }
  socket_->wait_readable(bind_method(&Connection::receive_frames));
  schedule_stall_check();
  return {};
}

Result<bool> Connection::read_socket() {
  std::array<iovec, kMaxSegmentsPerCall + 1> segments;
  size_t segment_count = 0;
  size_t direct_bytes = 0;
  for (const iovec& segment : parser_.get_destination().get_segments(kMaxSegmentsPerCall)) {
    segments[segment_count++] = segment;
    direct_bytes += segment.iov_len;
  }
  // Bytes read ahead must be kept if their frame then waits for credit. Without read-ahead behind
  // a waiter, at most one connection for each I/O thread and pool keeps any.
  std::array<std::byte, kReadAheadBytes> read_ahead;
  const bool may_read_ahead = direct_bytes == parser_.get_destination().get_remaining_bytes() &&
                              !(credit_pool_ && credit_pool_->has_waiters());
  const size_t read_ahead_bytes = may_read_ahead ? read_ahead.size() : 0;
  segments[segment_count++] = {read_ahead.data(), read_ahead_bytes};

  ASSIGN_OR_RETURN(const size_t byte_count,
                   receive_bytes(socket_->get(), std::span(segments).first(segment_count)));
  if (byte_count == 0) return false;
  stalled_tick_count_ = 0;
  const size_t committed_bytes = std::min(byte_count, direct_bytes);
  parser_.commit(committed_bytes);
  RETURN_IF_ERROR(parse_input(std::span(read_ahead).first(byte_count - committed_bytes)));
  has_payload_progress_.store(parser_.is_receiving_payload(), std::memory_order_relaxed);
  unsampled_bytes_ += byte_count;
  if (parser_.is_receiving_payload()) update_receive_window();
  return byte_count == direct_bytes + read_ahead_bytes;
}

void Connection::update_receive_window() {
  const TimePoint now = owner_.get_executor().get_time();
  if (now < next_sample_time_) return;
  constexpr Duration kInterval = ReceiveWindow::kSampleInterval;
  next_sample_time_ = now + kInterval - now.time_since_epoch() % kInterval;
  const ReceiveState state = get_receive_state(socket_->get());
  const bool has_loss =
      std::exchange(out_of_order_count_, state.out_of_order_count) != state.out_of_order_count;
  const std::optional<uint64_t> limit_bytes = owner_.get_receive_window().add_sample(
      now,
      {std::exchange(unsampled_bytes_, 0), has_loss, state.min_round_trip, state.segment_bytes});
  if (std::exchange(is_window_limited_, limit_bytes.has_value()) || limit_bytes) {
    limit_receive_window(socket_->get(), limit_bytes);
  }
}

Status Connection::parse_input(std::span<const std::byte> input) {
  FrameList frames;
  while (true) {
    input = parser_.consume(input);
    const FrameParser::State state = parser_.get_state();
    if (state == FrameParser::State::kNeedsInput) break;
    if (state == FrameParser::State::kMalformed) {
      return make_error(EBADMSG, "rank {} sent a malformed or oversized frame", key_.peer);
    }
    if (state == FrameParser::State::kHasFrame) {
      frames.push_back(parser_.take_frame());
      continue;
    }
    RETURN_IF_ERROR(request_admission());
    if (is_waiting_for_credit()) {
      unparsed_input_.assign(input.begin(), input.end());
      break;
    }
  }
  if (frames.empty()) return {};
  if (key_.channel != Channel::kControl) IoThread::record_request();
  deliver_frames(std::move(frames));
  return {};
}

// One entry into a partition for all its frames, so that their replies leave in one batch.
void Connection::deliver_frames(FrameList frames) {
  while (!frames.empty()) {
    Executor& executor = owner_.route_frame(frames.front());
    FrameList batch;
    for (Frame& frame : std::exchange(frames, {})) {
      const bool is_in_batch = batch.empty() || &owner_.route_frame(frame) == &executor;
      (is_in_batch ? batch : frames).push_back(std::move(frame));
    }
    executor.post([self = shared_from_this(), batch = std::move(batch)]() mutable {
      for (Frame& frame : batch) self->owner_.handle_frame(*self, std::move(frame));
    });
  }
}

Status Connection::request_admission() {
  if (!is_incoming_ || !parser_.has_payload()) {
    const bool is_large_read = key_.channel == Channel::kData && key_.index >= kFirstBulkIndex;
    parser_.admit_frame(Credit(), /*prefers_shared_pages=*/is_large_read);
    return {};
  }
  if (!credit_pool_) {
    return make_error(EBADMSG, "rank {} sent payload on channel {}, which allows none", key_.peer,
                      static_cast<int>(key_.channel));
  }
  const auto handle_grant = [weak_self = weak_from_this()](Credit credit) {
    const std::shared_ptr<Connection> self = weak_self.lock();
    if (!self) return;
    self->thread_->post([self, credit = std::move(credit)]() mutable {
      if (!self->is_closed_) self->close_on_error(self->resume_receiving(std::move(credit)));
    });
  };
  if (auto credit = credit_pool_->acquire_or_enqueue(parser_.get_memory_bytes(), handle_grant)) {
    parser_.admit_frame(std::move(*credit));
  }
  return {};
}

Status Connection::resume_receiving(Credit credit) {
  parser_.admit_frame(std::move(credit));
  RETURN_IF_ERROR(parse_input(std::exchange(unparsed_input_, {})));
  return is_waiting_for_credit() ? Status() : receive_frames();
}

bool Connection::is_waiting_for_credit() const {
  return parser_.get_state() == FrameParser::State::kNeedsAdmission;
}

void Connection::schedule_check(Duration delay, Status (Connection::*check)()) {
  thread_->post_after(delay, [weak_self = weak_from_this(), check] {
    if (const std::shared_ptr<Connection> self = weak_self.lock()) self->bind_method(check)();
  });
}

Status Connection::check_handshake_finished() {
  return handshake_ ? make_error(ETIMEDOUT, "the handshake timed out") : Status();
}

// An outgoing connection may be full for any length of time: that is the peer's flow control.
bool Connection::is_blocked_by_peer() const {
  return is_incoming_ && (is_waiting_writable_ || parser_.is_receiving_payload());
}

void Connection::schedule_stall_check() {
  if (!is_blocked_by_peer() || std::exchange(is_stall_check_scheduled_, true)) return;
  schedule_check(owner_.get_options().stall_timeout / kStallTickCount, &Connection::check_progress);
}

Status Connection::check_progress() {
  is_stall_check_scheduled_ = false;
  if (is_waiting_writable_) {
    // A socket becomes writable only when a third of its buffer is free, which takes seconds for
    // one of many connections on a saturated link.
    const uint64_t delivered_bytes = sent_bytes_ - count_unacknowledged_bytes(socket_->get());
    if (std::exchange(delivered_bytes_, delivered_bytes) != delivered_bytes)
      stalled_tick_count_ = 0;
  }
  if (is_blocked_by_peer() && ++stalled_tick_count_ >= kStallTickCount) {
    return make_error(ETIMEDOUT, "rank {} stalled in the middle of a frame", key_.peer);
  }
  schedule_stall_check();
  return {};
}

// A caller probes its slow calls, so checking the outgoing connections covers lost replies too.
void Connection::schedule_delivery_check() {
  if (is_incoming_ || is_delivery_check_scheduled_.exchange(true)) return;
  schedule_check(kDeliveryCheckInterval, &Connection::check_delivery);
}

Status Connection::check_delivery() {
  is_delivery_check_scheduled_ = false;
  const DeliveryState state = get_delivery_state(socket_->get(), kDeliveryCheckInterval);
  unanswered_check_count_ = state == DeliveryState::kUnanswered ? unanswered_check_count_ + 1 : 0;
  if (unanswered_check_count_ == kMaxUnansweredCheckCount) {
    return make_error(ETIMEDOUT, "rank {} acknowledges no packet", key_.peer);
  }
  if (state != DeliveryState::kComplete) schedule_delivery_check();
  return {};
}

}  // namespace mayfly
