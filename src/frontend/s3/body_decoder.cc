#include "frontend/s3/body_decoder.h"

#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

constexpr size_t kMd5Size = 16;
constexpr size_t kSha256HexLength = 64;
constexpr std::string_view kDecodedLengthHeader = "x-amz-decoded-content-length";

}  // namespace

Result<BodyDecoder> BodyDecoder::create(const FieldMap& headers, const ChunkVerifier& verifier,
                                        std::optional<Algorithm> algorithm) {
  BodyDecoder decoder;
  RETURN_IF_ERROR(decoder.configure_payload(
      headers.find_value(kPayloadHashHeader).value_or(kUnsignedPayload), verifier));
  if (!decoder.chunked_decoder_ && headers.contains("x-amz-trailer")) {
    return make_error(kInvalidRequest, "x-amz-trailer needs a STREAMING {}", kPayloadHashHeader);
  }
  RETURN_IF_ERROR(decoder.configure_checksum(headers, algorithm));
  ASSIGN_OR_RETURN(decoder.expected_length_, headers.find_number(kDecodedLengthHeader));
  if (const std::optional<std::string_view> text = headers.find_value("content-md5")) {
    const std::string digest = decode_base64(*text).value_or("");
    if (digest.size() != kMd5Size) {
      return make_error(kInvalidDigest, "Content-MD5 '{}' is not 16 bytes in Base64", *text);
    }
    decoder.expected_etag_ = encode_hex(digest);
  }
  return decoder;
}

Status BodyDecoder::configure_payload(std::string_view payload_hash,
                                      const ChunkVerifier& verifier) {
  if (payload_hash == "STREAMING-UNSIGNED-PAYLOAD-TRAILER") {
    chunked_decoder_.emplace(std::nullopt);
  } else if (payload_hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" ||
             payload_hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER") {
    chunked_decoder_.emplace(verifier);
  } else if (payload_hash.size() == kSha256HexLength) {
    expected_sha256_ = to_lower_case(payload_hash);
    sha256_hasher_ = Hasher::create(Algorithm::kSha256);
  } else if (payload_hash != kUnsignedPayload) {
    return make_error(kInvalidArgument, "{} '{}' is not supported", kPayloadHashHeader,
                      payload_hash);
  }
  return {};
}

Status BodyDecoder::configure_checksum(const FieldMap& headers,
                                       std::optional<Algorithm> algorithm) {
  ASSIGN_OR_RETURN(expected_checksum_, find_checksum(headers));
  ASSIGN_OR_RETURN(trailer_algorithm_,
                   parse_checksum_header_name(to_lower_case(headers.get_value("x-amz-trailer"))));
  if (expected_checksum_ && trailer_algorithm_) {
    return Error{kInvalidRequest, "the request has a checksum in a header and one in a trailer"};
  }
  const auto stated = expected_checksum_ ? expected_checksum_->algorithm : trailer_algorithm_;
  if (algorithm && stated && algorithm != stated) {
    return make_error(kInvalidRequest, "the upload's checksum algorithm is {}, not {}",
                      get_algorithm_name(*algorithm), get_algorithm_name(*stated));
  }
  content_hasher_.emplace(stated ? stated : algorithm);
  return {};
}

Result<size_t> BodyDecoder::read_bytes(RequestParser& parser, std::span<char> output) {
  size_t filled_length = 0;
  while (filled_length < output.size()) {
    const std::span<char> space = output.subspan(filled_length);
    ASSIGN_OR_RETURN(size_t length, parser.read_body(space));
    if (length == 0) break;
    if (chunked_decoder_) {
      ASSIGN_OR_RETURN(length, chunked_decoder_->decode_in_place(space.first(length)));
    }
    filled_length += length;
  }
  const std::string_view bytes(output.data(), filled_length);
  content_hasher_->add_bytes(bytes);
  if (sha256_hasher_) sha256_hasher_->add_bytes(bytes);
  length_ += filled_length;
  if (parser.is_body_complete()) RETURN_IF_ERROR(verify_body());
  return filled_length;
}

Status BodyDecoder::read_trailers() {
  ASSIGN_OR_RETURN(const FieldMap trailers, chunked_decoder_->finish_body());
  ASSIGN_OR_RETURN(std::optional<Checksum> checksum, find_checksum(trailers));
  if (checksum ? checksum->algorithm != trailer_algorithm_ : trailer_algorithm_.has_value()) {
    return Error{kInvalidRequest, "the trailing checksum is not the one that x-amz-trailer names"};
  }
  if (checksum) expected_checksum_ = std::move(checksum);
  return {};
}

Status BodyDecoder::verify_body() {
  if (chunked_decoder_) RETURN_IF_ERROR(read_trailers());
  if (expected_length_.value_or(length_) != length_) {
    return make_error(kIncompleteBody, "the body has {} bytes, but {} is {}", length_,
                      kDecodedLengthHeader, *expected_length_);
  }
  if (sha256_hasher_ && encode_hex(sha256_hasher_->take_digest()) != expected_sha256_) {
    return make_error(kXAmzContentSHA256Mismatch, "the body does not match {} {}",
                      kPayloadHashHeader, expected_sha256_);
  }
  ObjectMetadata metadata = content_hasher_->take_metadata();
  if (expected_etag_ && expected_etag_ != metadata.etag) {
    return make_error(kBadDigest, "the body's MD5 is {}, but Content-MD5 is {}", metadata.etag,
                      *expected_etag_);
  }
  if (expected_checksum_) RETURN_IF_ERROR(verify_checksum(*metadata.checksum, *expected_checksum_));
  metadata_ = std::move(metadata);
  return {};
}

}  // namespace mayfly::s3
