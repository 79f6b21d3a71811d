#include "frontend/s3/request_parser.h"

#include <array>

#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

namespace http = boost::beast::http;

constexpr size_t kReceiveBytes = 8 * kKiB;

Error make_header_limit_error() {
  return make_error(kRequestHeaderSectionTooLarge, "the headers exceed {} bytes", kMaxHeaderBytes);
}

Result<Request> convert_header(const http::request_header<>& header) {
  Request request{.method = header.method_string()};
  ASSIGN_OR_RETURN(request.target, parse_target(header.target()));
  for (const auto& field : header) {
    const auto [entry, is_new] = request.headers.try_emplace(to_lower_case(field.name_string()));
    entry->second.append(is_new ? "" : ",").append(field.value());
  }
  return request;
}

}  // namespace

struct RequestParser::State {
  http::request_parser<http::buffer_body> parser;
  /// Set for a body of known length. It bypasses `parser`, which would copy it.
  std::optional<uint64_t> remaining_length;
};

RequestParser::RequestParser(Stream& stream) : stream_(stream) { begin_request(); }

RequestParser::~RequestParser() = default;

void RequestParser::begin_request() {
  state_ = std::make_unique<State>();
  state_->parser.header_limit(kMaxHeaderBytes);
  state_->parser.body_limit(std::numeric_limits<uint64_t>::max());
  input_.shrink_to_fit();
}

Result<std::optional<Request>> RequestParser::read_header() {
  const auto& parser = state_->parser;
  while (!parser.is_header_done()) {
    ASSIGN_OR_RETURN(const bool has_progressed, parse_input());
    if (!has_progressed) return std::nullopt;
  }
  ASSIGN_OR_RETURN(Request request, convert_header(parser.get()));
  if (!parser.chunked()) {
    if (parser.get().count(http::field::transfer_encoding) > 0) {
      return Error{kNotImplemented, "the only supported Transfer-Encoding is chunked"};
    }
    state_->remaining_length = parser.content_length().value_or(0);
  }
  return request;
}

Result<size_t> RequestParser::read_body(std::span<char> output) {
  if (is_body_complete()) return 0;
  if (std::optional<uint64_t>& remaining_length = state_->remaining_length) {
    output = output.first(std::min<uint64_t>(output.size(), *remaining_length));
    size_t length = input_.copy(output.data(), output.size());
    input_.erase(0, length);
    if (length == 0) {
      ASSIGN_OR_RETURN(length, stream_.receive_bytes(output));
    }
    *remaining_length -= length;
    return length;
  }
  http::buffer_body::value_type& body = state_->parser.get().body();
  body.data = output.data();
  body.size = output.size();
  while (body.size > 0 && !is_body_complete()) {
    ASSIGN_OR_RETURN(const bool has_progressed, parse_input());
    if (!has_progressed) break;
  }
  return output.size() - body.size;
}

bool RequestParser::is_body_complete() const {
  if (state_->remaining_length) return state_->remaining_length == 0;
  return state_->parser.is_done() && state_->parser.chunked();
}

bool RequestParser::is_persistent() const {
  const auto& parser = state_->parser;
  return is_body_complete() && parser.keep_alive() && parser.get().version() > 10;
}

std::optional<uint64_t> RequestParser::get_remaining_length() const {
  return state_->remaining_length;
}

/// Parses some of `input_` or else receives more. Returns false if it could do neither.
Result<bool> RequestParser::parse_input() {
  if (input_.empty()) return receive_input();
  boost::system::error_code error;
  const size_t length = state_->parser.put(boost::asio::buffer(input_), error);
  input_.erase(0, length);
  if (error == http::error::header_limit) return make_header_limit_error();
  if (error == http::error::need_more) return receive_input();
  if (!error || error == http::error::need_buffer) return true;
  return make_error(kInvalidRequest, "malformed HTTP request: {}", error.message());
}

Result<bool> RequestParser::receive_input() {
  // The parser's own limit does not cover the size lines and trailers of a chunked body.
  if (input_.size() > kMaxHeaderBytes) return make_header_limit_error();
  std::array<char, kReceiveBytes> buffer;
  ASSIGN_OR_RETURN(const size_t length, stream_.receive_bytes(buffer));
  input_.append(buffer.data(), length);
  return length > 0;
}

}  // namespace mayfly::s3
