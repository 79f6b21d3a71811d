#pragma once

#include "frontend/s3/chunked_decoder.h"
#include "frontend/s3/object.h"
#include "frontend/s3/request_parser.h"

namespace mayfly::s3 {

/// Decodes a request's body, and checks it against every length, hash, signature and checksum that
/// the request states. It never waits, and belongs outside the executor. Not thread-safe.
class BodyDecoder {
 public:
  /// If `algorithm` is set, that checksum is computed, and `headers` must state no other.
  static Result<BodyDecoder> create(const FieldMap& headers, const ChunkVerifier& verifier,
                                    std::optional<Algorithm> algorithm = {});

  /// Fills `output` with what `parser` has available, and returns the length. The bytes are
  /// unverified until `is_complete`.
  Result<size_t> read_bytes(RequestParser& parser, std::span<char> output);

  bool is_complete() const { return metadata_.has_value(); }

  /// Returns the ETag and the checksum of the complete body.
  const ObjectMetadata& get_metadata() const { return *metadata_; }

 private:
  BodyDecoder() = default;

  Status configure_payload(std::string_view payload_hash, const ChunkVerifier& verifier);
  Status configure_checksum(const FieldMap& headers, std::optional<Algorithm> algorithm);
  Status read_trailers();
  Status verify_body();

  std::optional<ChunkedDecoder> chunked_decoder_;
  std::optional<ContentHasher> content_hasher_;
  std::unique_ptr<Hasher> sha256_hasher_;
  uint64_t length_ = 0;
  std::optional<uint64_t> expected_length_;
  std::string expected_sha256_;
  std::optional<std::string> expected_etag_;
  std::optional<Checksum> expected_checksum_;
  std::optional<Algorithm> trailer_algorithm_;
  std::optional<ObjectMetadata> metadata_;
};

}  // namespace mayfly::s3
