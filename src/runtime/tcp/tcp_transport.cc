#include "runtime/tcp/tcp_transport.h"

#include <algorithm>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/condition.h"
#include "runtime/tcp/acceptor.h"
#include "runtime/tcp/connection.h"
#include "runtime/tcp/socket.h"

namespace mayfly {
namespace {

constexpr Duration kMinReconnectDelay = 10ms;
constexpr Duration kMaxReconnectDelay = 250ms;

/// A new connection costs its first request three round trips, and a mutation crosses two. So those
/// for metadata are opened ahead, one at each interval, once the first leases have had their turn.
constexpr Duration kPreconnectDelay = 100ms;
constexpr Duration kPreconnectInterval = 1ms;

/// Unauthenticated connections allowed beyond all that the peers can open at once.
constexpr uint64_t kSpareHandshakeCount = 64;

class TcpTransport final : public Transport, private ConnectionOwner {
 public:
  TcpTransport(ThreadedExecutor& executor, std::unique_ptr<PolledDescriptor> listener,
               Secret secret, TcpTransportOptions options)
      : executor_(executor),
        secret_(std::move(secret)),
        options_(std::move(options)),
        request_pool_(options_.request_bytes),
        replication_pool_(options_.replication_bytes),
        backfill_pool_(options_.backfill_bytes),
        acceptor_(executor.get_thread(0), std::move(listener)) {
    for (const std::string& address : options_.addresses) peers_.push_back({address});
  }

  void set_receiver(Receiver receiver) override {
    receiver_ = std::move(receiver);
    if (std::exchange(is_accepting_, true)) return;
    acceptor_.start([this](FileDescriptor socket) {
      executor_.post([this, socket = std::move(socket)]() mutable {
        add_incoming_connection(std::move(socket));
      });
    });
    executor_.post([this] { executor_.spawn(preconnect_peers()); });
  }

  void set_router(Router router) override { router_ = std::move(router); }

  void send_frame(NodeId peer, Channel channel, uint32_t flow, Frame frame) override {
    if (peer.value >= peers_.size()) return;
    const uint32_t index =
        flow % count_connections(channel) + ((flow & kBulkFlow) != 0 ? kFirstBulkIndex : 0);
    const ConnectionKey key{peer, channel, static_cast<uint8_t>(index)};
    const std::lock_guard lock(mutex_);
    open_connection(key).send_frame(std::move(frame));
  }

  void send_reply(Origin origin, Frame frame) override {
    const std::lock_guard lock(mutex_);
    const auto found = incoming_by_id_.find(origin.connection_id);
    if (found != incoming_by_id_.end()) found->second->send_frame(std::move(frame));
  }

  void disconnect_peer(NodeId peer) override {
    const std::lock_guard lock(mutex_);
    close_peer_connections(outgoing_, peer);
    close_peer_connections(incoming_, peer);
  }

  void set_address(NodeId peer, const std::string& address) override {
    const std::lock_guard lock(mutex_);
    if (peer.value >= peers_.size() || peers_[peer.value].address == address) return;
    peers_[peer.value] = {address};
    close_peer_connections(outgoing_, peer);
  }

  uint64_t take_acknowledged_bytes() override {
    std::vector<ConnectionPointer> active_connections;
    {
      const std::lock_guard lock(mutex_);
      for (const ConnectionTable* table : {&outgoing_, &incoming_}) {
        for (const auto& [key, connection] : *table) {
          if (connection->has_uncounted_bytes()) active_connections.push_back(connection);
        }
      }
    }
    uint64_t byte_count = 0;
    for (const auto& connection : active_connections) {
      byte_count += connection->take_acknowledged_bytes();
    }
    return byte_count;
  }

  bool take_reply_progress(NodeId peer) override {
    const std::lock_guard lock(mutex_);
    bool has_progress = false;
    for (auto entry = outgoing_.lower_bound({peer});
         entry != outgoing_.end() && entry->first.peer == peer; ++entry) {
      has_progress |= entry->second->take_payload_progress();
    }
    return has_progress;
  }

