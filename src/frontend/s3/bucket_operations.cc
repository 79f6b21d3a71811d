#include "frontend/s3/operations.h"
#include "frontend/s3/text.h"
#include "frontend/s3/uploads.h"

namespace mayfly::s3 {
namespace {

constexpr size_t kMaxConfigurationBytes = 4 * kKiB;

}  // namespace

Task<Result<Response>> create_bucket(Call& call) {
  FileSystem& file_system = call.context.file_system;
  const std::string& name = call.target.bucket;
  CO_RETURN_IF_ERROR(check_bucket_name(name));
  // The body names a region, and all regions are the same here.
  CO_RETURN_IF_ERROR(co_await receive_text(call, call.headers, kMaxConfigurationBytes));
  const auto created = co_await file_system.make_directory(kRootDirectory, name, kDirectoryMode);
  if (created.get_code() == EEXIST) {
    // In us-east-1, creating a bucket that the caller owns succeeds.
    const Result<FileId> existing = co_await find_bucket(file_system, name);
    if (existing.get_code() == kNoSuchBucket) {
      co_return make_error(kBucketAlreadyExists, "'/{}' exists and is not a directory", name);
    }
    CO_RETURN_IF_ERROR(existing);
  } else {
    CO_RETURN_IF_ERROR(created);
  }
  co_return Response{.headers = {{"Location", '/' + encode_uri_component(name)}}};
}

Task<Result<Response>> head_bucket(Call& /*call*/) {
  co_return Response{.headers = {{"x-amz-bucket-region", std::string(kRegion)}}};
}

Task<Result<Response>> delete_bucket(Call& call) {
  FileSystem& file_system = call.context.file_system;
  const std::string& name = call.target.bucket;
  const Status status = co_await remove_empty_tree(file_system, {kRootDirectory, name});
  if (status.get_code() == ENOTEMPTY) {
    co_return make_error(kBucketNotEmpty, "bucket '{}' holds objects or symbolic links", name);
  }
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(co_await remove_all_uploads(file_system, call.bucket));
  co_return Response{kStatusNoContent};
}

/// An empty constraint means us-east-1.
Task<Result<Response>> get_bucket_location(Call& /*call*/) {
  co_return make_xml_response("LocationConstraint", {});
}

/// An empty configuration means that versioning has never been enabled.
Task<Result<Response>> get_bucket_versioning(Call& /*call*/) {
  co_return make_xml_response("VersioningConfiguration", {});
}

}  // namespace mayfly::s3
