#pragma once

#include "frontend/s3/body_decoder.h"

namespace mayfly::s3 {

/// The keys and the time of the examples in Amazon's documentation of Signature Version 4.
inline const Credentials example_credentials{"AKIAIOSFODNN7EXAMPLE",
                                             "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"};
inline constexpr int64_t kExampleTimeNs = 1'369'353'600'000'000'000;

/// Delivers `input` in segments of `segment_length`, and is not ready once between any two.
class MemoryStream final : public Stream {
 public:
  MemoryStream(std::string_view input, size_t segment_length)
      : input_(input), segment_length_(segment_length) {}

  Result<size_t> receive_bytes(std::span<char> buffer) override {
    if (!std::exchange(is_ready_, !is_ready_)) return 0;
    if (input_.empty()) return Error{ECONNRESET};
    const size_t length = input_.copy(buffer.data(), std::min(buffer.size(), segment_length_));
    input_.remove_prefix(length);
    return length;
  }

  Result<size_t> send_bytes(std::span<const iovec> segments) override {
    output.append(static_cast<const char*>(segments[0].iov_base), segments[0].iov_len);
    return segments[0].iov_len;
  }

  void finish_sending() override {}
  Task<bool> wait_until_ready(Direction, TimePoint) override { co_return true; }

  std::string output;

 private:
  std::string_view input_;
  size_t segment_length_;
  bool is_ready_ = true;
};

/// Returns the verified body of the HTTP request `text`. With `ignores_signature`, it carries on
/// if the request is not authentic.
inline Result<std::string> decode_request(std::string_view text, size_t segment_length = 1000,
                                          bool ignores_signature = false) {
  MemoryStream stream(text, segment_length);
  RequestParser parser(stream);
  std::optional<Request> request;
  while (!request) {
    ASSIGN_OR_RETURN(request, parser.read_header());
  }
  auto verifier = Authenticator(example_credentials).authenticate_request(*request, kExampleTimeNs);
  if (!verifier && ignores_signature) verifier = ChunkVerifier{};
  RETURN_IF_ERROR(verifier);
  ASSIGN_OR_RETURN(BodyDecoder decoder, BodyDecoder::create(request->headers, *verifier));
  std::string body;
  std::string buffer(segment_length + 3, '\0');
  while (!decoder.is_complete()) {
    ASSIGN_OR_RETURN(const size_t length, decoder.read_bytes(parser, buffer));
    body.append(buffer, 0, length);
  }
  return body;
}

}  // namespace mayfly::s3
