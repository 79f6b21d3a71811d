#pragma once

#include "base/result.h"

namespace mayfly::s3 {

/// Each S3 error's name and HTTP status.
#define MAYFLY_S3_ERRORS(ERROR)            \
  ERROR(AccessDenied, 403)                 \
  ERROR(AuthorizationHeaderMalformed, 400) \
  ERROR(BadDigest, 400)                    \
  ERROR(BucketAlreadyExists, 409)          \
  ERROR(BucketNotEmpty, 409)               \
  ERROR(ConditionalRequestConflict, 409)   \
  ERROR(EntityTooSmall, 400)               \
  ERROR(IncompleteBody, 400)               \
  ERROR(InsufficientStorage, 507)          \
  ERROR(InternalError, 500)                \
  ERROR(InvalidAccessKeyId, 403)           \
  ERROR(InvalidArgument, 400)              \
  ERROR(InvalidBucketName, 400)            \
  ERROR(InvalidDigest, 400)                \
  ERROR(InvalidPart, 400)                  \
  ERROR(InvalidPartNumber, 416)            \
  ERROR(InvalidPartOrder, 400)             \
  ERROR(InvalidRange, 416)                 \
  ERROR(InvalidRequest, 400)               \
  ERROR(InvalidURI, 400)                   \
  ERROR(KeyTooLongError, 400)              \
  ERROR(MalformedXML, 400)                 \
  ERROR(MaxMessageLengthExceeded, 400)     \
  ERROR(MetadataTooLarge, 400)             \
  ERROR(NoSuchBucket, 404)                 \
  ERROR(NoSuchKey, 404)                    \
  ERROR(NoSuchUpload, 404)                 \
  ERROR(NotImplemented, 501)               \
  ERROR(PreconditionFailed, 412)           \
  ERROR(RequestHeaderSectionTooLarge, 400) \
  ERROR(RequestTimeout, 400)               \
  ERROR(RequestTimeTooSkewed, 403)         \
  ERROR(ServiceUnavailable, 503)           \
  ERROR(SignatureDoesNotMatch, 403)        \
  ERROR(SlowDown, 503)                     \
  ERROR(XAmzContentSHA256Mismatch, 400)

/// Values of `Error::code` above the errno values and the protocol error codes.
enum ErrorCode : uint16_t {
  kErrorCodeBase = 2000,
#define MAYFLY_S3_ENUMERATOR(name, status) k##name,
  MAYFLY_S3_ERRORS(MAYFLY_S3_ENUMERATOR)
#undef MAYFLY_S3_ENUMERATOR
};

struct ErrorDescription {
  std::string_view name;
  unsigned http_status = 0;
};

/// Accepts any `Error::code`. An errno value other than EACCES yields a 5xx status: only an
/// operation can know that ENOENT means a missing object.
ErrorDescription describe_error(int code);

}  // namespace mayfly::s3
