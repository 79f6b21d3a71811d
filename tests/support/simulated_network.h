#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "rpc/transport.h"
#include "support/shared_link.h"
#include "support/simulation.h"

namespace mayfly {

/// What happens to each frame. The defaults are a network without faults.
struct NetworkConditions {
  Duration minimum_latency = 50us;
  Duration maximum_latency = 300us;
  double loss_probability = 0;
  double duplicate_probability = 0;
  double reorder_probability = 0;       ///< Probability that later frames may overtake a frame.
  Duration maximum_reorder_delay = 2s;  ///< Extra delay of a reordered or duplicated frame.
};

/// What happens, in addition, to the frames that one node sends or receives. Frames of one
/// connection queue behind each other.
struct LinkFaults {
  static constexpr uint64_t kPacketBytes = 8 * kKiB;

  /// Larger frames are lost, as after an MTU mismatch.
  uint64_t max_sent_bytes = kMaxFrameBytes + kMaxFramePayloadBytes;
  uint64_t max_received_bytes = max_sent_bytes;
  double packet_loss_probability = 0;  ///< Each loss costs a retransmission timeout of 200 ms.
  Duration packet_time{};              ///< For each full packet: a slow node or a shared link.
  Duration extra_latency{};
};

/// What a `FrameFilter` knows about a frame.
struct FrameSummary {
  NodeId source;
  NodeId destination;
  /// `get_message_type<T>()` of the message, or of the request that a reply answers. 0 for probes.
  uint32_t message_type = 0;
  bool is_reply = false;
  // The connection, except for a reply.
  Channel channel = Channel::kControl;
  uint32_t connection_index = 0;
};

enum class FrameAction : uint8_t { kDeliver, kDrop, kHold };

/// Is called when a frame is sent. A node's frames to itself do not reach the network.
using FrameFilter = std::function<FrameAction(const FrameSummary&)>;

/// A client-only transport has no listener: it receives only replies.
enum class TransportRole : uint8_t { kDaemon, kClientOnly };

/// Connects simulated nodes. It must outlive its transports and the last run of the simulation.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulation& simulation) : simulation_(simulation) {}

  /// Attaches `node`. Frames for it are dropped once the returned transport is destroyed.
  std::unique_ptr<Transport> create_transport(NodeId node, Executor& executor,
                                              TransportRole role = TransportRole::kDaemon);

  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }

  void set_link_faults(NodeId node, const LinkFaults& faults) { link_faults_[node] = faults; }

  /// Limits each direction of every node's link from now on. Call it at most once.
  void limit_links(uint64_t bytes_per_second) { link_bytes_per_second_ = bytes_per_second; }

  /// Limits the sum of both directions of `node`, as a lack of processor time does. It needs
  /// `limit_links`. Call it at most once for a node.
  void limit_throughput(NodeId node, uint64_t bytes_per_second) {
    throughput_limits_.try_emplace(node, simulation_, bytes_per_second);
  }

  /// Also resets the connections of `node`, whose queued frames would keep their delays.
  void clear_link_faults(NodeId node);

  /// Drops, or stops dropping, all frames from `source` to `destination`.
  void set_link_blocked(NodeId source, NodeId destination, bool is_blocked);
  void unblock_all_links() { blocked_links_.clear(); }

  /// Drops the frames in flight between two nodes, apart from reordered and duplicated ones.
  void reset_connections(NodeId first, NodeId second);

  /// Drops all frames in flight to `node`. A new process has none of its predecessor's connections.
  void drop_frames_to(NodeId node) { first_valid_frames_[node] = frame_count_ + 1; }

  /// Replaces the filter; null delivers every frame. The probe that follows a held request or reply
  /// fails its call within 500 ms, unless the filter holds probes too.
  void set_frame_filter(FrameFilter filter) { filter_ = std::move(filter); }

  /// Transmits the held frames, in sending order and without filtering them again.
  void release_held_frames();
  size_t get_held_frame_count() const { return held_frames_.size(); }

  uint64_t get_frame_count() const { return frame_count_; }

 private:
  class NodeTransport;
  using Link = std::pair<NodeId, NodeId>;

  struct HeldFrame {
    Link link;
    uint32_t connection_id = 0;
    Frame frame;
  };

  void filter_frame(const FrameSummary& summary, uint32_t connection_id, const Frame& frame);
  /// Passes `frame` through the limited links of both nodes, and then transmits it.
  void enqueue_frame(Link link, uint32_t connection_id, const Frame& frame);
  void transmit_frame(Link link, uint32_t connection_id, const Frame& frame);
  /// Returns the faults' transmission time and latency, or nothing if they drop the frame.
  std::optional<std::pair<Duration, Duration>> draw_fault_delays(Link link, uint32_t connection_id,
                                                                 const Frame& frame);
  void schedule_delivery(Link link, uint32_t connection_id, const Frame& frame, Duration delay,
                         bool survives_reset);

  Simulation& simulation_;
  NetworkConditions conditions_;
  FrameFilter filter_;
  std::vector<HeldFrame> held_frames_;
  uint64_t frame_count_ = 0;
  std::map<NodeId, NodeTransport*> transports_;
  std::map<NodeId, LinkFaults> link_faults_;
  uint64_t link_bytes_per_second_ = 0;  ///< 0 means no limit.
  std::map<NodeId, SharedLink> outgoing_links_;
  std::map<NodeId, SharedLink> incoming_links_;
  std::map<NodeId, SharedLink> throughput_limits_;
  std::map<NodeId, uint64_t> delivered_bytes_;  ///< By source, until its transport takes them.
  std::map<Link, RetransmissionCounts> echo_counts_;
  std::set<Link> blocked_links_;
  std::map<Link, uint64_t> reset_counts_;
  std::map<NodeId, uint64_t> first_valid_frames_;
  std::map<std::pair<Link, uint32_t>, TimePoint> last_arrivals_;
};

}  // namespace mayfly
