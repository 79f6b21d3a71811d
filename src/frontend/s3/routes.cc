#include "frontend/s3/routes.h"

#include "frontend/s3/operations.h"
#include "frontend/s3/text.h"
#include "frontend/s3/uploads.h"
#include "frontend/s3/write_steps.h"

namespace mayfly::s3 {
namespace {

using enum Resource;

constexpr std::string_view kReadParameters =
    "partNumber response-cache-control response-content-disposition response-content-encoding "
    "response-content-language response-content-type response-expires";
constexpr XmlSchema kDeleteSchema{"Delete", "Object", 1000};
constexpr XmlSchema kCompleteSchema{"CompleteMultipartUpload", "Part", kMaxPartNumber};

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", kObject, get_object, "", kReadParameters},
    {"HEAD", kObject, head_object, "", kReadParameters},
    {"PUT", kObject, put_object},
    {"PUT", kObject, copy_object, "", "", DataSource::kCopySource},
    {"DELETE", kObject, delete_object},
    {"GET", kObject, get_object_tagging, "tagging"},
    {"POST", kObject, create_multipart_upload, "uploads"},
    {"PUT", kObject, upload_part, "uploadId", "partNumber"},
    {"PUT", kObject, upload_part_copy, "uploadId", "partNumber", DataSource::kCopySource},
    {"POST", kObject, complete_multipart_upload, "uploadId", "", DataSource::kParts,
     kCompleteSchema},
    {"DELETE", kObject, abort_multipart_upload, "uploadId"},
    {"GET", kObject, list_parts, "uploadId", "max-parts part-number-marker"},
    {"GET", kBucket, list_objects, "", "delimiter encoding-type marker max-keys prefix"},
    {"GET", kBucket, list_objects_v2, "list-type",
     "continuation-token delimiter encoding-type fetch-owner max-keys prefix start-after"},
    {"GET", kBucket, list_multipart_uploads, "uploads",
     "delimiter encoding-type key-marker max-uploads prefix upload-id-marker"},
    {"GET", kBucket, get_bucket_location, "location"},
    {"GET", kBucket, get_bucket_versioning, "versioning"},
    {"HEAD", kBucket, head_bucket},
    {"PUT", kBucket, create_bucket},
    {"DELETE", kBucket, delete_bucket},
    {"POST", kBucket, delete_objects, "delete", "", DataSource::kRequest, kDeleteSchema},
    {"GET", kService, list_buckets, "", "continuation-token max-buckets prefix"},
});

/// SDKs add these to presigned URLs by default, and S3 ignores them. The CRC is that of no bytes,
/// because the body is unknown when the URL is signed. Any other checksum in a URL is refused.
bool is_default_checksum_parameter(std::string_view name, std::string_view value) {
  const std::string lower_name = to_lower_case(name);
  return lower_name == "x-amz-checksum-mode" || lower_name == "x-amz-sdk-checksum-algorithm" ||
         (lower_name == "x-amz-checksum-crc32" && value == "AAAAAA==");
}

bool accepts_parameters(const Route& route, const FieldMap& parameters) {
  if (!route.selector.empty() && !parameters.contains(route.selector)) return false;
  static constexpr auto kCommonNames = std::to_array<std::string_view>(
      {"x-id", "X-Amz-Algorithm", "X-Amz-Content-Sha256", "X-Amz-Credential", "X-Amz-Date",
       "X-Amz-Expires", "X-Amz-Security-Token", "X-Amz-Signature", "X-Amz-SignedHeaders"});
  return std::ranges::all_of(parameters, [&](const auto& parameter) {
    const auto& [name, value] = parameter;
    return name == route.selector || std::ranges::count(kCommonNames, name) > 0 ||
           std::ranges::count(split_text(route.parameters, ' '), name) > 0 ||
           is_default_checksum_parameter(name, value);
  });
}

bool is_header_supported(std::string_view name, std::string_view value) {
  static constexpr auto kUnsupportedPrefixes = std::to_array<std::string_view>(
      {"x-amz-copy-source-server-side-encryption", "x-amz-grant-", "x-amz-if-match-",
       "x-amz-object-lock-", "x-amz-server-side-encryption", "x-amz-website-redirect-location",
       "x-amz-write-offset-bytes"});
  if (value.empty()) return true;
  if (name == "x-amz-acl") return value == "private" || value.starts_with("bucket-owner-");
  if (name == "x-amz-bucket-object-lock-enabled") return to_lower_case(value) == "false";
  return name != "x-amz-tagging" && std::ranges::none_of(kUnsupportedPrefixes, [&](auto prefix) {
           return name.starts_with(prefix);
         });
}

/// Fails if a request would change something without regard to a header that restricts it.
Status check_restrictions(const Route& route, const FieldMap& headers) {
  if (route.method == "GET" || route.method == "HEAD") return {};
  // Some clients repeat the conditions of a completion in the earlier requests of its upload.
  const bool prepares_upload = route.operation == create_multipart_upload ||
                               route.operation == upload_part ||
                               route.operation == upload_part_copy;
  const bool writes_object = route.operation == put_object || route.operation == copy_object ||
                             route.operation == complete_multipart_upload || prepares_upload;
  for (const auto& [name, value] : headers) {
    if (name == "content-range" || name == "if-unmodified-since" ||
        (name == "if-none-match" && !writes_object) ||
        (name == "if-match" && !writes_object && route.operation != delete_object)) {
      return make_error(kNotImplemented, "header {} is not supported in this request", name);
    }
  }
  return {};
}

}  // namespace

Result<const Route*> find_route(const Request& request) {
  const auto& [method, target, headers] = request;
  for (const auto& [name, value] : headers) {
    if (is_header_supported(name, value)) continue;
    return make_error(kNotImplemented, "header {} requests an unsupported feature", name);
  }
  Resource resource = target.key.empty() ? kBucket : kObject;
  if (target.path == "/") resource = kService;
  for (const Route& route : kRoutes) {
    if (route.method == method && route.resource == resource &&
        (route.data_source == DataSource::kCopySource) == headers.contains(kCopySourceHeader) &&
        accepts_parameters(route, target.parameters)) {
      RETURN_IF_ERROR(check_restrictions(route, headers));
      return &route;
    }
  }
  std::vector<std::string_view> names;
  for (const auto& [name, value] : target.parameters) names.push_back(name);
  return make_error(kNotImplemented, "{} {} with the parameters [{}] is not supported", method,
                    target.path, fmt::join(names, ", "));
}

}  // namespace mayfly::s3
