#include "rpc/endpoint.h"

#include <bit>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

// Silence is counted in ticks, not by the clock: a node that resumes from a pause must not
// conclude that its peers were silent.
constexpr Duration kTickInterval = 250ms;
constexpr uint32_t kProbeIntervalTicks = 2;
constexpr uint32_t kPingAfterTicks = 2;
constexpr uint32_t kUnreachableAfterTicks = 10;
constexpr uint32_t kUnreachableRetentionTicks = 2 * kUnreachableAfterTicks;
constexpr uint32_t kMaxObserverIntervalTicks = 16;

/// The step between the call ids of one partition.
constexpr uint64_t kMaxPartitionCount = 4;

struct Probe {
  uint32_t message_type = 0;  ///< Of the call.
  /// It is answered although the call is being served. A ping on the control channel may need a new
  /// connection, which a saturated link delays by seconds.
  bool is_ping = false;
};

/// A random start keeps a restarted node from matching replies to its predecessor's calls.
uint64_t draw_first_call_id(Executor& executor, size_t partition_index) {
  MAYFLY_CHECK(partition_index < kMaxPartitionCount);
  return (executor.get_random() / 2 / kMaxPartitionCount + 1) * kMaxPartitionCount +
         partition_index;
}

/// For a counter with one writer.
void add_count(std::atomic<uint64_t>& counter, uint64_t count) {
  counter.store(counter.load(std::memory_order_relaxed) + count, std::memory_order_relaxed);
}

uint64_t count_bytes(const Encoded& body) {
  uint64_t byte_count = body.bytes.size();
  for (const Buffer& buffer : body.payload) byte_count += buffer.size();
  return byte_count;
}

/// A peer would close the connection for a larger frame, and again for each retry.
Status check_frame_size(const Encoded& body) {
  const uint64_t payload_bytes = count_bytes(body) - body.bytes.size();
  if (body.bytes.size() <= kMaxFrameBytes && body.payload.size() <= kMaxFrameBufferCount &&
      payload_bytes <= kMaxFramePayloadBytes) {
    return {};
  }
  return make_error(EMSGSIZE, "a body of {} bytes with {} bytes in {} buffers exceeds one frame",
                    body.bytes.size(), payload_bytes, body.payload.size());
}

Error decode_error(std::string_view bytes) {
  Decoder decoder(bytes);
  const auto error = decoder.read_value<Error>();
  return decoder.has_failed() || error.code <= 0 ? Error{EBADMSG} : error;
}

}  // namespace

enum class Endpoint::FrameKind : uint8_t {
  kMessage,
  kRequest,
  kReply,
  kErrorReply,
  /// Asks whether `call_id` is being served. The body is a `Probe`. With call id 0 it is only a
  /// ping.
  kProbe,
  kUnknownCall,  ///< Answers a probe for a call that is not being served.
};

Endpoint::Endpoint(Executor& executor, Transport& transport, NodeId self, int timeout_factor)
    : executor_(executor),
      transport_(transport),
      self_(self),
      tick_interval_(timeout_factor * kTickInterval),
      control_(*this),
      next_call_id_(draw_first_call_id(executor, 0)) {
  transport_.set_receiver([this](Origin origin, Frame frame) {
    Endpoint& receiver = route_frame(frame);
    add_count(receiver.received_bytes_, count_bytes(frame.body));
    if (static_cast<FrameKind>(frame.header.kind) == FrameKind::kRequest) {
      add_count(receiver.served_call_count_, 1);
    }
    receiver.receive_frame(origin, std::move(frame));
  });
}

Endpoint::Endpoint(Executor& executor, Endpoint& control)
    : executor_(executor),
      transport_(control.transport_),
      self_(control.self_),
      tick_interval_(control.tick_interval_),
      control_(control),
      next_call_id_(draw_first_call_id(executor, control.partitions_.size())) {
  control.partitions_.push_back(this);
  transport_.set_router(
      [&control](const Frame& frame) -> Executor& { return control.route_frame(frame).executor_; });
}

Endpoint& Endpoint::route_frame(const Frame& frame) const {
  const std::vector<Endpoint*>& partitions = control_.partitions_;
  if (partitions.size() == 1) return control_;
  const auto kind = static_cast<FrameKind>(frame.header.kind);
  if (kind != FrameKind::kMessage && kind != FrameKind::kRequest && kind != FrameKind::kProbe) {
    return *partitions[std::min(frame.header.call_id % kMaxPartitionCount, partitions.size() - 1)];
  }
  const uint32_t message_type = kind == FrameKind::kProbe
                                    ? Decoder(frame.body.bytes).read_value<Probe>().message_type
                                    : frame.header.message_type;
  return **std::find_if(partitions.begin(), partitions.end() - 1, [&](const Endpoint* partition) {
    return partition->handlers_.contains(message_type);
  });
}

