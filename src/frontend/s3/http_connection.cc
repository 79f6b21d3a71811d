#include "frontend/s3/http_connection.h"

#include <array>

#include <boost/beast/http/status.hpp>

#include "frontend/s3/text.h"
#include "rpc/transport.h"

namespace mayfly::s3 {
namespace {

namespace http = boost::beast::http;

void remove_prefix(std::span<iovec>& segments, size_t length) {
  for (; !segments.empty() && length >= segments.front().iov_len; segments = segments.subspan(1)) {
    length -= segments.front().iov_len;
  }
  if (length == 0) return;
  iovec& first = segments.front();
  first = {static_cast<char*>(first.iov_base) + length, first.iov_len - length};
}

}  // namespace

Task<Result<Request>> HttpConnection::read_request() {
  parser_.begin_request();
  if (!parser_.has_buffered_input() &&
      !co_await wait_until_ready(Direction::kReceive, kIdleTimeout)) {
    co_return Error{ETIMEDOUT};
  }
  const TimePoint deadline = executor_.get_time() + kReceiveTimeout;
  do {
    Result<std::optional<Request>> result;
    co_await RunUnlocked([&] { result = parser_.read_header(); });
    CO_ASSIGN_OR_RETURN(std::optional<Request> request, std::move(result));
    if (request) {
      expects_continue_ = to_lower_case(request->headers.get_value("expect")) == "100-continue";
      co_return *std::move(request);
    }
  } while (co_await stream_.wait_until_ready(Direction::kReceive, deadline));
  co_return make_error(kRequestTimeout, "the headers took more than {} s", kReceiveTimeout / 1s);
}

Task<Status> HttpConnection::accept_body() {
  if (!std::exchange(expects_continue_, false)) co_return {};
  co_return co_await send_text("HTTP/1.1 100 Continue\r\n\r\n");
}

Task<bool> HttpConnection::wait_until_ready(Direction direction, Duration timeout) {
  return stream_.wait_until_ready(direction, executor_.get_time() + timeout);
}

std::string HttpConnection::format_header(unsigned status, const HeaderList& headers,
                                          std::optional<uint64_t> content_length) {
  // botocore misreads the next response of a connection on which its expectation was not met.
  is_persistent_ = parser_.is_persistent() && !expects_continue_;
  const std::string_view reason = http::obsolete_reason(http::int_to_status(status));
  std::string text = fmt::format("HTTP/1.1 {} {}\r\nServer: Mayfly\r\nDate: {}\r\n", status, reason,
                                 format_time(kHttpTimeFormat, executor_.get_wall_time_ns()));
  if (status != kStatusNoContent && status != kStatusNotModified) {
    text += content_length ? fmt::format("Content-Length: {}\r\n", *content_length)
                           : "Transfer-Encoding: chunked\r\n";
  }
  if (!is_persistent_) text += "Connection: close\r\n";
  for (const auto& [name, value] : headers) {
    text.append(name).append(": ").append(value).append("\r\n");
  }
  return text += "\r\n";
}

Task<Result<uint64_t>> HttpConnection::send_segments(std::vector<iovec> segments,
                                                     Duration timeout) {
  const TimePoint deadline = executor_.get_time() + timeout;
  uint64_t total_length = 0;
  for (const iovec& segment : segments) total_length += segment.iov_len;
  uint64_t sent_length = 0;
  for (std::span<iovec> remaining = segments; sent_length < total_length;) {
    Result<size_t> length;
    co_await RunUnlocked([&] { length = stream_.send_bytes(remaining); },
                         total_length - sent_length >= kMinBulkBytes);
    CO_RETURN_IF_ERROR(length);
    sent_length += *length;
    remove_prefix(remaining, *length);
    if (!remaining.empty() && !co_await stream_.wait_until_ready(Direction::kSend, deadline)) break;
  }
  co_return sent_length;
}

Task<Status> HttpConnection::send_text(std::string text) {
  const iovec segment{text.data(), text.size()};
  CO_ASSIGN_OR_RETURN(const uint64_t length, co_await send_segments({segment}, kReceiveTimeout));
  co_return length == text.size() ? Status() : Error{ETIMEDOUT};
}

Task<Status> HttpConnection::send_chunk(std::string_view text) {
  return send_text(fmt::format("{:x}\r\n{}\r\n", text.size(), text));
}

Task<> HttpConnection::drain_input() {
  co_await RunUnlocked([&] { stream_.finish_sending(); });
  const TimePoint deadline = executor_.get_time() + kReceiveTimeout;
  for (Result<size_t> length = 0; length && executor_.get_time() < deadline;) {
    if (*length == 0) co_await stream_.wait_until_ready(Direction::kReceive, deadline);
    co_await RunUnlocked([&] {
      std::array<char, 32 * kKiB> buffer;
      length = stream_.receive_bytes(buffer);
    });
  }
}

}  // namespace mayfly::s3
