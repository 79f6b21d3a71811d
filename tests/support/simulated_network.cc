#include "support/simulated_network.h"

namespace mayfly {
namespace {

uint64_t count_frame_bytes(const Frame& frame) {
  uint64_t byte_count = frame.body.bytes.size();
  for (const Buffer& buffer : frame.body.payload) byte_count += buffer.size();
  return byte_count;
}

/// A buffer that occurs several times in `payload` arrives as several buffers, as it does over TCP.
void duplicate_repeated_buffers(std::vector<Buffer>& payload) {
  std::set<const std::byte*> addresses;
  for (Buffer& buffer : payload) {
    if (buffer.size() == 0 || addresses.insert(buffer.data()).second) continue;
    const Buffer original = std::exchange(buffer, Buffer::allocate(buffer.size()));
    std::ranges::copy(original.get_bytes(), buffer.data());
  }
}

}  // namespace

class SimulatedNetwork::NodeTransport final : public Transport {
 public:
  NodeTransport(SimulatedNetwork& network, NodeId self, Executor& executor, TransportRole role)
      : network_(network), self_(self), executor_(executor), role_(role) {
    const bool is_unique = network_.transports_.emplace(self, this).second;
    MAYFLY_CHECK(is_unique);
  }
  ~NodeTransport() override { network_.transports_.erase(self_); }

  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }

  void set_router(Router router) override { router_ = std::move(router); }

  void send_frame(NodeId peer, Channel channel, uint32_t flow, Frame frame) override {
    const uint32_t connection_count =
        channel == Channel::kBackfill ? count_backfill_connections(network_.transports_.size()) : 2;
    const uint32_t lane = self_.value * kMaxConnectionCount + flow % connection_count;
    network_.filter_frame(
        {self_, peer, frame.header.message_type, false, channel, flow % connection_count},
        lane * kChannelCount + static_cast<uint32_t>(channel), frame);
  }

  void send_reply(Origin origin, Frame frame) override {
    const auto request_type = static_cast<uint32_t>(origin.connection_id >> 32);
    network_.filter_frame({self_, origin.node, request_type, true},
                          static_cast<uint32_t>(origin.connection_id), frame);
  }

  void disconnect_peer(NodeId peer) override { network_.reset_connections(self_, peer); }

  // Simulated frames are routed by node id.
  void set_address(NodeId /*peer*/, const std::string& /*address*/) override {}

  uint64_t take_acknowledged_bytes() override {
    return std::exchange(network_.delivered_bytes_[self_], 0);
  }

  RetransmissionCounts count_echo_retransmissions(NodeId peer) override {
    return network_.echo_counts_[{self_, peer}];
  }

  void deliver_frame(Origin origin, Frame frame) {
    const bool is_reply = origin.connection_id / kChannelCount / kMaxConnectionCount == self_.value;
    if (role_ == TransportRole::kClientOnly && !is_reply) return;
    duplicate_repeated_buffers(frame.body.payload);
    // A reply's header has no message type, so the origin carries the request's to the filter.
    origin.connection_id |= uint64_t{frame.header.message_type} << 32;
    Executor& executor = router_ ? router_(frame) : executor_;
    executor.post([this, origin, frame = std::move(frame)]() mutable {
      if (receiver_) receiver_(origin, std::move(frame));
    });
  }

 private:
  static constexpr uint32_t kMaxConnectionCount = 16;

  SimulatedNetwork& network_;
  const NodeId self_;
  Executor& executor_;
  const TransportRole role_;
  Receiver receiver_;
  Router router_;
};

std::unique_ptr<Transport> SimulatedNetwork::create_transport(NodeId node, Executor& executor,
                                                              TransportRole role) {
  return std::make_unique<NodeTransport>(*this, node, executor, role);
}

void SimulatedNetwork::set_link_blocked(NodeId source, NodeId destination, bool is_blocked) {
  if (is_blocked) {
    blocked_links_.emplace(source, destination);
  } else {
    blocked_links_.erase({source, destination});
  }
}

void SimulatedNetwork::clear_link_faults(NodeId node) {
  link_faults_.erase(node);
  for (const auto& [peer, transport] : transports_) reset_connections(node, peer);
}

void SimulatedNetwork::reset_connections(NodeId first, NodeId second) {
  ++reset_counts_[{first, second}];
  ++reset_counts_[{second, first}];
  // New connections do not queue behind the dropped frames.
  for (const Link& link : {Link(first, second), Link(second, first)}) {
    last_arrivals_.erase(last_arrivals_.lower_bound({link, 0}),
                         last_arrivals_.upper_bound({link, UINT32_MAX}));
  }
}

void SimulatedNetwork::release_held_frames() {
  for (const HeldFrame& held : std::exchange(held_frames_, {})) {
    transmit_frame(held.link, held.connection_id, held.frame);
  }
}

void SimulatedNetwork::filter_frame(const FrameSummary& summary, uint32_t connection_id,
                                    const Frame& frame) {
  const Link link{summary.source, summary.destination};
  const FrameAction action = filter_ ? filter_(summary) : FrameAction::kDeliver;
  if (action == FrameAction::kDeliver) enqueue_frame(link, connection_id, frame);
  if (action == FrameAction::kHold) {
    held_frames_.push_back({link, connection_id, {frame.header, frame.body}});
  }
}

