#pragma once

#include <memory>

#include "bench/file_io.h"

namespace mayfly::bench {

struct S3Endpoint {
  std::string host;  ///< Numeric.
  uint16_t port = 0;
  std::string access_key_id;
  std::string secret_access_key;
};

/// One blocking connection to an S3 endpoint. Requests are signed, with unsigned payloads. Uploads
/// generate the content of their `FileSpec` and downloads check it. Not thread-safe.
class S3Client {
 public:
  explicit S3Client(S3Endpoint endpoint);
  ~S3Client();

  /// `method` is PUT, GET, HEAD or DELETE. The path of `object` is BUCKET or BUCKET/KEY, and needs
  /// no percent-encoding.
  Status run_request(std::string_view method, const FileSpec& object);

 private:
  class Connection;

  std::unique_ptr<Connection> connection_;
};

}  // namespace mayfly::bench
