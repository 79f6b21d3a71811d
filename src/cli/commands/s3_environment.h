#pragma once

#include "daemon/store_access.h"
#include "frontend/s3/signature.h"

namespace mayfly {

/// What an S3 client needs to reach one node's endpoint.
struct S3Environment {
  std::string endpoint;
  s3::Credentials credentials;
};

/// Asks the node `rank` for its endpoint or, without `rank`, the first live node on this host.
Result<S3Environment> query_s3_environment(const StoreAccess& store, std::optional<NodeId> rank);

/// Returns commands for a POSIX shell's `eval`.
std::string format_s3_exports(const S3Environment& environment);
std::string format_s3_json(const S3Environment& environment);

}  // namespace mayfly
