#include "s3_bench/s3_client.h"

#include <sodium.h>

#include <absl/strings/escaping.h>
#include <absl/time/clock.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "base/units.h"

namespace mayfly::bench {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

const uint8_t* to_bytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::array<uint8_t, crypto_auth_hmacsha256_BYTES> mac{};
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, to_bytes(key), key.size());
  crypto_auth_hmacsha256_update(&state, to_bytes(message), message.size());
  crypto_auth_hmacsha256_final(&state, mac.data());
  return {mac.begin(), mac.end()};
}

std::string make_request_header(const S3Endpoint& endpoint, std::string_view method,
                                std::string_view path, uint64_t content_length) {
  constexpr std::string_view kSignedNames = "host;x-amz-content-sha256;x-amz-date";
  const std::string time = absl::FormatTime("%Y%m%dT%H%M%SZ", absl::Now(), absl::UTCTimeZone());
  const std::array<std::string, 4> scope{time.substr(0, 8), "us-east-1", "s3", "aws4_request"};
  const std::array<std::string, 3> headers{fmt::format("host:{}:{}", endpoint.host, endpoint.port),
                                           "x-amz-content-sha256:UNSIGNED-PAYLOAD",
                                           "x-amz-date:" + time};
  const std::string request = fmt::format("{}\n/{}\n\n{}\n\n{}\nUNSIGNED-PAYLOAD", method, path,
                                          fmt::join(headers, "\n"), kSignedNames);
  std::array<uint8_t, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), to_bytes(request), request.size());
  std::string key = "AWS4" + endpoint.secret_access_key;
  for (const std::string& part : scope) key = compute_hmac(key, part);
  const std::string signature =
      compute_hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{:02x}", time, fmt::join(scope, "/"),
                                    fmt::join(hash, "")));
  return fmt::format(
      "{} /{} HTTP/1.1\r\n{}\r\nContent-Length: {}\r\nAuthorization: AWS4-HMAC-SHA256 "
      "Credential={}/{}, SignedHeaders={}, Signature={}\r\n\r\n",
      method, path, fmt::join(headers, "\r\n"), content_length, endpoint.access_key_id,
      fmt::join(scope, "/"), kSignedNames, absl::BytesToHexString(signature));
}

}  // namespace

class S3Client::Connection {
 public:
  explicit Connection(S3Endpoint endpoint) : endpoint_(std::move(endpoint)) {}

  Status run_request(std::string_view method, const FileSpec& object) {
    Status status;
    try {
      send_request(method, object);
      status = receive_response(method, object);
    } catch (const boost::system::system_error& error) {
      status = Error{EIO, error.what()};
    }
    if (status) return status;
    return make_error(EIO, "{} {}: {}", method, object.path, status.get_error().to_string());
  }

 private:
  std::span<std::byte> get_buffer(uint64_t max_length) {
    return std::span(buffer_).first(std::min<uint64_t>(buffer_.size(), max_length));
  }

  void send_request(std::string_view method, const FileSpec& object) {
    if (!socket_.is_open()) {
      socket_.connect({asio::ip::make_address(endpoint_.host), endpoint_.port});
      socket_.set_option(asio::ip::tcp::no_delay(true));
    }
    const uint64_t size = method == "PUT" ? object.size : 0;
    const Content content(object.seed, object.path);
    std::string header = make_request_header(endpoint_, method, object.path, size);
    for (uint64_t offset = 0; offset < size || !header.empty(); header.clear()) {
      const std::span<std::byte> data = get_buffer(size - offset);
      content.generate_bytes(offset, data);
      asio::write(socket_,
                  std::array{asio::buffer(header), asio::buffer(data.data(), data.size())});
      offset += data.size();
    }
  }

  Status receive_response(std::string_view method, const FileSpec& object) {
    http::response_parser<http::empty_body> parser;
    parser.body_limit(UINT64_MAX);
    input_.reserve(8 * kKiB);
    http::read_header(socket_, input_, parser);
    if (http::to_status_class(parser.get().result_int()) != http::status_class::successful) {
      return make_error(EIO, "status {}", parser.get().result_int());
    }
    const uint64_t length = parser.content_length().value_or(0);
    const uint64_t expected_length = method == "GET" || method == "HEAD" ? object.size : 0;
    if (length != expected_length) {
      return make_error(EBADMSG, "Content-Length is {}, not {}", length, expected_length);
    }
    const Content content(object.seed, object.path);
    for (uint64_t offset = 0; method == "GET" && offset < length;) {
      const std::span<std::byte> data = get_buffer(length - offset);
      const asio::mutable_buffer space(data.data(), data.size());
      const size_t buffered_length = asio::buffer_copy(space, input_.data());
      input_.consume(buffered_length);
      asio::read(socket_, space + buffered_length);
      RETURN_IF_ERROR(content.check_bytes(offset, data));
      offset += data.size();
    }
    return {};
  }

  const S3Endpoint endpoint_;
  asio::io_context context_;
  asio::ip::tcp::socket socket_{context_};
  boost::beast::flat_buffer input_;
  std::vector<std::byte> buffer_{kMiB};
};

S3Client::S3Client(S3Endpoint endpoint)
    : connection_(std::make_unique<Connection>(std::move(endpoint))) {}

S3Client::~S3Client() = default;

Status S3Client::run_request(std::string_view method, const FileSpec& object) {
  return connection_->run_request(method, object);
}

}  // namespace mayfly::bench
