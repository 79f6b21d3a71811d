#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "base/condition.h"
#include "base/spinning_mutex.h"
#include "rpc/transport.h"

namespace mayfly {

/// A wire message: an aggregate (see base/codec.h) with a unique name and a channel.
/// A request also names its `Reply` type.
template <typename T>
concept Message = requires {
  { T::kName } -> std::convertible_to<std::string_view>;
  { T::kChannel } -> std::convertible_to<Channel>;
};

/// Returns the number that identifies `T` on the wire: the FNV-1a hash of its name.
template <Message T>
consteval uint32_t get_message_type() {
  uint32_t hash = 2166136261U;
  for (const char character : std::string_view(T::kName)) {
    hash = (hash ^ static_cast<uint8_t>(character)) * 16777619U;
  }
  return hash;
}

struct CallOptions {
  TimePoint deadline = kNoDeadline;
  uint32_t flow = 0;               ///< Requests with equal flows and channels use one connection.
  std::optional<Channel> channel;  ///< Replaces the channel of the request's type.
  bool is_abortable = false;       ///< See `Endpoint::abort_calls`.
};

/// What a handler knows about the call that it serves.
struct CallContext {
  NodeId sender;
  Credit reply_credit;            ///< Set by the handler; held until the reply has left the node.
  bool has_reply_memory = false;  ///< An enclosing call holds that credit.
};

/// Totals of the requests and replies exchanged with other nodes.
struct EndpointTraffic {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t served_call_count = 0;
};

/// Typed calls and one-way messages over a `Transport`. A node may address itself.
///
/// A call may wait in its handler for any length of time, so loss is not detected by a timeout.
/// A slow call is probed instead: a small frame follows it on its connection, and the receiver
/// reports whether it is serving the call. A peer that sends neither an answer nor a part of one is
/// pinged on the control channel, and disconnected if it stays silent. Requests are never resent
/// here, but the transport may duplicate one, so handlers must tolerate running twice.
///
/// Each partition of a node has an endpoint, with its own calls and handlers. That of the control
/// partition watches the peers for all.
class Endpoint {
 public:
  using EncodedHandler = std::function<Task<Result<Encoded>>(CallContext&, Encoded)>;

  /// `timeout_factor` multiplies the intervals of probes, and the time until a peer is unreachable.
  Endpoint(Executor& executor, Transport& transport, NodeId self, int timeout_factor = 1);

  /// Adds a partition to the node of `control`, before its first frame. Only the partition that is
  /// added last may register handlers after the callback that constructs it.
  Endpoint(Executor& executor, Endpoint& control);

  NodeId get_self() const { return self_; }

  /// Returns the handler's result, or kOutcomeUnknown if the request or its reply was lost, the
  /// peer is unreachable or the deadline has passed.
  template <Message Request>
  Task<Result<typename Request::Reply>> call(NodeId peer, const Request& request,
                                             CallOptions options = {}) {
    return decode_reply<typename Request::Reply>(call_encoded(
        peer, get_message_type<Request>(), Request::kChannel, encode(request), options));
  }

  /// Sends a message that has no reply and may be lost.
  template <Message T>
  void send(NodeId peer, const T& message) {
    send_encoded(peer, get_message_type<T>(), T::kChannel, encode(message));
  }

  /// Serves `Request` with `handler(CallContext&, Request) -> Task<Result<Request::Reply>>`.
  /// The request's receive credit is held until the handler completes.
  template <Message Request, typename Handler>
  void handle_calls(Handler handler) {
    register_handler(get_message_type<Request>(),
                     [handler](CallContext& context, Encoded body) -> Task<Result<Encoded>> {
                       CO_ASSIGN_OR_RETURN(auto request, decode<Request>(std::move(body)));
                       CO_ASSIGN_OR_RETURN(const typename Request::Reply reply,
                                           co_await handler(context, std::move(request)));
                       co_return encode(reply);
                     });
  }

  /// Passes each one-way `T` to `handler(NodeId sender, T)`.
  template <Message T, typename Handler>
  void handle_messages(Handler handler) {
    register_handler(get_message_type<T>(),
                     [handler](CallContext& context, Encoded body) -> Task<Result<Encoded>> {
                       CO_ASSIGN_OR_RETURN(auto message, decode<T>(std::move(body)));
                       handler(context.sender, std::move(message));
                       co_return Encoded{};
                     });
  }