void SimulatedNetwork::enqueue_frame(Link link, uint32_t connection_id, const Frame& frame) {
  if (link_bytes_per_second_ == 0) return transmit_frame(link, connection_id, frame);
  const uint64_t byte_count = count_frame_bytes(frame);
  // All links carry the frame at the same time, so it arrives when the slowest one has finished.
  const size_t link_count =
      2 + throughput_limits_.count(link.first) + throughput_limits_.count(link.second);
  const auto finish_link = [this, link, connection_id,
                            copy = std::make_shared<Frame>(frame.header, frame.body),
                            remaining_count = std::make_shared<size_t>(link_count)] {
    if (--*remaining_count == 0) transmit_frame(link, connection_id, *copy);
  };
  const auto transfer_frame = [&](std::map<NodeId, SharedLink>& links, NodeId node, NodeId peer) {
    links.try_emplace(node, simulation_, link_bytes_per_second_)
        .first->second.transfer_frame(uint64_t{peer.value} << 32 | connection_id, byte_count,
                                      finish_link);
  };
  transfer_frame(outgoing_links_, link.first, link.second);
  transfer_frame(incoming_links_, link.second, link.first);
  if (throughput_limits_.contains(link.first))
    transfer_frame(throughput_limits_, link.first, link.second);
  if (throughput_limits_.contains(link.second))
    transfer_frame(throughput_limits_, link.second, link.first);
}

void SimulatedNetwork::transmit_frame(Link link, uint32_t connection_id, const Frame& frame) {
  MAYFLY_CHECK(frame.body.bytes.size() <= kMaxFrameBytes);
  MAYFLY_CHECK(frame.body.payload.size() <= kMaxFrameBufferCount);
  MAYFLY_CHECK(count_frame_bytes(frame) - frame.body.bytes.size() <= kMaxFramePayloadBytes);
  ++frame_count_;
  if (blocked_links_.contains(link) || simulation_.draw_bool(conditions_.loss_probability)) return;
  const auto fault_delays = draw_fault_delays(link, connection_id, frame);
  if (!fault_delays) return;
  const auto [transmission_time, extra_latency] = *fault_delays;
  const Duration latency =
      extra_latency +
      simulation_.get_random_duration(conditions_.minimum_latency, conditions_.maximum_latency);
  const bool is_reordered = simulation_.draw_bool(conditions_.reorder_probability);
  if (is_reordered || simulation_.draw_bool(conditions_.duplicate_probability)) {
    // Halving the bound a random number of times makes short and long delays equally common.
    const Duration bound =
        conditions_.maximum_reorder_delay / (int64_t{1} << simulation_.get_random_below(12));
    schedule_delivery(link, connection_id, frame,
                      latency + simulation_.get_random_duration(0ns, bound), true);
  }
  if (is_reordered) return;
  TimePoint& arrival = last_arrivals_[{link, connection_id}];
  arrival = std::max(arrival, simulation_.get_time() + latency) + transmission_time;
  schedule_delivery(link, connection_id, frame, arrival - simulation_.get_time(), false);
}

std::optional<std::pair<Duration, Duration>> SimulatedNetwork::draw_fault_delays(
    Link link, uint32_t connection_id, const Frame& frame) {
  const uint64_t byte_count = count_frame_bytes(frame);
  const auto full_packet_count = static_cast<int64_t>(byte_count / LinkFaults::kPacketBytes);
  Duration transmission_time{};
  Duration latency{};
  RetransmissionCounts counts{.sent_bytes = byte_count};
  for (const auto& [node, faults] : link_faults_) {
    if (node != link.first && node != link.second) continue;
    if (byte_count > (node == link.first ? faults.max_sent_bytes : faults.max_received_bytes)) {
      return std::nullopt;
    }
    transmission_time += full_packet_count * faults.packet_time;
    latency += faults.extra_latency;
    for (int64_t index = 0; index <= full_packet_count; ++index) {
      while (simulation_.draw_bool(faults.packet_loss_probability)) {
        transmission_time += 200ms;
        counts.retransmitted_bytes += byte_count / (full_packet_count + 1);
      }
    }
  }
  if (static_cast<Channel>(connection_id % kChannelCount) == Channel::kEcho) {
    echo_counts_[link].add_counts(counts);
  }
  return std::pair(transmission_time, latency);
}

void SimulatedNetwork::schedule_delivery(Link link, uint32_t connection_id, const Frame& frame,
                                         Duration delay, bool survives_reset) {
  simulation_.schedule_event(
      delay, [this, link, connection_id, survives_reset, reset_count = reset_counts_[link],
              number = frame_count_, copy = Frame{frame.header, frame.body}]() mutable {
        const auto destination = transports_.find(link.second);
        if (destination == transports_.end() || blocked_links_.contains(link)) return;
        if (number < first_valid_frames_[link.second]) return;
        if (!survives_reset && reset_count != reset_counts_[link]) return;
        delivered_bytes_[link.first] += count_frame_bytes(copy);
        destination->second->deliver_frame({link.first, connection_id}, std::move(copy));
      });
}

}  // namespace mayfly
