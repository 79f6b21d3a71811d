#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string>

#include "base/codec.h"
#include "base/credit_pool.h"
#include "base/ids.h"

namespace mayfly {

/// A class of traffic. Channels share no connection and no receive credit, so a full one never
/// delays another: replication cannot deadlock behind requests, nor a lease wait behind data.
enum class Channel : uint8_t {
  kControl,      ///< Leases, consensus and pings. No payload.
  kMetadata,     ///< Small requests. No payload.
  kData,         ///< Reads and writes of file data.
  kReplication,  ///< From a primary to its backup.
  kEcho,         ///< Measurements of the data path, which a bad link may block. No payload.
  kBackfill,     ///< The older contents of a shard, for a new copy.
};
inline constexpr size_t kChannelCount = 6;

/// Returns the number of connections on `Channel::kBackfill` to one peer. TCP divides a saturated
/// link evenly among connections, so their number determines the share of backfill. A node sends to
/// about 128 / `node_count` peers after a failure, and thus gets about 16 connections in all.
constexpr uint32_t count_backfill_connections(size_t node_count) {
  return static_cast<uint32_t>(std::clamp<size_t>(node_count / 8, 1, 16));
}

/// The connections to one peer on `Channel::kControl` and `Channel::kEcho`. All but the first are
/// opened only for a request whose answer is late, since TCP may be delaying a retransmission.
inline constexpr uint32_t kControlConnectionCount = 2;
inline constexpr uint32_t kEchoConnectionCount = 3;

/// Transfers of at least this size set `kBulkFlow` in their flow. A transport keeps them off the
/// connections and threads that serve small requests.
inline constexpr uint64_t kMinBulkBytes = 128 * kKiB;
inline constexpr uint32_t kBulkFlow = 1U << 31;

/// Limits of one frame. A transport closes a connection that exceeds them.
inline constexpr uint64_t kMaxFrameBytes = 4 * kMiB;
inline constexpr uint64_t kMaxFramePayloadBytes = 16 * kMiB;
inline constexpr uint64_t kMaxFrameBufferCount = 64 * kKiB;

/// The fields of a frame that `Endpoint` interprets. A transport carries them unchanged.
struct FrameHeader {
  uint8_t kind = 0;
  uint32_t message_type = 0;
  uint64_t call_id = 0;
};

struct Frame {
  FrameHeader header;
  Encoded body;
  /// Accounts for the payload's memory. A transport destroys the credit of an outgoing frame once
  /// the frame is sent or dropped, and gives an incoming request the credit of its channel.
  Credit credit;
};

/// Where a frame came from.
struct Origin {
  NodeId node;
  uint64_t connection_id = 0;
};

struct RetransmissionCounts {
  uint64_t sent_bytes = 0;  ///< Without the retransmissions.
  uint64_t retransmitted_bytes = 0;

  void add_counts(RetransmissionCounts other) {
    sent_bytes += other.sent_bytes;
    retransmitted_bytes += other.retransmitted_bytes;
  }
};

/// Carries frames between authenticated nodes. Frames may be lost, delayed, duplicated or
/// reordered; in the absence of faults, those with equal peer, channel and flow arrive in order.
/// Any partition of the node may call the methods. The receiver never runs inside a method.
class Transport {
 public:
  using Receiver = std::function<void(Origin, Frame)>;
  using Router = std::function<Executor&(const Frame&)>;

  virtual ~Transport() = default;

  virtual void set_receiver(Receiver receiver) = 0;

  /// Makes the receiver run on the partition that `router` returns, instead of the transport's
  /// executor. Frames then keep their order within each partition. `router` must be thread-safe.
  virtual void set_router(Router router) = 0;

  /// Queues `frame` for another node, connecting if necessary. `flow` selects one of the
  /// channel's connections.
  virtual void send_frame(NodeId peer, Channel channel, uint32_t flow, Frame frame) = 0;

  /// Queues `frame` on the connection of `origin`, or drops it if that connection is closed.
  /// It needs no receive credit: the requester has accounted for the reply.
  virtual void send_reply(Origin origin, Frame frame) = 0;

  /// Closes all connections to and from `peer` and drops their queued frames.
  virtual void disconnect_peer(NodeId peer) = 0;

  /// Sets the address for later connections to `peer`, which has restarted.
  virtual void set_address(NodeId peer, const std::string& address) = 0;

  /// Returns how many sent bytes the peers' machines have acknowledged since the last call. Bytes
  /// of a connection that has closed meanwhile may be missing. It has one caller in a node.
  virtual uint64_t take_acknowledged_bytes() = 0;

  /// Returns whether more of a reply from `peer`, which is still incomplete, has arrived since the
  /// last call. It has one caller in a node.
  virtual bool take_reply_progress(NodeId /*peer*/) { return false; }

  /// Returns the totals of what this node has sent to `peer` on `Channel::kEcho`. They omit what a
  /// closed connection sent after the last call. It has one caller in a node.
  virtual RetransmissionCounts count_echo_retransmissions(NodeId peer) = 0;
};

}  // namespace mayfly
