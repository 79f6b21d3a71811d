#pragma once

#include <span>

#include "frontend/s3/digest.h"
#include "frontend/s3/signature.h"

namespace mayfly::s3 {

/// Decodes the content encoding aws-chunked in constant memory. Not thread-safe.
///
///   SIZE[;chunk-signature=HEX] CRLF DATA CRLF ... 0[;chunk-signature=HEX] CRLF
///   [NAME:VALUE CRLF]... [x-amz-trailer-signature:HEX CRLF] CRLF
///
/// It returns a chunk's data before its signature is verified, so the caller must not publish the
/// data until `finish_body` has succeeded.
class ChunkedDecoder {
 public:
  /// Without `verifier`, signatures are neither required nor checked.
  explicit ChunkedDecoder(std::optional<ChunkVerifier> verifier) : verifier_(std::move(verifier)) {}

  /// Consumes `bytes`, moves the data among them to their front, and returns the data's length.
  Result<size_t> decode_in_place(std::span<char> bytes);

  /// Checks that the body is complete, and returns its trailing headers.
  Result<FieldMap> finish_body();

 private:
  enum class State : uint8_t { kChunkHeader, kData, kDataEnd, kTrailer };

  Status parse_line(std::string_view line);
  Status parse_chunk_header(std::string_view line);
  Status verify_chunk();

  std::optional<ChunkVerifier> verifier_;
  std::unique_ptr<Hasher> chunk_hasher_ = Hasher::create(Algorithm::kSha256);
  State state_ = State::kChunkHeader;
  std::string line_;
  std::string chunk_signature_;
  uint64_t remaining_bytes_ = 0;  ///< Of the current chunk's data.
  size_t trailer_line_count_ = 0;
  FieldMap trailers_;
};

}  // namespace mayfly::s3
