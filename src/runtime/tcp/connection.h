#pragma once

#include <memory>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "runtime/tcp/frame_parser.h"
#include "runtime/tcp/frame_writer.h"
#include "runtime/tcp/handshake.h"
#include "runtime/tcp/loss_counter.h"
#include "runtime/tcp/receive_window.h"
#include "runtime/tcp/tcp_transport.h"

namespace mayfly {

inline constexpr uint32_t kMaxConnectionsPerChannel = 16;
/// Connections for bulk flows have the indexes from here on, and run on the bulk threads.
inline constexpr uint32_t kFirstBulkIndex = 128;

/// Identifies one of the connections that a node opens, or one of those that it accepts.
struct ConnectionKey {
  NodeId peer;
  Channel channel = Channel::kControl;
  uint8_t index = 0;

  friend auto operator<=>(const ConnectionKey&, const ConnectionKey&) = default;
};

class Connection;

/// What a connection needs from its transport. `handle_frame` is called on the executor that
/// `route_frame` returns, the other `handle_` methods on `get_executor`, the rest on any thread.
class ConnectionOwner {
 public:
  virtual ThreadedExecutor& get_executor() const = 0;
  virtual Executor& route_frame(const Frame& frame) const = 0;
  virtual const Secret& get_secret() const = 0;
  virtual const TcpTransportOptions& get_options() const = 0;

  /// Returns the pool for the payload of requests on `channel`, or null if they may have none.
  virtual CreditPool* find_credit_pool(Channel channel) = 0;
  virtual ReceiveWindow& get_receive_window() = 0;

  virtual void handle_authenticated(const std::shared_ptr<Connection>& connection) = 0;
  virtual void handle_frame(const Connection& connection, Frame frame) = 0;
  virtual void handle_closed(const Connection& connection) = 0;

 protected:
  ~ConnectionOwner() = default;
};

/// One TCP connection. Requests travel away from the node that opened it, and replies back.
///
/// Its I/O thread does the handshake and all receiving. Sending is done by the thread that finds
/// no flush in progress; it passes that role to the I/O thread only when the socket is full. The
/// descriptor stays open until the last reference is gone, so no thread can use a recycled number.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(ConnectionOwner& owner, IoThread& thread, uint64_t id)
      : owner_(owner), thread_(&thread), id_(id) {}

  /// Call exactly one of these, first.
  void start_outgoing(ConnectionKey key, std::string address, Duration delay);
  void start_incoming(FileDescriptor socket);

  uint64_t get_id() const { return id_; }
  bool is_incoming() const { return is_incoming_; }
  /// An incoming connection has a key only once it is authenticated.
  ConnectionKey get_key() const { return key_; }

  /// Queues `frame`, or drops it if the connection is closed. Call it on the executor.
  void send_frame(Frame frame);

  /// Resets the connection and drops its frames. Call it on any thread, outside the executor.
  void close();

  /// Returns whether `take_acknowledged_bytes` has not yet returned all sent bytes.
  bool has_uncounted_bytes() const { return sent_bytes_ != acknowledged_bytes_; }

  /// See `Transport::take_acknowledged_bytes`. Call it only if `has_uncounted_bytes`.
  uint64_t take_acknowledged_bytes();

  /// Returns whether more of an incomplete frame with payload has arrived since the last call.
  bool take_payload_progress() { return has_payload_progress_.exchange(false); }

  /// Returns the counts since the last call. Calls must not overlap.
  RetransmissionCounts take_retransmission_counts();

 private:
  using FrameList = absl::InlinedVector<Frame, 1>;

  /// Returns a callback that keeps the connection alive and closes it if `method` fails.
  Callback bind_method(Status (Connection::*method)());
  void close_on_error(const Status& status);

  Status connect_socket(const std::string& address);
  Status start_handshake(FileDescriptor socket, std::unique_ptr<Handshake> handshake);
  Status continue_handshake();
  Status move_to_bulk_thread();
  Status start_frames();
  Status accept_identity(const ConnectionIdentity& identity);

  Status flush_frames();
  /// Returns false, which ends the flush, if no frame is queued.
  bool start_next_batch();
  Status wait_writable();
  Status resume_flushing();

  Status receive_frames();
  /// Reads once and delivers the complete frames. Returns whether the socket may hold more.
  Result<bool> read_socket();
  void update_receive_window();
  Status parse_input(std::span<const std::byte> input);
  void deliver_frames(FrameList frames);
  Status request_admission();
  Status resume_receiving(Credit credit);
  bool is_waiting_for_credit() const;

  /// Like `bind_method`, but delayed, and without keeping the connection alive.
  void schedule_check(Duration delay, Status (Connection::*check)());
  Status check_handshake_finished();
  bool is_blocked_by_peer() const;
  void schedule_stall_check();
  Status check_progress();
  /// Call it on any thread, after sending.
  void schedule_delivery_check();
  Status check_delivery();

  ConnectionOwner& owner_;
  IoThread* thread_;
  const uint64_t id_;
  bool is_incoming_ = false;
  ConnectionKey key_;

  SpinningMutex mutex_;  ///< Guards changes to this group of members.
  std::atomic<bool> is_closed_ = false;
  bool is_flushing_ = true;  ///< The end of the handshake starts the first flush.
  std::unique_ptr<PolledDescriptor> socket_;
  std::vector<Frame> queued_frames_;

  FrameWriter writer_;  ///< Belongs to the flush in progress.
  std::atomic<uint64_t> sent_bytes_ = 0;
  uint64_t acknowledged_bytes_ = 0;  ///< Belongs to the caller of `take_acknowledged_bytes`.
  // These two belong to the caller of `take_retransmission_counts`.
  uint64_t taken_sent_bytes_ = 0;
  LossCounter loss_counter_;

  std::atomic<bool> is_delivery_check_scheduled_ = false;
  std::atomic<bool> has_payload_progress_ = false;

  // These belong to the I/O thread.
  std::unique_ptr<Handshake> handshake_;
  CreditPool* credit_pool_ = nullptr;
  FrameParser parser_;
  std::vector<std::byte> unparsed_input_;  ///< Read ahead of a frame that waits for credit.
  TimePoint next_sample_time_;             ///< See `ReceiveWindow`.
  uint64_t unsampled_bytes_ = 0;
  uint32_t out_of_order_count_ = 0;
  bool is_window_limited_ = false;
  uint64_t delivered_bytes_ = 0;  ///< What the peer had acknowledged at the last stall check.
  bool is_waiting_writable_ = false;
  bool is_stall_check_scheduled_ = false;
  uint32_t stalled_tick_count_ = 0;
  uint32_t unanswered_check_count_ = 0;
};

}  // namespace mayfly