  /// The untyped forms of the methods above.
  Task<Result<Encoded>> call_encoded(NodeId peer, uint32_t message_type, Channel channel,
                                     Encoded body, CallOptions options);
  void send_encoded(NodeId peer, uint32_t message_type, Channel channel, Encoded body);
  void register_handler(uint32_t message_type, EncodedHandler handler);

  /// Closes the connections of `peer` and fails the calls of all partitions to it with
  /// kOutcomeUnknown. This, the next method and those for unreachable peers and slow calls are for
  /// the control partition.
  void disconnect_peer(NodeId peer);

  /// Drops every later frame to another node, as if this one were partitioned for good.
  void stop_sending() { is_sending_stopped_ = true; }

  /// Fails the calls with `CallOptions::is_abortable` with kOutcomeUnknown.
  void abort_calls();

  /// Sets the address of `peer`, which has restarted.
  void set_address(NodeId peer, const std::string& address) {
    transport_.set_address(peer, address);
  }

  /// Returns the peers that were recently disconnected for silence and have not answered since.
  std::vector<NodeId> get_unreachable_peers() const;

  /// Calls `observer` with the peer of each slow call, at growing intervals, except on the control
  /// and echo channels. The age is 0 except on the metadata one. It must not use the endpoint.
  void set_slow_call_observer(std::function<void(NodeId, Duration)> observer) {
    slow_call_observer_ = std::move(observer);
  }

  /// Returns the totals of all partitions.
  EndpointTraffic get_traffic() const;

  /// See `Transport`.
  uint64_t take_acknowledged_bytes() { return transport_.take_acknowledged_bytes(); }
  RetransmissionCounts count_echo_retransmissions(NodeId peer) {
    return transport_.count_echo_retransmissions(peer);
  }

 private:
  enum class FrameKind : uint8_t;

  struct PendingCall : ListHook {
    uint64_t call_id = 0;
    uint32_t message_type = 0;
    NodeId peer;
    Channel channel = Channel::kControl;
    uint32_t flow = 0;
    uint32_t age_ticks = 0;
    bool is_abortable = false;
    std::optional<Result<Encoded>> result;
    Condition completed;
  };

  template <typename Reply>
  static Task<Result<Reply>> decode_reply(Task<Result<Encoded>> call) {
    CO_ASSIGN_OR_RETURN(Encoded body, co_await call);
    co_return decode<Reply>(std::move(body));
  }

  static Frame make_frame(FrameKind kind, uint64_t call_id, Encoded body = {},
                          uint32_t message_type = 0);
  /// Returns the endpoint that must receive `frame`. Thread-safe.
  Endpoint& route_frame(const Frame& frame) const;
  void send_frame(NodeId peer, Channel channel, uint32_t flow, Frame frame);
  void send_reply(Origin origin, Frame frame);
  void deliver_locally(Frame frame);
  void receive_frame(Origin origin, Frame frame);
  void receive_answer(NodeId peer, uint64_t call_id, Result<Encoded> result);
  Task<> serve_frame(Origin origin, Frame frame);
  Task<> monitor_peers();
  void probe_slow_calls();
  void ping_silent_peers();

  Executor& executor_;
  Transport& transport_;
  const NodeId self_;
  const Duration tick_interval_;
  Endpoint& control_;
  absl::node_hash_map<uint32_t, EncodedHandler> handlers_;

  alignas(64) uint64_t next_call_id_;  ///< Its low bits are the index in `partitions_`.
  IntrusiveList<PendingCall> calls_in_order_;
  absl::flat_hash_map<uint64_t, PendingCall*> calls_by_id_;
  absl::flat_hash_set<std::pair<NodeId, uint64_t>> served_calls_;
  // Only this partition changes the three.
  std::atomic<uint64_t> sent_bytes_ = 0;
  std::atomic<uint64_t> received_bytes_ = 0;
  std::atomic<uint64_t> served_call_count_ = 0;

  // The rest is used only in `control_`.
  alignas(64) std::vector<Endpoint*> partitions_{this};
  bool is_sending_stopped_ = false;
  std::function<void(NodeId, Duration)> slow_call_observer_ = [](NodeId, Duration) {};

  /// Guards the members below between the other partitions, which the control partition excludes.
  alignas(64) SpinningMutex peer_mutex_;
  bool is_monitoring_ = false;
  absl::btree_map<NodeId, uint32_t> silent_ticks_;  ///< Peers that owe an answer.
  absl::btree_map<NodeId, TimePoint> unreachable_until_;
};

}  // namespace mayfly
