#pragma once

#include <memory>

#include "frontend/s3/request.h"
#include "frontend/s3/stream.h"

namespace mayfly::s3 {

/// The limit of the request line and the headers together: that of Amazon S3, and a path of 4,096
/// percent-encoded bytes.
inline constexpr size_t kMaxHeaderBytes = 8 * kKiB + 12 * kKiB;

/// Reads HTTP/1.1 requests from a stream without ever waiting. It is unusable after an error.
/// Not thread-safe.
class RequestParser {
 public:
  explicit RequestParser(Stream& stream);
  ~RequestParser();

  /// Forgets the current request, whose body must be complete.
  void begin_request();

  /// Returns nothing if the stream has run out of bytes.
  Result<std::optional<Request>> read_header();

  /// Reads the body without its transfer encoding. Returns 0 if the stream has run out of bytes or
  /// the body is complete. `output` must not be empty.
  Result<size_t> read_body(std::span<char> output);

  bool has_buffered_input() const { return !input_.empty(); }
  bool is_body_complete() const;
  /// Returns whether the client may send another request after the current, complete one.
  bool is_persistent() const;
  /// Returns nothing for a body in chunked transfer encoding.
  std::optional<uint64_t> get_remaining_length() const;

 private:
  struct State;

  Result<bool> receive_input();
  Result<bool> parse_input();

  Stream& stream_;
  std::string input_;  ///< Received, and not yet parsed.
  std::unique_ptr<State> state_;
};

}  // namespace mayfly::s3