  RetransmissionCounts count_echo_retransmissions(NodeId peer) override {
    std::vector<ConnectionPointer> connections;
    {
      const std::lock_guard lock(mutex_);
      for (const ConnectionTable* table : {&outgoing_, &incoming_}) {
        for (uint8_t index = 0; index < kEchoConnectionCount; ++index) {
          const auto found = table->find({peer, Channel::kEcho, index});
          if (found != table->end()) connections.push_back(found->second);
        }
      }
    }
    RetransmissionCounts& totals = echo_counts_[peer];
    for (const auto& connection : connections) {
      totals.add_counts(connection->take_retransmission_counts());
    }
    return totals;
  }

 private:
  using ConnectionPointer = std::shared_ptr<Connection>;
  using ConnectionTable = absl::btree_map<ConnectionKey, ConnectionPointer>;

  struct Peer {
    std::string address;
    Duration reconnect_delay = 0ns;
    TimePoint reconnect_time;  ///< New connections wait for it, and queue their frames meanwhile.
  };

  ThreadedExecutor& get_executor() const override { return executor_; }
  Executor& route_frame(const Frame& frame) const override {
    return router_ ? router_(frame) : executor_;
  }
  const Secret& get_secret() const override { return secret_; }
  const TcpTransportOptions& get_options() const override { return options_; }

  CreditPool* find_credit_pool(Channel channel) override {
    if (channel == Channel::kData) return &request_pool_;
    if (channel == Channel::kBackfill) {
      return options_.backfill_bytes > 0 ? &backfill_pool_ : &replication_pool_;
    }
    return channel == Channel::kReplication ? &replication_pool_ : nullptr;
  }

  ReceiveWindow& get_receive_window() override { return receive_window_; }

  uint32_t count_connections(Channel channel) const {
    if (channel == Channel::kControl) return kControlConnectionCount;
    if (channel == Channel::kEcho) return kEchoConnectionCount;
    if (channel == Channel::kData) return options_.data_connection_count;
    if (channel == Channel::kBackfill) return count_backfill_connections(peers_.size());
    return channel == Channel::kReplication ? options_.replication_connection_count : 1;
  }

  ConnectionPointer create_connection() {
    const uint64_t id = next_connection_id_++;
    ConnectionOwner& owner = *this;
    return std::make_shared<Connection>(owner, executor_.get_thread(id), id);
  }

  /// Returns the connection `key`, which may exist already. The caller holds `mutex_`.
  Connection& open_connection(ConnectionKey key) {
    ConnectionPointer& connection = outgoing_[key];
    if (!connection) {
      connection = create_connection();
      const Peer& peer = peers_[key.peer.value];
      connection->start_outgoing(key, peer.address,
                                 std::max(peer.reconnect_time - executor_.get_time(), 0ns));
    }
    return *connection;
  }

  /// Skips the peers on this host: their round trips are short, and they may be very many.
  Task<> preconnect_peers() {
    const auto get_host = [&](uint32_t rank) {
      const std::string_view address = options_.addresses[rank];
      return address.substr(0, address.rfind(':'));
    };
    const auto count = static_cast<uint32_t>(options_.addresses.size());
    Duration delay = kPreconnectDelay;
    for (uint32_t distance = 1; distance < count; ++distance) {
      const NodeId peer{(options_.self.value + distance) % count};
      if (get_host(peer.value) == get_host(options_.self.value)) continue;
      co_await sleep_for(std::exchange(delay, kPreconnectInterval));
      const std::lock_guard lock(mutex_);
      open_connection({peer, Channel::kMetadata, 0});
    }
  }

  void add_incoming_connection(FileDescriptor socket) {
    const std::lock_guard lock(mutex_);
    // Closing the oldest, not refusing the newest, keeps silent clients from excluding peers.
    if (unauthenticated_.size() >= options_.count_sockets() / 2 + kSpareHandshakeCount) {
      close_connection(std::move(unauthenticated_.extract(unauthenticated_.begin()).mapped()));
    }
    const ConnectionPointer connection = create_connection();
    unauthenticated_.emplace(connection->get_id(), connection);
    // Another partition may reply to its first frame before `handle_authenticated` has run.
    incoming_by_id_.emplace(connection->get_id(), connection.get());
    connection->start_incoming(std::move(socket));
  }

