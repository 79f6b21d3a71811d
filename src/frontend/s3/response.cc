#include "frontend/s3/response.h"

#include <algorithm>
#include <array>

#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

constexpr Duration kKeepAliveInterval = 5s;

HeaderList make_xml_headers() { return {{"Content-Type", "application/xml"}}; }

void append_segments(std::vector<iovec>& segments, const Piece& piece) {
  static std::array<std::byte, kBlockSize> zeros;
  uint64_t offset = piece.range.begin;
  const auto fill_hole = [&](uint64_t end) {
    for (; offset < end; offset += segments.back().iov_len) {
      segments.push_back({zeros.data(), std::min<uint64_t>(end - offset, zeros.size())});
    }
  };
  for (const Block& block : piece.blocks) {
    fill_hole(block.offset);
    segments.push_back({const_cast<std::byte*>(block.get_bytes().data()), block.length});
    offset = block.get_end();
  }
  fill_hole(piece.range.end);
}

/// Sends `header` and `piece`. If the client does not take them soon, it returns the memory of the
/// piece and of the readahead, so that a client that reads slowly cannot block other requests.
Task<Status> send_piece(HttpConnection& connection, std::string header, Piece piece,
                        ObjectReader& reader, bool& has_resumed) {
  std::vector<iovec> segments{{header.data(), header.size()}};
  append_segments(segments, piece);
  // A client that has resumed before is merely slow, and each discarded piece is read again.
  const Duration timeout =
      reader.is_memory_contended() && !has_resumed ? kContendedPauseTime : kBufferHoldTime;
  CO_ASSIGN_OR_RETURN(const uint64_t sent_length,
                      co_await connection.send_segments(std::move(segments), timeout));
  const uint64_t header_length = std::min<uint64_t>(sent_length, header.size());
  const uint64_t sent_end = piece.range.begin + sent_length - header_length;
  if (sent_end == piece.range.end) co_return {};
  piece = {};
  reader.select_range({sent_end, reader.get_range().end});
  if (!co_await connection.wait_until_ready(Direction::kSend, kIdleTimeout)) {
    co_return Error{ETIMEDOUT};
  }
  has_resumed = true;
  co_return co_await connection.send_text(header.substr(header_length));
}

Task<> store_response(Task<Response> operation, std::optional<Response>& response,
                      Condition& completed) {
  response = co_await operation;
  completed.notify_all();
}

}  // namespace

Response make_xml_response(std::string_view root_name, const XmlBuilder& content) {
  return {.headers = make_xml_headers(), .document = content.format_root(root_name)};
}

XmlBuilder format_error(const Error& error) {
  // XML 1.0 has no representation of most control characters.
  std::string message = error.to_string();
  std::ranges::replace_if(message, is_control_character, ' ');
  return XmlBuilder()
      .add_text("Code", describe_error(error.code).name)
      .add_text("Message", message);
}

Response make_error_response(const Error& error) {
  Response response = make_xml_response("Error", format_error(error));
  response.status = describe_error(error.code).http_status;
  return response;
}

Task<Status> send_response(HttpConnection& connection, Response response, bool omits_body) {
  std::string text = std::move(response.document);
  if (!text.empty()) text.insert(0, kXmlDeclaration);
  const ByteRange range = response.range;
  std::string header =
      connection.format_header(response.status, response.headers, text.size() + range.get_length());
  if (omits_body) co_return co_await connection.send_text(std::move(header));
  if (range.begin == range.end) co_return co_await connection.send_text(header + std::move(text));
  bool has_resumed = false;
  for (ObjectReader& reader = *response.content; !reader.is_complete();) {
    Result<Piece> piece = co_await reader.read_piece();
    if (!piece && !header.empty()) {
      response.content.reset();
      co_return co_await send_response(connection, make_error_response(piece.get_error()));
    }
    CO_RETURN_IF_ERROR(piece);
    CO_RETURN_IF_ERROR(co_await send_piece(connection, std::exchange(header, {}), *std::move(piece),
                                           reader, has_resumed));
  }
  co_return {};
}

Task<Status> send_slow_response(HttpConnection& connection, Task<Response> operation) {
  Executor& executor = co_await CurrentExecutor();
  std::optional<Response> response;
  Condition completed;
  executor.spawn(store_response(std::move(operation), response, completed));
  if (!response) co_await completed.wait(executor.get_time() + kKeepAliveInterval);
  if (response) co_return co_await send_response(connection, *std::move(response));

  Status status = co_await connection.send_text(
      connection.format_header(kStatusOk, make_xml_headers(), std::nullopt));
  if (status) status = co_await connection.send_chunk(kXmlDeclaration);
  while (!response) {
    co_await completed.wait(executor.get_time() + kKeepAliveInterval);
    if (status) status = co_await connection.send_chunk("\n");
  }
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(co_await connection.send_chunk(response->document));
  co_return co_await connection.send_chunk("");
}

}  // namespace mayfly::s3