EndpointTraffic Endpoint::get_traffic() const {
  EndpointTraffic traffic;
  for (const Endpoint* partition : control_.partitions_) {
    traffic.sent_bytes += partition->sent_bytes_;
    traffic.received_bytes += partition->received_bytes_;
    traffic.served_call_count += partition->served_call_count_;
  }
  return traffic;
}

Frame Endpoint::make_frame(FrameKind kind, uint64_t call_id, Encoded body, uint32_t message_type) {
  return {{static_cast<uint8_t>(kind), message_type, call_id}, std::move(body)};
}

Task<Result<Encoded>> Endpoint::call_encoded(NodeId peer, uint32_t message_type, Channel channel,
                                             Encoded body, CallOptions options) {
  if (peer != self_) CO_RETURN_IF_ERROR(check_frame_size(body));
  MAYFLY_CHECK(executor_.is_accessible());
  PendingCall call;
  call.call_id = std::exchange(next_call_id_, next_call_id_ + kMaxPartitionCount);
  call.message_type = message_type;
  call.peer = peer;
  call.channel = options.channel.value_or(channel);
  call.flow = options.flow;
  call.is_abortable = options.is_abortable;
  calls_in_order_.push_back(call);
  calls_by_id_[call.call_id] = &call;
  send_frame(peer, call.channel, options.flow,
             make_frame(FrameKind::kRequest, call.call_id, std::move(body), message_type));
  co_await call.completed.wait(options.deadline);
  calls_by_id_.erase(call.call_id);
  call.unlink();
  if (!call.result) co_return Error{kOutcomeUnknown};
  co_return std::move(*call.result);
}

void Endpoint::send_encoded(NodeId peer, uint32_t message_type, Channel channel, Encoded body) {
  send_frame(peer, channel, 0, make_frame(FrameKind::kMessage, 0, std::move(body), message_type));
}

void Endpoint::register_handler(uint32_t message_type, EncodedHandler handler) {
  const bool is_unique = handlers_.emplace(message_type, std::move(handler)).second;
  MAYFLY_CHECK(is_unique);
}

void Endpoint::abort_calls() {
  for (PendingCall& call : calls_in_order_) {
    if (call.is_abortable) call.completed.notify_one();
  }
}

void Endpoint::disconnect_peer(NodeId peer) {
  MAYFLY_CHECK(&control_ == this);
  if (peer == self_) return;
  transport_.disconnect_peer(peer);
  silent_ticks_.erase(peer);
  for (Endpoint* partition : partitions_) {
    for (PendingCall& call : partition->calls_in_order_) {
      if (call.peer == peer) call.completed.notify_one();
    }
  }
}

std::vector<NodeId> Endpoint::get_unreachable_peers() const {
  std::vector<NodeId> peers;
  for (const auto& [peer, expiry] : unreachable_until_) {
    if (executor_.get_time() < expiry) peers.push_back(peer);
  }
  return peers;
}

void Endpoint::send_frame(NodeId peer, Channel channel, uint32_t flow, Frame frame) {
  if (peer == self_) return deliver_locally(std::move(frame));
  if (control_.is_sending_stopped_) return;
  add_count(sent_bytes_, count_bytes(frame.body));
  transport_.send_frame(peer, channel, flow, std::move(frame));
  {
    const std::lock_guard lock(control_.peer_mutex_);
    control_.silent_ticks_.try_emplace(peer, 0);
    if (std::exchange(control_.is_monitoring_, true)) return;
  }
  const auto start_monitor = [&control = control_] {
    control.executor_.spawn(control.monitor_peers());
  };
  if (&control_ == this) return start_monitor();
  control_.executor_.post(start_monitor);
}

void Endpoint::send_reply(Origin origin, Frame frame) {
  if (origin.node == self_) return deliver_locally(std::move(frame));
  if (control_.is_sending_stopped_) return;
  add_count(sent_bytes_, count_bytes(frame.body));
  transport_.send_reply(origin, std::move(frame));
}

void Endpoint::deliver_locally(Frame frame) {
  Endpoint& receiver = route_frame(frame);
  receiver.executor_.post([&receiver, frame = std::move(frame)]() mutable {
    receiver.receive_frame({.node = receiver.self_}, std::move(frame));
  });
}