  void handle_authenticated(const ConnectionPointer& connection) override {
    const std::lock_guard lock(mutex_);
    Peer& peer = peers_[connection->get_key().peer.value];
    peer.reconnect_delay = 0ns;
    peer.reconnect_time = {};
    if (unauthenticated_.erase(connection->get_id()) == 0) return;
    // The peer has abandoned an earlier connection with this key, perhaps by losing power.
    if (auto previous = std::exchange(incoming_[connection->get_key()], connection)) {
      close_connection(std::move(previous));
    }
  }

  void handle_frame(const Connection& connection, Frame frame) override {
    if (receiver_) receiver_({connection.get_key().peer, connection.get_id()}, std::move(frame));
  }

  void handle_closed(const Connection& connection) override {
    const std::lock_guard lock(mutex_);
    if (connection.is_incoming()) {
      const uint64_t id = connection.get_id();
      if (incoming_by_id_.erase(id) > 0 && unauthenticated_.erase(id) == 0)
        incoming_.erase(connection.get_key());
      return;
    }
    const auto found = outgoing_.find(connection.get_key());
    if (found == outgoing_.end() || found->second.get() != &connection) return;
    outgoing_.erase(found);
    Peer& peer = peers_[connection.get_key().peer.value];
    const Duration delay =
        std::clamp(2 * peer.reconnect_delay, kMinReconnectDelay, kMaxReconnectDelay);
    peer.reconnect_delay = delay;
    peer.reconnect_time = executor_.get_time() + executor_.get_random_duration(delay / 2, delay);
  }

  /// Closes a connection that the caller has removed from its table.
  void close_connection(ConnectionPointer connection) {
    incoming_by_id_.erase(connection->get_id());
    executor_.post_unlocked([connection = std::move(connection)] { connection->close(); });
  }

  void close_peer_connections(ConnectionTable& table, NodeId peer) {
    auto entry = table.lower_bound({peer});
    while (entry != table.end() && entry->first.peer == peer) {
      close_connection(std::move(entry->second));
      entry = table.erase(entry);
    }
  }

  ThreadedExecutor& executor_;
  const Secret secret_;
  const TcpTransportOptions options_;
  CreditPool request_pool_;
  CreditPool replication_pool_;
  CreditPool backfill_pool_;
  ReceiveWindow receive_window_;
  Acceptor acceptor_;

  Receiver receiver_;
  Router router_;
  bool is_accepting_ = false;
  /// Belongs to the caller of `count_echo_retransmissions`.
  absl::flat_hash_map<NodeId, RetransmissionCounts> echo_counts_;

  alignas(64) SpinningMutex mutex_;  ///< Guards the members below between the partitions.
  uint64_t next_connection_id_ = 1;
  std::vector<Peer> peers_;
  ConnectionTable outgoing_;
  ConnectionTable incoming_;
  absl::flat_hash_map<uint64_t, Connection*> incoming_by_id_;
  absl::btree_map<uint64_t, ConnectionPointer> unauthenticated_;
};

}  // namespace

Result<std::unique_ptr<Transport>> create_tcp_transport(ThreadedExecutor& executor,
                                                        FileDescriptor listener,
                                                        const Secret& secret,
                                                        TcpTransportOptions options) {
  for (const uint32_t count :
       {options.data_connection_count, options.replication_connection_count}) {
    if (count == 0 || count > kMaxConnectionsPerChannel) {
      return make_error(EINVAL, "a channel needs 1 to {} connections, not {}",
                        kMaxConnectionsPerChannel, count);
    }
  }
  RETURN_IF_ERROR(adopt_listener(listener.get()));
  ASSIGN_OR_RETURN(auto polled_listener,
                   PolledDescriptor::create(executor.get_thread(0), std::move(listener)));
  return std::make_unique<TcpTransport>(executor, std::move(polled_listener), secret,
                                        std::move(options));
}

}  // namespace mayfly
