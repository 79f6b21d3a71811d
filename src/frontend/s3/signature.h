#pragma once

// AWS Signature Version 4, in the Authorization header or in the query of a presigned URL.

#include "frontend/s3/request.h"
#include "runtime/tcp/secret.h"

namespace mayfly::s3 {

inline constexpr std::string_view kRegion = "us-east-1";
inline constexpr std::string_view kPayloadHashHeader = "x-amz-content-sha256";
inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";

struct Credentials {
  std::string access_key_id;
  std::string secret_access_key;
};

/// Returns the job's keys, which are the same on every node and do not reveal `secret`.
Credentials derive_credentials(const Secret& secret);

/// Verifies the chain of signatures in an aws-chunked body, which begins with the request's.
struct ChunkVerifier {
  std::string signing_key;
  std::string time_and_scope;
  std::string previous_signature;

  Status verify_chunk(std::string_view data_sha256, std::string_view signature);
  Status verify_trailer(std::string_view canonical_trailer, std::string_view signature) const;
};

/// Authenticates the requests of one connection. Not thread-safe.
class Authenticator {
 public:
  /// `credentials` must outlive it.
  explicit Authenticator(const Credentials& credentials) : credentials_(credentials) {}

  /// Accepts any region. The body's hash remains to be checked against `kPayloadHashHeader`.
  Result<ChunkVerifier> authenticate_request(const Request& request, int64_t now_ns);

 private:
  const std::string& get_signing_key(std::string_view scope);

  const Credentials& credentials_;
  std::string cached_scope_;
  std::string cached_signing_key_;
};

}  // namespace mayfly::s3