void Endpoint::receive_frame(Origin origin, Frame frame) {
  const uint64_t call_id = frame.header.call_id;
  switch (static_cast<FrameKind>(frame.header.kind)) {
    case FrameKind::kRequest:
      if (!served_calls_.emplace(origin.node, call_id).second) return;
      [[fallthrough]];
    case FrameKind::kMessage:
      return executor_.spawn(serve_frame(origin, std::move(frame)));
    case FrameKind::kReply:
      return receive_answer(origin.node, call_id, std::move(frame.body));
    case FrameKind::kErrorReply:
      return receive_answer(origin.node, call_id, decode_error(frame.body.bytes));
    case FrameKind::kProbe:
      if (!served_calls_.contains(std::pair(origin.node, call_id))) {
        return send_reply(origin, make_frame(FrameKind::kUnknownCall, call_id));
      }
      if (!Decoder(frame.body.bytes).read_value<Probe>().is_ping) return;
      // This id names the caller's partition and no call.
      return send_reply(origin, make_frame(FrameKind::kUnknownCall, call_id % kMaxPartitionCount));
    case FrameKind::kUnknownCall:
      return receive_answer(origin.node, call_id, Error{kOutcomeUnknown});
  }
}

void Endpoint::receive_answer(NodeId peer, uint64_t call_id, Result<Encoded> result) {
  if (peer != self_) {
    const std::lock_guard lock(control_.peer_mutex_);
    control_.silent_ticks_.erase(peer);
    control_.unreachable_until_.erase(peer);
  }
  const auto found = calls_by_id_.find(call_id);
  if (found == calls_by_id_.end()) return;
  PendingCall& call = *found->second;
  if (call.peer != peer || call.result) return;
  call.result = std::move(result);
  call.completed.notify_one();
}

Task<> Endpoint::serve_frame(Origin origin, Frame frame) {
  const FrameHeader header = frame.header;
  CallContext context{.sender = origin.node};
  Result<Encoded> result = Error{ENOSYS};
  if (const auto handler = handlers_.find(header.message_type); handler != handlers_.end()) {
    result = co_await handler->second(context, std::move(frame.body));
  }
  if (static_cast<FrameKind>(header.kind) != FrameKind::kRequest) co_return;
  served_calls_.erase(std::pair(origin.node, header.call_id));
  if (result && origin.node != self_) {
    if (const Status status = check_frame_size(*result); !status) result = status.get_error();
  }
  Frame reply =
      result ? make_frame(FrameKind::kReply, header.call_id, std::move(*result))
             : make_frame(FrameKind::kErrorReply, header.call_id, encode(result.get_error()));
  reply.credit = std::move(context.reply_credit);
  send_reply(origin, std::move(reply));
}

Task<> Endpoint::monitor_peers() {
  const auto has_calls = [](const Endpoint* partition) {
    return !partition->calls_in_order_.empty();
  };
  while (std::ranges::any_of(partitions_, has_calls) || !silent_ticks_.empty()) {
    co_await sleep_for(tick_interval_);
    for (Endpoint* partition : partitions_) partition->probe_slow_calls();
    ping_silent_peers();
  }
  is_monitoring_ = false;
}

void Endpoint::probe_slow_calls() {
  for (PendingCall& call : calls_in_order_) {
    if (call.peer == self_ || ++call.age_ticks % kProbeIntervalTicks != 0) continue;
    const bool is_membership_call =
        call.channel == Channel::kControl || call.channel == Channel::kEcho;
    const Probe probe{call.message_type,
                      !is_membership_call && !is_bug_planted("served_call_is_silent")};
    send_frame(call.peer, call.channel, call.flow,
               make_frame(FrameKind::kProbe, call.call_id, encode(probe)));
    if (is_membership_call) continue;
    if (std::has_single_bit(call.age_ticks) || call.age_ticks % kMaxObserverIntervalTicks == 0) {
      const bool is_small = call.channel == Channel::kMetadata;
      control_.slow_call_observer_(call.peer, is_small ? call.age_ticks * tick_interval_ : 0s);
    }
  }
}

void Endpoint::ping_silent_peers() {
  std::vector<NodeId> unreachable_peers;
  for (auto& [peer, tick_count] : silent_ticks_) {
    if (transport_.take_reply_progress(peer)) {
      tick_count = 0;
      unreachable_until_.erase(peer);
    } else if (++tick_count >= kUnreachableAfterTicks) {
      unreachable_peers.push_back(peer);
    } else if (tick_count >= kPingAfterTicks) {
      transport_.send_frame(peer, Channel::kControl, 0, make_frame(FrameKind::kProbe, 0));
    }
  }
  for (const NodeId peer : unreachable_peers) {
    unreachable_until_[peer] = executor_.get_time() + kUnreachableRetentionTicks * tick_interval_;
    disconnect_peer(peer);
  }
}

}  // namespace mayfly
