#pragma once

#include "base/executor.h"
#include "frontend/s3/request_parser.h"

namespace mayfly::s3 {

inline constexpr unsigned kStatusOk = 200;
inline constexpr unsigned kStatusNoContent = 204;
inline constexpr unsigned kStatusPartialContent = 206;
inline constexpr unsigned kStatusNotModified = 304;

/// How long a client may take for a header, or pause within a body that it sends.
inline constexpr Duration kReceiveTimeout = 60s;
/// How long a client may pause between requests, or within a response that it reads.
inline constexpr Duration kIdleTimeout = 300s;
/// How long a connection keeps a buffer of the shared pool while it waits for its client.
inline constexpr Duration kBufferHoldTime = 100ms;
/// How long a client may pause while it has a buffer for which other requests wait.
inline constexpr Duration kContendedPauseTime = 5ms;

/// The server's side of an HTTP/1.1 connection. One method runs at a time, on the executor.
class HttpConnection {
 public:
  HttpConnection(Executor& executor, Stream& stream) : executor_(executor), stream_(stream) {}

  /// Its reading methods make system calls, so they belong outside the executor.
  RequestParser& get_parser() { return parser_; }

  /// Returns an errno value, which needs no response, if the client has left or is idle.
  Task<Result<Request>> read_request();

  /// Sends "100 Continue" if the client awaits it.
  Task<Status> accept_body();

  /// Returns false if `timeout` passes first.
  Task<bool> wait_until_ready(Direction direction, Duration timeout);

  /// Without `content_length`, the body must be sent with `send_chunk`.
  std::string format_header(unsigned status, const HeaderList& headers,
                            std::optional<uint64_t> content_length);

  /// Returns the number of bytes sent, which is less than all only if `timeout` has passed.
  Task<Result<uint64_t>> send_segments(std::vector<iovec> segments, Duration timeout);
  Task<Status> send_text(std::string text);
  /// An empty `text` ends the body.
  Task<Status> send_chunk(std::string_view text);

  /// Returns whether the last `format_header` has allowed a further request.
  bool is_persistent() const { return is_persistent_; }

  /// Discards input until the client closes the connection. Closing it with unread input would
  /// reset it, and the client could lose the last response.
  Task<> drain_input();

 private:
  Executor& executor_;
  Stream& stream_;
  RequestParser parser_{stream_};
  bool expects_continue_ = false;
  bool is_persistent_ = true;
};

}  // namespace mayfly::s3
