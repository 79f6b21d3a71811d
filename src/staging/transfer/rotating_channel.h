#pragma once

#include "staging/transfer/session_messages.h"

namespace mayfly::staging {

/// A channel for requests that any daemon accepts. After a failure, it turns to the next rank.
class RotatingChannel {
 public:
  explicit RotatingChannel(DaemonConnector connector)
      : connector_(std::move(connector)), node_(connector_.local_node) {}

  /// Returns whether every rank in turn has refused the connection.
  bool has_no_daemon() const { return refusal_count_ >= connector_.node_count; }

  /// As `DaemonChannel`.
  Result<std::string> send_request(const std::string& request, Duration timeout) {
    const auto call_channel = [&]() -> Result<std::string> {
      if (!channel_) {
        ASSIGN_OR_RETURN(channel_, connector_.open_channel(node_, timeout));
      }
      return channel_(request, timeout);
    };
    Result<std::string> reply = call_channel();
    refusal_count_ = reply.get_code() == ECONNREFUSED ? refusal_count_ + 1 : 0;
    if (!reply) select_next_node();
    return reply;
  }

  /// Also turns to the next rank if the daemon answers with an error.
  template <typename Request>
  Result<typename Request::Reply> call_daemon(const Request& request, Duration timeout) {
    const Result<std::string> bytes = send_request(encode(SessionRequest(request)).bytes, timeout);
    auto reply = decode_session_reply<Request>(bytes);
    if (bytes && !reply) select_next_node();
    return reply;
  }

  void select_next_node() {
    channel_ = nullptr;
    node_ = {(node_.value + 1) % connector_.node_count};
  }

 private:
  const DaemonConnector connector_;
  NodeId node_;
  DaemonChannel channel_;
  uint32_t refusal_count_ = 0;
};

}  // namespace mayfly::staging
